package api

import (
	"slices"
	"sync"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// maxCredentials is how many are remembered as verified.
const maxCredentials = 1 << 15

// gate admits calls to one group. Each group and each kind of call has room of its own, so a
// flood of one shuts out no other.
type gate struct {
	submissions, reads, streams room
	approvals                   desk
	barriers                    barriers
	copies                      copies

	mu       sync.Mutex
	verified map[wire.Credential]audience
}

// audience is what a credential is signed for.
type audience struct {
	charter  [32]byte // its fingerprint: another may take over the address
	treasury uint32   // or [request.All]
}

func newGate() *gate {
	return &gate{
		submissions: room{size: submissionRoom}, reads: room{size: readRoom}, streams: room{size: streamRoom, sure: sureStreams, first: sureShare},
		approvals: desk{queues: make(map[queueKey][]*delivery)},
	}
}

// verify checks a credential's signature once, and then remembers it. It says nothing of expiry
// or of whose key it is, which can change and are checked on every call.
func (g *gate) verify(c wire.Credential, group *charter.Charter, treasury uint32) (signedFor uint32, ok bool) {
	g.mu.Lock()
	known := g.verified[c]
	g.mu.Unlock()
	if known.charter == group.Fingerprint() {
		return known.treasury, known.treasury == treasury || known.treasury == request.All
	}
	for _, signedFor := range slices.Compact([]uint32{treasury, request.All}) {
		if c.Verify(request.Audience(group.ReadAudience(), signedFor)) {
			g.remember(c, audience{group.Fingerprint(), signedFor})
			return signedFor, true
		}
	}
	return 0, false
}

func (g *gate) remember(c wire.Credential, a audience) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.verified == nil || len(g.verified) == maxCredentials {
		g.verified = make(map[wire.Credential]audience)
	}
	g.verified[c] = a
}
