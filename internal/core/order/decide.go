package order

import (
	"fmt"
	"time"
)

// Epoch is what the slots of one round ordered.
type Epoch struct {
	Round  uint64
	Slots  Set      // the authors whose own slot committed: those who were on time
	Blocks []*Block // in order
}

// slot is the decision about one author's place in one round.
type slot struct {
	shunned Set     // authors of the next round with a block that supports nothing here
	decided bool    // final
	block   *vertex // what it commits; nil if it is skipped
	visit   uint64  // the walk that last found it undecided
	// certified is the block here that a quorum certifies. Two quorums of supporters share an honest
	// signer, so there is at most one.
	certified *vertex
}

// weigh counts a newly accepted block's evidence about the two rounds before it.
func (o *Orderer) weigh(v *vertex) {
	if v.Round <= o.next {
		return
	}
	var supported Set
	o.visit++
	for _, p := range v.parents {
		if p.Round != v.Round-1 {
			break
		}
		supported = supported.With(p.Author)
		for _, g := range p.parents {
			if g.Round != v.Round-2 {
				break
			}
			if o.count(g) == o.group.Quorum {
				v.certifies = append(v.certifies, g)
				o.certify(g, v.Author)
			}
		}
	}
	slots := o.round(v.Round - 1).slots
	for author := range (Everyone(o.group.size()) &^ supported).All() {
		slots[author].shunned = slots[author].shunned.With(v.Author)
	}
}

// count adds one to v's tally in the present visit, and returns it.
func (o *Orderer) count(v *vertex) int {
	if v.visit != o.visit {
		v.visit, v.tally = o.visit, 0
	}
	v.tally++
	return v.tally
}

func (o *Orderer) certify(v *vertex, by int) {
	v.certifiers = v.certifiers.With(by)
	if s := &o.round(v.Round).slots[v.Author]; s.certified == nil && v.certifiers.Len() >= o.group.Quorum {
		s.certified = v
	}
}

// slotAuthor says whose block is the i-th slot of round r. A slot's anchor lies three rounds on, so
// the first author must differ between r and r+3 at every group size. Otherwise one liar could be
// its own anchor for ever.
func (o *Orderer) slotAuthor(r uint64, i int) int {
	return int((r/3 + r%3*2 + uint64(i)) % uint64(o.group.size()))
}

// Decide returns the next epoch, if all the slots of its round are decided.
func (o *Orderer) Decide(now time.Time) (Epoch, bool) {
	if !o.decideRound() && (!o.releaseSettled(now) || !o.decideRound()) {
		return Epoch{}, false
	}
	slots := o.rounds[o.next].slots
	e := o.collect(func(author int) *vertex { return slots[author].block })
	o.finish()
	o.dropContent(e)
	o.shed()
	return e, true
}

// dropContent leaves the decoded payloads to the epoch alone. Its blocks stay for dozens of rounds
// more, when only their bytes are of use.
func (o *Orderer) dropContent(e Epoch) {
	for _, b := range e.Blocks {
		if v := o.blocks[b.Ref]; v != nil {
			v.Block = new(*b)
			v.Content = nil
		}
	}
}

// collect orders the next epoch, given the block that each author's slot commits, if any.
func (o *Orderer) collect(committed func(author int) *vertex) Epoch {
	e := Epoch{Round: o.next}
	for i := range o.group.size() {
		if v := committed(o.slotAuthor(e.Round, i)); v != nil {
			e.Slots = e.Slots.With(v.Author)
			e.Blocks = o.gather(v, e.Blocks)
		}
	}
	return e
}

// Adopt moves past an epoch that was learnt from peers, not decided here. It needs only the
// authors and rounds of the epoch's blocks.
func (o *Orderer) Adopt(e Epoch) {
	if e.Round != o.next {
		panic(fmt.Sprintf("order: adopting epoch %d in place of %d", e.Round, o.next))
	}
	for _, b := range e.Blocks {
		o.settle(b.Ref)
	}
	o.finish()
}

// settle notes that the next epoch orders a block in ref's place.
func (o *Orderer) settle(ref Ref) {
	row := o.round(ref.Round)
	row.ordered, row.orderedIn[ref.Author] = row.ordered.With(ref.Author), o.next
}

func (o *Orderer) decideRound() bool {
	o.visit++
	walk := o.visit
	for author := range o.group.size() {
		if !o.judge(o.next, author, walk).decided {
			return false
		}
	}
	return true
}

var undecided slot

// judge decides a slot if it can: directly, or else by its anchor.
func (o *Orderer) judge(r uint64, author int, walk uint64) *slot {
	if r >= o.top {
		return &undecided
	}
	s := &o.round(r).slots[author]
	if s.decided || s.visit == walk {
		return s
	}
	s.visit = walk
	if s.shunned.Len() >= o.group.Quorum {
		s.decided = true
		return s
	}
	if s.certified != nil {
		s.decided, s.block = true, s.certified
		return s
	}
	if anchor := o.anchor(r+3, walk); anchor != nil {
		o.visit++
		s.decided, s.block = true, o.certifiedBelow(anchor, r, author)
	}
	return s
}

// anchor returns the block of the first slot from round r on that is not skipped, or nil if that
// slot is undecided.
func (o *Orderer) anchor(r uint64, walk uint64) *vertex {
	for ; ; r++ {
		for i := range o.group.size() {
			if s := o.judge(r, o.slotAuthor(r, i), walk); !s.decided || s.block != nil {
				return s.block
			}
		}
	}
}

// certifiedBelow returns author's block of round r that is certified in v's history, if any.
// Two quorums of supporters share an honest signer, so there is at most one.
func (o *Orderer) certifiedBelow(v *vertex, r uint64, author int) *vertex {
	if v.Round < r+2 || v.visit == o.visit {
		return nil
	}
	v.visit = o.visit
	o.steps += len(v.parents)
	if v.Round == r+2 {
		for _, c := range v.certifies {
			if c.Author == author {
				return c
			}
		}
	}
	for _, p := range v.parents {
		if c := o.certifiedBelow(p, r, author); c != nil {
			return c
		}
	}
	return nil
}

// gather orders v's unsettled ancestors and then v. It never looks behind a settled place, even
// one settled by a twin, since other signers need not hold what lies there.
func (o *Orderer) gather(v *vertex, out []*Block) []*Block {
	if o.Settled(v.Ref) {
		return out
	}
	o.settle(v.Ref)
	for i := len(v.parents) - 1; i >= 0; i-- {
		out = o.gather(v.parents[i], out)
	}
	return append(out, v.Block)
}
