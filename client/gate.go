package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// errWithdrawn ends a try whose body didn't leave whole. That is no fault of the signer's.
var errWithdrawn = &Error{Code: CodeTimeout, Message: "a caller gave up before the call could leave"}

// expired reports whether ctx has ended. Its own timer may fire well after its deadline.
func expired(ctx context.Context, now time.Time) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && !now.Before(deadline)
}

// gate keeps a body from leaving once a caller has withdrawn it. A try outlives its callers, and connecting can
// take seconds, so the check comes as net/http takes each piece: at the first attempt and at its own retries.
type gate struct {
	withdrawn func() bool
	shut      atomic.Bool
}

func gateBody(r *http.Request, m message) *gate {
	g := &gate{withdrawn: m.withdrawn}
	if g.withdrawn != nil {
		open := func() io.ReadCloser { return io.NopCloser(gatedBody{g, bytes.NewReader(m.body)}) }
		r.Body, r.GetBody = open(), func() (io.ReadCloser, error) { return open(), nil }
	}
	return g
}

type gatedBody struct {
	*gate
	rest *bytes.Reader
}

func (b gatedBody) Read(p []byte) (int, error) {
	if b.rest.Len() > 0 && b.withdrawn() {
		b.shut.Store(true)
		return 0, errWithdrawn
	}
	return b.rest.Read(p)
}
