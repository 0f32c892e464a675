package replica

import (
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// crowdingPart is the least part of a batch that must go to treasuries with long lines, for it to be held back with them.
const crowdingPart = 16

// shareOf is [access.Keys.ShareOf], unless a batch that spans treasuries adds much to lines of at least long requests.
// No line slows the spanning share, so that batch takes its key's share of the treasury with the longest.
func shareOf(b *request.Batch, keys *access.Keys, t *plan.View, long uint64) access.Share {
	share := keys.ShareOf(b)
	if share.Treasury != request.All || share.Decides || t.Overview().Waiting < long {
		return share
	}
	lines, crowding, longest, crowded := map[uint32]uint64{}, 0, uint64(0), share
	for i := range b.Items {
		n := b.Items[i].Treasury
		line, known := lines[n]
		if !known {
			if requester := keys.Requester(b.Key, n); requester != "" {
				if line = lineOf(t, n); line > longest {
					longest, crowded = line, access.Share{Treasury: n, Requester: requester}
				}
			}
			lines[n] = line
		}
		if line >= long {
			crowding++
		}
	}
	if crowding*crowdingPart < len(b.Items) {
		return share
	}
	return crowded
}

// lineOf returns the length of the line that a new request would join.
func lineOf(t *plan.View, n uint32) uint64 {
	account, err := t.Account(n)
	if err != nil { // the epoch that orders the batch meets the same damage, and deals with it
		return 0
	}
	if !account.Admits() {
		return 0
	}
	return account.Waiting()
}
