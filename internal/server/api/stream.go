package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"quorate/internal/base/scratch"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// keptLines is the largest buffer that a stream keeps between runs. Its weight covers no more.
const keptLines = callWeight / 2

// stream is an answer of endless lines.
type stream struct {
	*call
	ctx     context.Context  // ends when the client leaves or its credential expires
	begun   bool             // the status line waits for the first run, so that a bad cursor gets its own status
	lines   []byte           // the run being written
	answers []request.Answer // room for a run of confirmations
}

// streaming wraps an operation that writes lines until the client leaves, its credential stops being
// good, or the signer can't go on.
func streaming(serve func(*stream) error) func(*call) error {
	return func(c *call) error {
		if c.r.Method == http.MethodHead { // net/http would drop every line, so nothing would show that the caller has gone
			return errNoRoute
		}
		err := c.admit(&c.gate.streams)
		if err == nil {
			err = c.checkNamed()
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(c.r.Context(), time.Unix(c.credential.Expires, 0))
		defer cancel()
		s := &stream{call: c, ctx: ctx}
		err = serve(s)
		err = cmp.Or(checkExpiry(c.credential), err)
		if !s.begun {
			return explain(err)
		}
		_ = c.send(appendLine(nil, wire.Failure{Error: wire.NewError(c.discreetError(explain(err)))})) // the client may be gone
		return nil
	}
}

// buffer returns the lines so far, to which a run of this many items will be appended.
func (s *stream) buffer(items int) []byte {
	if items*resultSize > keptLines && cap(s.lines) <= keptLines {
		return append(*scratch.Get(), s.lines...)
	}
	return s.lines
}

// flush sends the lines, if the reader may still have them.
func (s *stream) flush() error {
	if err := cmp.Or(checkExpiry(s.credential), s.checkStillListed()); err != nil {
		return err
	}
	if !s.begun {
		s.begun = true
		wire.Unbuffered(s.w.Header())
		s.begin(http.StatusOK, "application/x-ndjson")
	}
	lines := s.lines
	if s.lines = lines[:0]; cap(lines) > keptLines {
		s.lines, s.answers = nil, nil
		defer scratch.Put(&lines)
	}
	return s.sendNow(lines)
}

// start returns the point that the call gives, or else the present one.
func (c *call) start(present func(*plan.View) uint64) (uint64, error) {
	if c.query.Has("after") {
		return c.number("after", 0, 0, math.MaxInt64)
	}
	return view(c, func(t *plan.View) (uint64, error) { return present(t), nil })
}

// checkStart refuses a given start that is beyond the present, which would skip all until then.
func (c *call) checkStart(after uint64, present func(*plan.View) uint64) error {
	if !c.query.Has("after") || after == 0 {
		return nil
	}
	beyond := func(t *plan.View) (bool, error) { return after > present(t), nil }
	ahead, err := view(c, beyond)
	if ahead { // a stream may have shown a position that only the signers' marks cover
		ahead, err = viewBy(c, c.group.ViewStatuses, beyond)
	}
	if ahead {
		return errAhead
	}
	return err
}

var errAhead = request.Errorf(request.CodeCursorAhead, "after", "the group has not come so far: take the present point from the balance")

var errNoneOfItsOwn = request.Errorf(request.CodeForbidden, "requester",
	"a stream that names no requester has only the key's own requests, and this key is no requester's: ask for requester=* or a name")

// ownOrNamed is [call.scope] for a stream of requests. One that names no requester is always the key's own. If it were
// everyone's for some keys, it would narrow once a policy made such a key a requester's, and its cursor would pass over the rest.
func (s *stream) ownOrNamed() (access.Scope, error) {
	key := s.credential.Key
	named := func(keys *access.Keys) bool {
		return keys.Named(key, s.treasury) != "" || s.treasury == request.All && keys.EverNamed(key)
	}
	pinned := s.treasury == request.All && s.query.Has("listings") // that digest changes with the key's names
	if s.query.Get("requester") == "" && !pinned {
		if err := s.require(named, errNoneOfItsOwn); err != nil {
			return access.Scope{}, err
		}
	}
	return s.scope(s.who)
}
