package treasury

import (
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// An entry of the ledger is dated as it is applied. The reports that vouch for it may be the only blocks since an idle
// spell, and one slow clock among those would date it before that spell. So from plan 7 on, it also waits until a quorum's
// clocks have been read after it, as a request's date does.
//
// Most often a quorum reports it within an epoch, which costs nothing. Otherwise that epoch calls for votes, which even
// the members who can't reach their ledger give.

// A rollCall is the last such call.
type rollCall struct {
	epoch    uint64
	position uint64 // the entries up to it had been vouched for by then
}

var rollCallKey = paged.Key{Space: spaceBooks, Part: partRollCall}

func (c *rollCall) load(s *paged.Store) {
	s.ReadIfAny(rollCallKey, func(r *codec.Reader) { *c = rollCall{r.Uvarint(), r.Uvarint()} })
}

// noteWitnessed is [feed.note], but a tally that is vouched for goes on counting who has reported.
func (f *feed) noteWitnessed(author int, r *Report) {
	f.changed.Get(r.Position)
	tl := f.tallies.Get(r.Position)
	earlier := slices.Clone(tl.claims)
	f.note(author, r)
	if !tl.vouched {
		return
	}
	for _, c := range append(earlier, claim{author: author}) {
		tl.add(claim{author: c.author})
	}
}

// awaitsWitnesses reports whether the next entry, which is vouched for, can't be dated yet. It calls for votes if need be.
func (g *group) awaitsWitnesses(position uint64) bool {
	call := &g.rollCall
	switch {
	case len(g.feed.tallies.Peek(position).claims) >= g.charter.Quorum():
		return false
	case position <= call.position:
		return call.epoch > g.committed().Epoch
	}
	for g.feed.isVouched(position + 1) {
		position++
	}
	*call = rollCall{g.epoch, position}
	g.feed.store.Set(rollCallKey, appendNumbers(nil, call.epoch, call.position))
	g.note(noteDoubt)
	return true
}
