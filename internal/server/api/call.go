package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quorate/internal/base/cork"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// call is one HTTP call: its input, and the means to answer it.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	control *http.ResponseController
	query   wire.Params

	group    Group
	treasury uint32 // the path's, or [request.All]
	charter  *charter.Charter
	eraEnded bool // it had when the answer was made
	gate     *gate
	room     *room // where its weight was taken, for holder
	holder   holder
	taken    int64
	lobby    *lobby
	seat     seat

	credential wire.Credential // of a read
	signedFor  uint32          // its treasury, or [request.All]
	groupWide  bool            // the answer goes beyond the path's treasury
	who        reader
	knewPolicy bool // the signer did, before it found who

	submitted *request.Batch // nil unless it is a submission
	misworded bool           // its signed body is no batch
}

// Errors of the controller's deadlines are dropped throughout: they mean a connection that is
// already broken, which the next read or write reports.

func newCall(w http.ResponseWriter, r *http.Request) *call {
	c := &call{w: w, r: r, control: http.NewResponseController(w)}
	if r.ContentLength != 0 {
		// Set before any refusal, because the server reads a refused call's body too.
		_ = c.control.SetReadDeadline(time.Now().Add(transferTimeout))
	}
	return c
}

func (c *call) parseQuery(known []string) (err error) {
	c.query, err = wire.ParseParams(c.r.URL.RawQuery, known)
	return err
}

// number reads a query parameter between low and high.
func (c *call) number(name string, absent, low, high uint64) (uint64, error) {
	return c.query.Number(name, absent, low, high)
}

// page reads which page of a list is wanted: where it starts, which is at most last, and its "limit".
func (c *call) page(start string, last uint64) (cursor uint64, limit int, err error) {
	if cursor, err = c.number(start, 0, 0, last); err != nil {
		return 0, 0, err
	}
	n, err := c.number("limit", wire.DefaultPage, 1, wire.MaxPage)
	return cursor, int(n), err
}

// flag reads a query parameter that is true or false.
func (c *call) flag(name string, absent bool) (bool, error) {
	return c.query.Flag(name, absent)
}

// status reads a query parameter that names a status. It is Unknown if absent.
func (c *call) status(name string) (request.Status, error) {
	if !c.query.Has(name) {
		return request.Unknown, nil
	}
	return parseStatus(name, c.query.Get(name))
}

func parseStatus(field, text string) (request.Status, error) {
	s, err := request.ParseStatus(text)
	if err != nil || s == request.Unknown {
		return s, request.Errorf(request.CodeMalformed, field, "%.32q is not received, committed, submitted, confirmed or refused", text)
	}
	return s, nil
}

var errTooLarge = request.Errorf(request.CodeTooLarge, "body", "the body is larger than %d bytes", request.MaxBody)

// body reads the whole body. A declared size that is too large has been refused.
func (c *call) body() (body []byte, err error) {
	if c.r.ContentLength >= 0 {
		body = make([]byte, c.r.ContentLength)
		_, err = io.ReadFull(c.r.Body, body)
	} else {
		body, err = io.ReadAll(io.LimitReader(c.r.Body, request.MaxBody+1))
	}
	if err != nil {
		return nil, request.Errorf(request.CodeTimeout, "body", "the body didn't arrive whole within %v", transferTimeout)
	}
	if len(body) > request.MaxBody {
		return nil, errTooLarge
	}
	_ = c.control.SetReadDeadline(time.Time{})
	return body, nil
}

func decode(body []byte, into any) error {
	if err := json.Unmarshal(body, into, json.RejectUnknownMembers(true)); err != nil {
		return request.Malformed(err)
	}
	return nil
}

// ordering returns the context for something that the group has to order. It outlasts a client
// that hangs up, because the group's work does too, and the call must keep its room meanwhile.
func (c *call) ordering() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(c.r.Context()), orderTimeout)
}

const contentJSON = "application/json"

func (c *call) answer(v any) error { return c.succeed(appendLine(nil, v)) }

// answerAlone is for an answer that reads nothing of the group's state.
func (c *call) answerAlone(v any) error {
	c.write(http.StatusOK, contentJSON, appendLine(nil, v))
	return nil
}

func (c *call) succeed(body []byte) error { return c.succeedAs(contentJSON, body) }

func (c *call) succeedAs(contentType string, body []byte) error {
	if c.groupWide && !c.oversees() { // the state that was read may be the first with a second treasury
		return errNarrowCredential
	}
	if c.who.listed && c.who.operator == "" {
		if err := c.checkStillListed(); err != nil {
			return err
		}
	}
	c.write(http.StatusOK, contentType, body)
	return nil
}

// appendLine appends one of package wire's values as a line of JSON.
func appendLine(dst []byte, v any) []byte { return append(appendValue(dst, v), '\n') }

func appendValue(dst []byte, v any) []byte {
	text, err := json.Marshal(v, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic("api: a wire type can't be encoded: " + err.Error())
	}
	return append(dst, text...)
}

// bufferedAnswer is the longest body that net/http holds until the handler returns, and then sends with its head.
const bufferedAnswer = 3 << 10

func (c *call) write(status int, contentType string, body []byte) {
	c.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	c.begin(status, contentType)
	send := c.send
	if len(body) > bufferedAnswer {
		send = c.sendNow
	}
	_ = send(body) // if the client has gone, there is nobody left to tell
}

func (c *call) begin(status int, contentType string) {
	h := c.w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	if c.group != nil {
		if c.eraEnded || c.group.EraEnded() {
			h.Set(wire.HeaderEraEnded, "true")
		}
		if era := c.group.Committee().Era(); era > 0 {
			h.Set(wire.HeaderEra, strconv.FormatUint(era, 10))
		}
		if reach := c.group.Reach(); reach != 0 {
			h.Set(wire.HeaderReach, wire.FormatReach(reach))
		}
		if silent := c.group.Silent(); silent != 0 {
			h.Set(wire.HeaderSilent, wire.FormatSilent(uint32(silent)))
		}
		if o := c.group.LatestOutage(); c.submitted != nil && time.Since(o.Ended) < wire.OutageNews {
			h.Set(wire.HeaderOutage, wire.FormatOutage(time.Since(o.Began), time.Since(o.Ended)))
		}
	}
	c.w.WriteHeader(status)
}

func (c *call) send(p []byte) error {
	_ = c.control.SetWriteDeadline(time.Now().Add(transferTimeout))
	_, err := c.w.Write(p)
	return err
}

// sendNow also flushes, and takes one write where net/http and TLS would make several.
func (c *call) sendNow(p []byte) error {
	return cork.Answer(c.r.Context(), func() error {
		if err := c.send(p); err != nil {
			return err
		}
		return c.control.Flush()
	})
}

func (c *call) fail(err error) {
	e := c.discreetError(explain(err))
	status := wire.FailureHead(c.w.Header(), e)
	told := wire.NewError(e)
	told.Final = told.Final && !c.mayYetBePaid(e)
	c.write(status, contentJSON, appendLine(nil, wire.Failure{Error: told}))
}

// mayYetBePaid reports whether the call is a signed batch that e finds no fault with. Whoever has seen
// it can mend its path, query or headers, and submit it.
func (c *call) mayYetBePaid(e *request.Error) bool {
	return c.r.Header.Get(wire.HeaderSignature) != "" && e.Code != request.CodeTooLarge && !c.misworded
}

// explain turns any error into one for the client. Whatever it doesn't recognize leaves the
// outcome unknown.
func explain(err error) *request.Error {
	if e, ok := errors.AsType[*request.Error](err); ok {
		return e
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return request.Errorf(request.CodeTimeout, "", "the group didn't answer within %v; retry the same id", orderTimeout)
	}
	return request.Errorf(request.CodeUnavailable, "", "this signer can't answer now; retry the same id at another")
}
