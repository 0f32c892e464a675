package api

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/api/wire"
	"quorate/internal/request"
)

// Limits on concurrency, for each group. A call weighs callWeight plus its body.
const (
	callWeight     = 16 << 10
	submissionRoom = 4096 * callWeight
	readRoom       = 2048 * callWeight
	streamRoom     = 128 * callWeight
	approvalRoom   = 64 * callWeight

	maxCredentials = 4096 // remembered as verified
)

// gate admits calls to one group. Each group and each kind of call has room of its own, so a
// flood of one shuts out no other.
type gate struct {
	submissions, reads, streams, approvals atomic.Int64 // the weight of calls in progress

	mu       sync.Mutex
	verified map[wire.Credential]bool
}

// enter takes room until the call ends, or refuses the call.
func (c *call) enter(used *atomic.Int64, room int64) error {
	if c.r.ContentLength > request.MaxBody {
		return errTooLarge
	}
	if c.room = used; used.Add(c.weight()) > room {
		return errNoRoom
	}
	return nil
}

var errNoRoom = &request.Error{
	Code:       request.CodeOverloaded,
	Message:    "this signer has too many such calls in progress",
	RetryAfter: 100 * time.Millisecond,
}

func (c *call) weight() int64 {
	if c.r.ContentLength < 0 {
		return callWeight + request.MaxBody
	}
	return callWeight + c.r.ContentLength
}

func (c *call) leave() {
	if c.room != nil {
		c.room.Add(-c.weight())
	}
}

// verify checks a credential's signature once, and then remembers it. It says nothing of expiry
// or of whose key it is, which can change and are checked on every call.
func (g *gate) verify(c wire.Credential, treasury string) bool {
	g.mu.Lock()
	known := g.verified[c]
	g.mu.Unlock()
	if known {
		return true
	}
	if !c.Verify(treasury) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.verified == nil || len(g.verified) == maxCredentials {
		g.verified = make(map[wire.Credential]bool)
	}
	g.verified[c] = true
	return true
}
