package api

import (
	"sync"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// maxCredentials is how many are remembered as verified.
const maxCredentials = 4096

// gate admits calls to one group. Each group and each kind of call has room of its own, so a
// flood of one shuts out no other.
type gate struct {
	submissions, reads, streams room
	approvals                   desk
	barriers                    barriers
	copies                      copies

	mu       sync.Mutex
	verified map[wire.Credential][32]byte // to the fingerprint of the charter: another may take over the address
}

func newGate() *gate {
	return &gate{
		submissions: room{size: submissionRoom}, reads: room{size: readRoom}, streams: room{size: streamRoom},
		approvals: desk{queues: make(map[queueKey][]*delivery)},
	}
}

// verify checks a credential's signature once, and then remembers it. It says nothing of expiry
// or of whose key it is, which can change and are checked on every call.
func (g *gate) verify(c wire.Credential, group *charter.Charter) bool {
	g.mu.Lock()
	known := g.verified[c] == group.Fingerprint()
	g.mu.Unlock()
	if known {
		return true
	}
	if !c.Verify(group.ReadAudiences()...) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.verified == nil || len(g.verified) == maxCredentials {
		g.verified = make(map[wire.Credential][32]byte)
	}
	g.verified[c] = group.Fingerprint()
	return true
}
