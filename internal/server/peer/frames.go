package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// A link carries frames, each a header and a body. A long message is cut into pieces, so that
// groups can take turns within it.
const (
	messageFrame   = iota // the piece of a message that starts at offset
	heartbeatFrame        // nothing
	offerFrame            // a charter's fingerprint and address; the sender gives it a channel
	withdrawFrame         // the end of a channel
	dialBulkFrame         // asks the side that dialled this link to dial a bulk one too
)

const (
	headerSize = 13
	maxPiece   = 16 << 10  // of a message, and so a group's turn
	maxControl = 256       // the body of any other frame
	maxWrite   = 128 << 10 // no further turn is added to a write of this size

	// On a small machine a write costs much the same whatever it holds. So a link that many groups
	// are using rests between writes, and their messages gather.
	crowd    = 8 // groups in a tick, for each step of rest
	restStep = 4 * time.Millisecond
	maxRest  = 2 * restStep
)

var errProtocol = errors.New("it broke the protocol")

// buffers are shared, so that an idle link holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

type header struct {
	kind                  byte
	channel, size, offset uint32 // size is that of the whole message
}

func (h header) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, h.kind), h.channel)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, h.size), h.offset)
}

func parseHeader(b []byte, lane Lane) (header, error) {
	h := header{b[0], binary.LittleEndian.Uint32(b[1:]), binary.LittleEndian.Uint32(b[5:]), binary.LittleEndian.Uint32(b[9:])}
	limit := maxControl
	if h.kind == messageFrame {
		limit = lane.MaxMessage()
	}
	if h.size > uint32(limit) || h.offset > h.size {
		return h, fmt.Errorf("%w: a frame at offset %d of %d bytes, where the limit is %d", errProtocol, h.offset, h.size, limit)
	}
	return h, nil
}

// bodySize returns how many bytes follow the header.
func (h header) bodySize() int { return int(min(h.size-h.offset, maxPiece)) }

// writeAll sends whatever has queued up since its last write, until the link closes.
func (l *link) writeAll() error {
	for {
		l.net.mu.Lock()
		for !l.closed && len(l.control)+len(l.ready)+len(l.greet) == 0 {
			l.wake.Wait()
		}
		if l.closed {
			l.net.mu.Unlock()
			return nil
		}
		buffer, greet := buffers.Get().(*[]byte), l.greet
		*buffer, l.greet = l.gather((*buffer)[:0]), nil
		rest, more := l.rest(), len(l.ready) > 0
		l.net.mu.Unlock()

		for _, r := range greet {
			r.group.handler.Connected(r.member)
		}
		err := l.socket.writeOnce(l.conn, *buffer)
		if buffers.Put(buffer); err != nil {
			return err
		}
		if rest > 0 && !more { // until a multiple of it, so that all links share a wake-up
			time.Sleep(rest - time.Duration(time.Now().UnixNano())%rest)
		}
	}
}

// rest returns the least time between the link's writes, unless they are full.
func (l *link) rest() time.Duration {
	return min(time.Duration(l.groupsBefore/crowd)*restStep, maxRest)
}

// gather appends the control frames, and then a turn from each queue in rotation.
func (l *link) gather(dst []byte) []byte {
	dst, l.control, l.sentAt = append(dst, l.control...), l.control[:0], l.net.now
	served := 0
	for ; served < len(l.ready) && len(dst) < maxWrite; served++ {
		q := l.ready[served]
		dst, q.listed, l.usedAt = q.turn(dst), false, l.net.now
		if q.servedAt != l.net.now {
			q.servedAt = l.net.now
			l.groups++
		}
		q.list()
	}
	l.ready = shift(l.ready, served)
	return dst
}

// turn appends about maxPiece bytes of the queue's messages.
func (q *queue) turn(dst []byte) []byte {
	done := 0
	for end := len(dst) + maxPiece; done < len(q.messages) && len(dst) < end; {
		msg := q.messages[done]
		h := header{messageFrame, q.route.group.channel, uint32(len(msg)), uint32(q.offset)}
		dst = append(h.append(dst), msg[q.offset:][:h.bodySize()]...)
		if q.offset += h.bodySize(); q.offset == len(msg) {
			q.offset, q.size = 0, q.size-len(msg)-queueOverhead
			q.route.sent += uint64(len(msg))
			done++
		}
	}
	q.messages = shift(q.messages, done)
	return dst
}

// shift removes the first n items. A list that it empties keeps its memory.
func shift[T any](list []T, n int) []T {
	if clear(list[:n]); n == len(list) {
		return list[:0]
	}
	return list[n:]
}

func (l *link) readAll() error { return l.readFrames(l.conn) }

// readFrames acts on frames until the stream ends or breaks the protocol.
func (l *link) readFrames(in io.Reader) error {
	scratch := make([]byte, maxControl)
	for {
		if _, err := io.ReadFull(in, scratch[:headerSize]); err != nil {
			return err
		}
		h, err := parseHeader(scratch, l.lane)
		if err != nil {
			return err
		}
		if h.kind == messageFrame {
			err = l.readPiece(in, h)
		} else if _, err = io.ReadFull(in, scratch[:h.bodySize()]); err == nil {
			err = l.obey(h, scratch[:h.bodySize()])
		}
		if err != nil {
			return err
		}
	}
}

// readPiece reads a piece straight into its message, and delivers the message once it is whole.
func (l *link) readPiece(in io.Reader, h header) error {
	l.net.mu.Lock()
	o, closed := l.offers[h.channel], l.closed
	var r *route
	if o != nil && o.route != nil {
		r, l.usedAt = o.route, l.net.now
		r.received += uint64(h.bodySize())
	}
	l.net.mu.Unlock()
	if closed {
		return net.ErrClosed
	}
	if o == nil {
		return fmt.Errorf("%w: a message on a channel that it never offered", errProtocol)
	}
	if r != nil && h.offset == 0 {
		o.partial = make([]byte, 0, h.size)
	}
	if r == nil || len(o.partial) != int(h.offset) || cap(o.partial) != int(h.size) {
		// The group has left, or had left when the message began.
		o.partial = nil
		_, err := io.CopyN(io.Discard, in, int64(h.bodySize()))
		return err
	}
	o.partial = o.partial[:len(o.partial)+h.bodySize()]
	if _, err := io.ReadFull(in, o.partial[h.offset:]); err != nil {
		return err
	}
	if msg := o.partial; len(msg) == int(h.size) {
		o.partial = nil
		r.group.handler.Receive(r.member, l.lane, msg)
	}
	return nil
}
