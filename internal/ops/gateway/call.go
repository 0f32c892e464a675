package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// Errors of deadlines are dropped throughout: they mean a broken connection, which the next read or write reports.

// call is one HTTP call of the back end.
type call struct {
	server  *server
	w       http.ResponseWriter
	r       *http.Request
	ctx     context.Context // ends at timeout_ms, or when the back end hangs up
	timeout time.Duration
	client  *client.Client // of the path's treasury
	params  wire.Params
	bad     error // the first fault in the parameters read so far

	bumps errgroup.Group
}

func (c *call) number(name string, absent, low, high uint64) uint64 {
	n, err := c.params.Number(name, absent, low, high)
	c.bad = cmp.Or(c.bad, err)
	return n
}

func (c *call) flag(name string, absent bool) bool {
	on, err := c.params.Flag(name, absent)
	c.bad = cmp.Or(c.bad, err)
	return on
}

// either reports whether a parameter has its second value, and not the first, which is the default.
func (c *call) either(name, first, second string) bool {
	value := cmp.Or(c.params.Get(name), first)
	if c.bad == nil && value != first && value != second {
		c.bad = request.Errorf(request.CodeMalformed, name, "it must be %s or %s", first, second)
	}
	return value == second
}

// time returns the zero time if the parameter is absent.
func (c *call) time(name string) time.Time {
	t, ok := wire.ParseTime(c.params.Get(name))
	if c.bad == nil && c.params.Has(name) && !ok {
		c.bad = request.Errorf(request.CodeMalformed, name, "%s; in a URL, write a plus as %%2B", wire.TimeAdvice)
	}
	return t
}

func (c *call) limit() int { return int(c.number("limit", wire.DefaultPage, 1, wire.MaxPage)) }

// status returns Unknown if the parameter is absent.
func (c *call) status(name string) client.Status {
	if !c.params.Has(name) {
		return client.Unknown
	}
	return c.parseStatus(name, c.params.Get(name))
}

func (c *call) parseStatus(name, text string) client.Status {
	s, err := request.ParseStatus(text)
	if c.bad == nil && (err != nil || s == client.Unknown) {
		c.bad = request.Errorf(request.CodeMalformed, name, "%.32q is not pending, received, committed, submitted, confirmed or refused", text)
	}
	return s
}

func (c *call) body() ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(c.r.Body, request.MaxBody+1))
	if err != nil {
		return nil, request.Errorf(request.CodeTimeout, "body", "the body didn't arrive whole within %v", transferTimeout)
	}
	if len(body) > request.MaxBody {
		return nil, request.Errorf(request.CodeTooLarge, "body", "the body is larger than %d bytes", request.MaxBody)
	}
	_ = http.NewResponseController(c.w).SetReadDeadline(time.Time{})
	return body, nil
}

func (c *call) decode(into any) error {
	body, err := c.body()
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, into, json.RejectUnknownMembers(true)); err != nil {
		return request.Malformed(err)
	}
	return nil
}

// answer sends what a method of the client returned.
func (c *call) answer(v any, err error) error {
	if err == nil {
		write(c.w, http.StatusOK, contentJSON, line(v))
	}
	return err
}

const contentJSON = "application/json"

// encoding writes a result as signers do: one with a txid has a vout, even if that is 0.
var encoding = json.JoinOptions(jsontext.AllowInvalidUTF8(true), json.WithMarshalers(json.MarshalToFunc(func(enc *jsontext.Encoder, r *client.Result) error {
	type plain client.Result
	full := struct {
		plain
		Vout *uint32 `json:"vout,omitzero"`
	}{plain: plain(*r)}
	if r.TxID != "" {
		full.Vout = &r.Vout
	}
	return json.MarshalEncode(enc, &full)
})))

func line(v any) []byte {
	text, err := json.Marshal(v, encoding)
	if err != nil {
		panic("gateway: an answer can't be encoded: " + err.Error())
	}
	return append(text, '\n')
}

func write(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	begin(w, status, contentType)
	_ = send(w, body) // if the back end has gone, there is nobody left to tell
}

func begin(w http.ResponseWriter, status int, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
}

func send(w http.ResponseWriter, p []byte) error {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	_, err := w.Write(p)
	return err
}

func fail(w http.ResponseWriter, err error) {
	e := explain(err)
	write(w, wire.FailureHead(w.Header(), e), contentJSON, line(wire.Failure{Error: wire.NewError(e)}))
}

// explain turns any error into one for the back end. Whatever it doesn't recognize leaves the outcome unknown.
func explain(err error) *client.Error {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e
	}
	return request.Errorf(request.CodeUnavailable, "", "%v", err)
}
