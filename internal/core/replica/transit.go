package replica

import (
	"slices"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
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

// repeatSample is for how many of a block's requests one is looked up.
const repeatSample = 64

// note counts a block's requests, once the plan has said which are new.
func (t *transit) note(b *order.Block, runner *plan.Runner) {
	if len(content(b).Payload.Batches) == 0 {
		return
	}
	var loads []load
	keys := runner.Keys()
	sample := func(v *plan.View) error {
		loads = loadsOf(b, keys, v.Recorded)
		return nil
	}
	runner.Read(time.Time{}, sample, func(time.Time, error) { t.add(loads) })
}

func (t *transit) add(loads []load) {
	t.loads = append(t.loads, loads...)
	for _, l := range loads {
		t.requests[l.share] += l.requests
	}
}

// loadsOf returns a block's requests, less those that are recorded already. They bring no work, and a liar could take
// all of a requester's room with its old batches. Looking up each would repeat the plan's work, so a sample stands
// for them. The block's hash picks it, which no requester knows beforehand.
func loadsOf(b *order.Block, keys *access.Keys, recorded func(*request.Batch, int) bool) (loads []load) {
	sample := int(b.Hash[0]) % repeatSample
	for _, batch := range content(b).Payload.Batches {
		share := keys.ShareOf(batch)
		if n := len(loads); n == 0 || loads[n-1].share != share {
			loads = append(loads, load{round: b.Round, share: share})
		}
		l := &loads[len(loads)-1]
		for l.requests += len(batch.Items); sample < len(batch.Items); sample += repeatSample {
			if recorded(batch, sample) {
				l.requests -= repeatSample
			}
		}
		sample -= len(batch.Items)
	}
	return slices.DeleteFunc(loads, func(l load) bool { return l.requests <= 0 })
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
