package treasury

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A group that goes on from copies of its data starts paused. An ordinary vote to pause can't ensure that: it names a
// version of the rules, so a change that was under way when the copies were made can void it.
//
// So each such signer puts a caution in its blocks instead. That is a vote to pause the whole group which names no
// version. It counts while it is in the last ordered block of the member that signed it, so no change of rules voids it,
// and nobody can replay it. A signer is ready only once a quorum's new blocks are ordered, and the pause comes with those.

// Caution is what that vote signs. To plan 6 it is a pause of a version that never comes, so every program accepts a block
// with one, whoever sends it, and only plan 7 acts on it.
var Caution = charter.Change{Action: charter.Pause, Version: math.MaxUint64}

// TakesCaution reports whether a plan acts on a [Caution].
func TakesCaution(plan int) bool { return plan >= int(standingCaution) }

// cautious is the set of members whose last ordered block had their own caution.
type cautious uint32

var cautiousKey = paged.Key{Space: spaceRoster, Part: partCautious}

// after returns the set once an epoch's blocks are ordered. A silent member leaves it, or those that stopped with a
// caution could undo every resume.
func (set cautious) after(in []Input, g *agreement) cautious {
	for _, block := range in {
		own := func(a *charter.Approval) bool { return a.Change == Caution && a.Member == block.Author }
		set &^= 1 << block.Author
		if slices.ContainsFunc(block.Payload.Approvals, own) {
			set |= 1 << block.Author
		}
	}
	for member := range g.charter.Size() {
		if !g.heard(member) {
			set &^= 1 << member
		}
	}
	return set
}

func (set cautious) enough(c *charter.Charter) bool {
	return bits.OnesCount32(uint32(set)) >= c.Needs(charter.Pause)
}

func (set *cautious) load(s *paged.Store) {
	s.ReadIfAny(cautiousKey, func(r *codec.Reader) { *set = cautious(r.Int(math.MaxUint32)) })
}

// heedCautions keeps the group paused while enough members ask for that. When they begin to, it pauses even a paused
// group, which voids the approvals that the copies hold.
func (t *Treasury) heedCautions(in []Input, out *Outcome) {
	g := t.group()
	before := g.cautious
	g.cautious = before.after(in, &g.agreement)
	if g.cautious != before {
		t.store.Set(cautiousKey, appendNumbers(nil, uint64(g.cautious)))
	}
	if !g.cautious.enough(t.charter) {
		return
	}
	pause := charter.Change{Action: charter.Pause}
	if t.Treasuries() > 1 {
		pause.Treasury = charter.Group
	}
	book, _ := t.bookOf(pause.Treasury, t.wake)
	if book.Paused() && before.enough(t.charter) {
		return
	}
	pause.Version = book.Version()
	for member := range t.charter.Size() {
		if g.cautious>>member&1 == 1 { // so that the history names it
			book.Approve(&charter.Approval{Member: member, Change: pause, Expires: time.UnixMilli(g.market.now + 1)}, g.market.now)
		}
	}
	t.enact(pause, out)
}
