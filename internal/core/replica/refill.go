package replica

import (
	"time"

	"quorate/internal/core/ledger"
)

// The order applies the feed far more slowly than a signer reads it, so after an outage the feed may hold more than
// there is room for. Signing needs only its spends. So the stream goes on, and the follower skims those from the entries
// that it can't keep. A second stream brings the entries again as room comes free.

// hasRoom reports whether less than a part of the room for entries is taken: 1 for all of it, 2 for half.
func (f *follower) hasRoom(part int) bool {
	return part*(len(f.reports)+len(f.entries)) < f.limits.FeedEntries && part*f.events < maxFeedEvents
}

// keep takes an entry if it is the next and there is room, and reports whether it did.
func (f *follower) keep(e ledger.Entry) bool {
	if e.Position != f.point.Position+1 || !f.hasRoom(1) {
		return false
	}
	f.entries, f.point = append(f.entries, e), e.Point()
	f.events += len(e.Spends) + len(e.Deposits)
	return true
}

// skim takes an entry's spends as if they were in the mempool.
func (f *follower) skim(e ledger.Entry) {
	if e.Position > f.treasury.Position() {
		f.sightAll(e.Spends)
	}
}

// RefillFrom reports whether the caller should open a second stream of the feed, for [Replica.Refill], and after which
// point. It keeps at most one open, and pauses between them.
func (r *Replica) RefillFrom() (after ledger.Point, ok bool) {
	if r.running == nil {
		return after, false
	}
	f := r.running.follower
	return f.point, f.skimming() && f.hasRoom(2)
}

func (f *follower) skimming() bool { return f.connected() && f.point.Position < f.seen.Position }

// Refill takes an update of the second stream. If it reports false, the caller must end that stream.
func (r *Replica) Refill(_ time.Time, u ledger.Update) bool {
	if r.running == nil {
		return false
	}
	f := r.running.follower
	for _, e := range u.Entries {
		if !f.skimming() || !f.keep(e) {
			return false
		}
		if e.Position == f.seen.Position && e.Hash != f.seen.Hash {
			f.haltForked(f.seen.CheckAgainst(f.point))
		}
	}
	return f.skimming()
}
