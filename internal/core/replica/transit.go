package replica

import (
	"slices"

	"quorate/internal/core/access"
	"quorate/internal/core/order"
)

// transit counts the requests in blocks whose round is not yet ordered. The plan's figures don't show them.
type transit struct {
	requests map[access.Share]int // none is zero
	loads    []load
}

// load is what one share has in one block.
type load struct {
	round    uint64
	share    access.Share
	requests int
}

func newTransit() *transit { return &transit{requests: map[access.Share]int{}} }

func (t *transit) note(b *order.Block, keys *access.Keys) {
	for _, batch := range content(b).Payload.Batches {
		share := keys.ShareOf(batch)
		if n := len(t.loads); n == 0 || t.loads[n-1].round != b.Round || t.loads[n-1].share != share {
			t.loads = append(t.loads, load{round: b.Round, share: share})
		}
		t.loads[len(t.loads)-1].requests += len(batch.Items)
		t.requests[share] += len(batch.Items)
	}
}

// ordered forgets the blocks up to a round. One that comes late is counted until the next epoch.
func (t *transit) ordered(round uint64) {
	t.loads = slices.DeleteFunc(t.loads, func(l load) bool {
		if l.round > round {
			return false
		}
		if t.requests[l.share] -= l.requests; t.requests[l.share] == 0 {
			delete(t.requests, l.share)
		}
		return true
	})
}
