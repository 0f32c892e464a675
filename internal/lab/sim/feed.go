package sim

import (
	"time"

	"quorate/internal/core/replica"
)

// In some runs a signer keeps only smallFeed of the ledger's entries, so that it must often skim them and read them again.
// The order then applies no more than that in a commit's time, while the ledger may add a thousand a second.
// Promise 5 is about the program, which keeps thousands.
const (
	smallFeed = 2
	// widenAfter is how long a timed wait goes on with the small feed. It counts towards the wait's limit.
	widenAfter = time.Second
)

// hasSmallFeed leaves out the seeds that were on record before.
func (w *world) hasSmallFeed() bool {
	return w.Seed >= 5_000_000 && w.Seed < firstRestored && w.Seed%5 == 0
}

// widenFeedsWhile gives the signers the program's room for the rest of a long wait. The order must first apply more
// than a small feed in that wait, so signers that a full feed brings to a stop still fail the run.
func (w *world) widenFeedsWhile(waiting func() bool) {
	if !w.hasSmallFeed() {
		return
	}
	held := map[*process]uint64{} // how far each could get without a refill, when this wait first saw its state
	earned := func() bool {
		var furthest uint64
		for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil && n.process.replica.Treasury() != nil }) {
			if held[n.process] == 0 {
				held[n.process] = n.process.replica.Treasury().Position() + smallFeed
			}
		}
		for _, position := range held {
			furthest = max(furthest, position)
		}
		return w.applied() > furthest
	}
	earned()
	var look func()
	look = func() {
		if !waiting() {
			return
		}
		if earned() {
			w.setFeeds(replica.DefaultLimits().FeedEntries)
		}
		w.after(20*time.Millisecond, func() {
			if look(); !waiting() {
				w.setFeeds(smallFeed)
			}
		})
	}
	w.after(widenAfter, look)
}

// applied returns the furthest position of the ledger that a running signer has applied.
func (w *world) applied() (position uint64) {
	for _, n := range w.nodes {
		if n.process != nil && n.process.replica.Treasury() != nil {
			position = max(position, n.process.replica.Treasury().Position())
		}
	}
	return position
}

func (w *world) setFeeds(entries int) {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil }) {
		n.process.replica.SetFeedEntries(entries)
	}
}
