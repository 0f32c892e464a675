package replica

import (
	"quorate/internal/core/access"
	"quorate/internal/core/order"
)

// behindRounds is for how long, at least, a requester counts as behind after its last bulk batch. That outlasts the way from a
// block to its templates, also for a request that has to wait for another's change.
const behindRounds = 32

// behind is the requesters that have a backlog, by the blocks that were accepted. So all signers sign the same work first.
type behind struct {
	recent, earlier map[string]bool // by qualified name
	since           uint64          // the round in which recent began
}

func (h *behind) note(b *order.Block, keys *access.Keys) {
	if b.Round >= h.since+behindRounds {
		h.recent, h.earlier, h.since = nil, h.recent, b.Round
	}
	for _, batch := range content(b).Payload.Batches {
		if !access.IsBulk(batch) {
			continue
		}
		if h.recent == nil {
			h.recent = map[string]bool{}
		}
		for i := range batch.Items {
			if treasury := batch.Items[i].Treasury; i == 0 || treasury != batch.Items[i-1].Treasury {
				h.recent[keys.Requester(batch.Key, treasury)] = true
			}
		}
	}
}

// has leaves out the empty name, which an unlisted key's batch is noted under.
func (h *behind) has(requester string) bool {
	return requester != "" && (h.recent[requester] || h.earlier[requester])
}
