package s3

import (
	"context"
	"errors"
	"net/http"
	"time"

	"quorate/internal/base/idle"
	"quorate/internal/base/objects"
)

// No call has a limit on its whole time, since a link may be slow. What counts is for how long no byte has moved.
//
// A server that hangs may never answer the calls that it has taken, though it answers new ones. And one that is only
// slow would never answer a caller that kept starting again. So a silent call stays open, and a second one runs beside
// it, which is replaced for as long as it is silent too.
var (
	secondTryAfter = silence{time.Second, 4 << 20}
	giveUpAfter    = silence{10 * time.Second, 64 << 10}
)

// silence is a time without a byte. It is longer for a call that sends many: a proxy may have taken them at once,
// and pass them on at bytesPerSecond.
type silence struct {
	least          time.Duration
	bytesPerSecond int
}

func (s silence) of(sent int) time.Duration {
	return s.least + time.Duration(sent)*time.Second/time.Duration(s.bytesPerSecond)
}

// try is one attempt at a call. It travels in the call's context, where [watched] finds it.
type try struct {
	idle   *idle.Watch
	cancel context.CancelFunc
}

type tryKey struct{}

// call describes what [patiently] runs.
type call struct {
	sent int  // bytes
	once bool // a second try could do harm if it took effect late
}

// patiently runs op, perhaps several times at once. A failure counts only if it is the first try's, since the server may
// turn a second one away just because of the first.
func patiently[T any](ctx context.Context, s *Server, c call, op func(context.Context) (T, error)) (none T, _ error) {
	type result struct {
		of    *try
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	begin := func() *try {
		t := &try{idle: idle.New()}
		own, cancel := context.WithCancel(context.WithValue(ctx, tryKey{}, t))
		t.cancel = cancel
		go func() {
			value, err := op(own)
			select {
			case results <- result{t, value, err}:
			case <-own.Done():
			}
		}()
		return t
	}
	first := begin()
	latest := first
	for {
		switch {
		case min(first.idle.Time(), latest.idle.Time()) < secondTryAfter.of(c.sent):
		case first.idle.Time() >= giveUpAfter.of(c.sent):
			return none, objects.ErrSilent
		case !c.once:
			if latest != first {
				latest.cancel()
			}
			s.transport.CloseIdleConnections() // they may be as dead as the first try's
			latest = begin()
		}
		select {
		case r := <-results:
			if r.of == first || r.err == nil || errors.Is(r.err, objects.ErrMissing) || errors.Is(r.err, objects.ErrExists) {
				return r.value, r.err
			}
		case <-time.After(secondTryAfter.least / 10):
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// watched tells a call's try of every byte that moves.
type watched struct{ http.RoundTripper }

func (w watched) RoundTrip(request *http.Request) (*http.Response, error) {
	t, ok := request.Context().Value(tryKey{}).(*try)
	if !ok {
		return w.RoundTripper.RoundTrip(request)
	}
	if request.Body != nil {
		request = request.Clone(request.Context())
		request.Body = t.idle.Body(request.Body)
	}
	answer, err := w.RoundTripper.RoundTrip(request)
	if err == nil {
		t.idle.Move()
		answer.Body = t.idle.Body(answer.Body)
	}
	return answer, err
}
