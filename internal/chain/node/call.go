package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/openfiles"
	"quorate/internal/chain/protocol"
)

// firstRead is the most that a body gets before any of it has come.
const firstRead = 64 << 10

// call is one request, and the means to answer it.
type call struct {
	*http.Request
	script    []byte
	account   *account
	writer    http.ResponseWriter
	control   *http.ResponseController
	memory    *share
	answering bool
}

func (c *call) position(name string) (uint64, error) {
	position, err := strconv.ParseUint(c.URL.Query().Get(name), 10, 64)
	if err != nil {
		return 0, refusal(name + ": not a position")
	}
	return position, nil
}

// decode reads the whole body with read.
func (c *call) decode(read func(*codec.Reader)) error {
	if c.ContentLength < 0 || c.ContentLength > protocol.MaxBody {
		return refusal(fmt.Sprintf("the body must state its length, of at most %d bytes", protocol.MaxBody))
	}
	body, err := c.receive(int(c.ContentLength))
	if err != nil {
		return err
	}
	openfiles.Trust(c.Context())
	r := codec.NewReader(body)
	if read(r); r.Close() != nil {
		return refusal("body: " + r.Err().Error())
	}
	return nil
}

// receive takes memory only as the bytes come, since the length is a stranger's claim.
func (c *call) receive(length int) (body []byte, err error) {
	_ = c.control.SetReadDeadline(time.Now().Add(ioTimeout)) // a connection that can't take one is closed
	for len(body) < length {
		read, size := len(body), min(length, max(firstRead, 2*len(body)))
		if err := c.memory.await(size); err != nil {
			return nil, err
		}
		body = append(make([]byte, 0, size), body...)[:size]
		if _, err := io.ReadFull(c.Body, body[read:]); err != nil {
			return nil, cmp.Or(c.memory.check(), err)
		}
	}
	if err := c.memory.work(); err != nil {
		return nil, err
	}
	_ = c.control.SetReadDeadline(time.Time{})
	return body, nil
}

// hangUp ends the read or write in which the call waits. Any goroutine may call it.
func (c *call) hangUp() {
	now := time.Now()
	_, _ = c.control.SetReadDeadline(now), c.control.SetWriteDeadline(now)
}

// answer sends a whole body.
func (c *call) answer(body []byte) error {
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	return c.sendHeld(body)
}

// sendHeld is send for a call that holds nothing but b.
func (c *call) sendHeld(b []byte) error {
	if err := c.memory.await(cap(b)); err != nil {
		return err
	}
	return c.send(b)
}

func (c *call) answerJSON(v any) error {
	c.writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(c.writer).Encode(v)
}

// send sends the next part of a body at once.
func (c *call) send(b []byte) error {
	if !c.answering {
		c.answering = true
		c.writer.Header().Set("Content-Type", "application/octet-stream")
	}
	_ = c.control.SetWriteDeadline(time.Now().Add(ioTimeout))
	if err := c.memory.check(); err != nil { // after the deadline, which would undo a hang-up
		return err
	}
	if _, err := c.writer.Write(b); err != nil {
		return err
	}
	return c.control.Flush()
}

func (c *call) finish(err error) {
	if err == nil {
		return
	}
	if c.answering {
		panic(http.ErrAbortHandler) // breaks the connection, so that the client can't take the part for the whole
	}
	status := http.StatusServiceUnavailable
	if _, refused := errors.AsType[refusal](err); refused {
		status = http.StatusBadRequest
	} else if errors.Is(err, errForbidden) {
		status = http.StatusForbidden
	} else if errors.Is(err, errNotFound) {
		status = http.StatusNotFound
	}
	http.Error(c.writer, err.Error(), status)
}
