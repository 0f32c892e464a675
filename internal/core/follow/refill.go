package follow

import (
	"quorate/internal/core/ledger"
)

// The order applies the feed far more slowly than a signer reads it, so after an outage the feed may hold more than
// there is room for. Signing needs only its spends. So the stream goes on, and the follower skims those from the entries
// that it can't keep. A second stream brings the entries again as room comes free.

// SetMaxEntries changes [Config.MaxEntries]. Entries that are kept already stay.
func (f *Follower) SetMaxEntries(n int) { f.cfg.MaxEntries = n }

// hasRoom reports whether less than a part of the room for entries is taken: 1 for all of it, 2 for half.
func (f *Follower) hasRoom(part int) bool {
	return part*(len(f.reports)+len(f.entries)) < f.cfg.MaxEntries && part*f.events < maxFeedEvents
}

// keep takes an entry if it is the next and there is room, and reports whether it did.
func (f *Follower) keep(e ledger.Entry) bool {
	if e.Position != f.point.Position+1 || !f.hasRoom(1) {
		return false
	}
	f.entries, f.point = append(f.entries, e), e.Point()
	f.events += e.Events()
	return true
}

// skim takes an entry's spends as if they were in the mempool.
func (f *Follower) skim(e ledger.Entry) {
	if e.Position > f.cfg.Status().Position {
		f.sightAll(e.Spends)
	}
}

// RefillFrom reports whether the caller should open a second stream of the feed, for [Follower.Refill], and after which
// point. It keeps at most one open, and pauses between them.
func (f *Follower) RefillFrom() (after ledger.Point, ok bool) {
	return f.point, f.skimming() && f.hasRoom(2)
}

func (f *Follower) skimming() bool { return f.connected() && f.point.Position < f.seen.Position }

// Refill takes an update of the second stream. If it reports false, the caller must end that stream.
func (f *Follower) Refill(u ledger.Update) bool {
	for _, e := range u.Entries {
		if !f.skimming() || !f.keep(e) {
			return false
		}
		if e.Position == f.seen.Position && e.Hash != f.seen.Hash {
			f.haltForked(f.seen.CheckAgainst(e, f.terms))
		}
	}
	return f.skimming()
}
