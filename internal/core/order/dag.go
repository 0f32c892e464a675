package order

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

const (
	// minWindow is the least number of rounds past the top for which blocks are kept waiting.
	minWindow = 16
	// keptRounds is how far below the floor blocks are kept. A peer that is a few epochs behind has a
	// lower floor, and may need them to accept the very blocks that would take it further.
	keptRounds = 64
)

// dag holds the blocks, and what the order has made of them so far.
//
// Invariants:
//   - Rounds below next are decided. A place (an author and a round) is settled once a block in it
//     is ordered, or it lies below the floor. Nothing is ever ordered from a settled place, and no
//     decision looks at one.
//   - A block is accepted once, when it is complete, and is handed to the caller after its parents.
//   - Every parent of an accepted block is accepted or in a closed place, which is a settled one.
//     So the only history that a signer needs, to join in, is a [Progress].
//   - A block that is forgotten takes nothing of a budget, or of its author's memory.
type dag struct {
	group   *Group
	self    int
	budgets *budgets
	stowage *stowage

	next       uint64 // the first undecided round
	top        uint64 // the highest round with accepted blocks of a quorum, or else the era's base
	keep       uint64 // see [Orderer.Keep]
	lowest     uint64 // no lower round is in rounds
	pruned     uint64 // the blocks of lower rounds were dropped
	rounds     map[uint64]*round
	blocks     map[Ref]*vertex // accepted and waiting
	loose      []*vertex       // accepted and not yet settled
	fresh      []*Block        // accepted and not yet handed to the caller
	excused    bool            // see [Orderer.Excused]
	moved      bool            // places were closed since the waiting blocks were last checked
	latest     []uint64        // by author: the highest round accepted
	twins      [][2]*Block     // by author: one pair of blocks for the same round
	foreigners []Ref           // by author: see [Orderer.Foreign]
	accepts    uint64          // blocks accepted so far
	visit      uint64          // stamps vertices and slots during one walk
	steps      int             // see [Orderer.Steps]
}

// round holds what is known of one round.
type round struct {
	vertices  []*vertex // the first accepted block of each author; never its twins, so loops are short
	holders   []*vertex // by author: that block, or else one that waits or has waited
	authors   Set       // who has an accepted block
	ordered   Set       // whose place is settled
	orderedIn []uint64  // by author: the epoch that settled it; if unknown, the last one before the start
	slots     []slot    // by author
	begunAt   time.Time // when authors came to include more than a quorum can do without
	quorumAt  time.Time // when authors became a quorum
}

// vertex is a block and its state in the DAG. It waits until it is complete: every parent is
// complete or in a closed place. The first complete block of a place is accepted at once. A twin is
// accepted only as the ancestor of such a block or as a peer's evidence, and until then is neither stored
// nor counted.
type vertex struct {
	*Block
	sender   int
	payer    int           // whose budget it is held on
	charge   int           // what it takes of that budget
	resident int           // what it counts for in its author's memory
	since    time.Time     // when it arrived
	wants    []*want       // while it waits: for the parents that it lacked
	missing  int           // how many of those are still open
	waiting  *list.Element // its place among the waiting blocks
	twin     bool          // its place had an accepted block before it
	gone     bool          // forgotten
	stored   bool          // the caller has it on disk already

	complete   bool
	accepted   bool
	serial     uint64        // once accepted: how many were before it
	keptFor    int           // once accepted: whose block it is kept for
	inBucket   *list.Element // its place in that signer's bucket
	linked     bool          // in the history of one of this signer's own blocks
	free       bool          // and linking it took none of its author's allowance
	linkedIn   uint64        // if it is linked: the round of the first such block
	disowned   bool          // it was linked, and the signer has let go of it
	settledIn  uint64        // the epoch by which its place was settled, if it was accepted before
	parents    []*vertex     // those not in settled places
	certifies  []*vertex     // blocks two rounds back that a quorum of its parents support
	certifiers Set
	visit      uint64
	tally      int // scratch, valid while visit is current
}

type place struct {
	round  uint64
	author int
}

func (r Ref) place() place { return place{r.Round, r.Author} }

func newDAG(g *Group, self int, p Progress) *dag {
	d := &dag{
		group: g, self: self, budgets: newBudgets(g), stowage: newStowage(g, self), next: p.Next, lowest: p.Next, top: g.Base,
		rounds: map[uint64]*round{}, blocks: map[Ref]*vertex{}, latest: make([]uint64, g.size()), twins: make([][2]*Block, g.size()),
		foreigners: make([]Ref, g.size()),
	}
	for i, authors := range p.Ordered {
		row := d.round(p.Next - uint64(len(p.Ordered)-i))
		row.ordered = authors
		for author := range authors.All() {
			row.orderedIn[author] = p.Next - 1
		}
	}
	return d
}

var emptyRound round

// peek returns round r for reading.
func (d *dag) peek(r uint64) *round {
	if row := d.rounds[r]; row != nil {
		return row
	}
	return &emptyRound
}

func (d *dag) round(r uint64) *round {
	row := d.rounds[r]
	if row == nil {
		row = &round{slots: make([]slot, d.group.size()), holders: make([]*vertex, d.group.size()), orderedIn: make([]uint64, d.group.size())}
		d.rounds[r], d.lowest = row, min(d.lowest, r)
	}
	return row
}

// Next returns the first undecided round, which is the number of the next epoch.
func (d *dag) Next() uint64 { return d.next }

// Floor returns the lowest round from which a block can still be ordered.
func (d *dag) Floor() uint64 { return d.floorAt(d.next) }

func (d *dag) floorAt(next uint64) uint64 { return max(next, d.group.Depth+1) - d.group.Depth }

// Oldest returns the lowest round whose blocks the signer must keep, for its peers' sake.
func (d *dag) Oldest() uint64 {
	return max(d.floorAt(d.horizon()), d.pruned+keptRounds, keptRounds+1) - keptRounds
}

// Keep holds on to the blocks that a peer would need whose next undecided round is round, however
// far this signer gets. Peers must be able to get the epochs before that, whose places then count as
// closed. Zero lets them go. Blocks that are gone already don't come back, so after a restart call it
// before [Orderer.Oldest] and [Orderer.Restore]. The caller bounds the memory.
func (d *dag) Keep(round uint64) { d.keep, d.moved = round, d.moved || round != d.keep }

// horizon returns the next undecided round of the slowest peer that blocks are kept for.
func (d *dag) horizon() uint64 { return min(d.next, cmp.Or(d.keep, d.next)) }

// Settled reports whether the order is done with ref's place. If no epoch held ref by then, it is lost.
func (d *dag) Settled(ref Ref) bool {
	return ref.Round < d.Floor() || d.peek(ref.Round).ordered.Has(ref.Author)
}

// stranded reports whether an unsettled block has outlasted the signer's own that linked it. It then lies behind a
// place that a twin has settled. That is never so of a block that this run made.
func (d *dag) stranded(v *vertex) bool {
	return v.linked && d.Settled(Ref{Round: v.linkedIn, Author: d.self})
}

// closed reports whether ref's place is settled for every peer, or can be from history or evidence: by an epoch before
// the horizon. Only then may a block do without a parent there. Otherwise liars could have a few signers
// decide an epoch, and build on a block that is whole only after it. The rest would need those signers'
// blocks to decide that epoch, and could never accept them.
func (d *dag) closed(ref Ref) bool {
	row := d.peek(ref.Round)
	return ref.Round < d.closedBelow() || row.ordered.Has(ref.Author) && row.orderedIn[ref.Author] < d.horizon()
}

func (d *dag) closedBelow() uint64 { return max(d.floorAt(d.horizon()), d.pruned) }

// Accepted returns the blocks accepted since the last call, parents first, for the caller to store.
func (d *dag) Accepted() []*Block {
	fresh := d.fresh
	d.fresh = nil
	return fresh
}

// Excused reports whether a block was accepted without one of its parents since the last call.
func (d *dag) Excused() bool {
	excused := d.excused
	d.excused = false
	return excused
}

// Latest returns the highest round in which a block by author was accepted.
func (d *dag) Latest(author int) uint64 { return d.latest[author] }

// Twins returns two blocks that author signed for one round, if any were seen. They are evidence
// of a lie or of an old disk; either way the author stays a full member.
func (d *dag) Twins(author int) (pair [2]*Block, ok bool) {
	return d.twins[author], d.twins[author][0] != nil
}

// Steps counts the references and blocks visited so far, in the loops whose length peers can influence.
func (d *dag) Steps() int { return d.steps }

// count adds one to v's tally in the present visit, and returns it.
func (d *dag) count(v *vertex) int {
	if v.visit != d.visit {
		v.visit, v.tally = d.visit, 0
	}
	v.tally++
	return v.tally
}

// noteTwin reports whether another block holds b's place, and keeps the latest such pair. A foreign block holds none.
func (d *dag) noteTwin(b *Block) bool {
	holder := d.round(b.Round).holders[b.Author]
	if holder == nil || holder.gone {
		return false
	}
	if old := d.twins[b.Author][0]; old == nil || old.Round < b.Round {
		d.twins[b.Author] = [2]*Block{holder.Block, b}
	}
	return !holder.twin
}

// suspect reports whether author has made twins lately.
func (d *dag) suspect(author int) bool {
	b := d.twins[author][0]
	return b != nil && b.Round >= d.Floor()
}

func (d *dag) suspects() (s Set) {
	for author := range d.twins {
		if d.suspect(author) {
			s = s.With(author)
		}
	}
	return s
}

// present reports whether v needn't wait for one of its parents. A stored block was accepted before.
func (d *dag) present(v *vertex, parent Ref) bool {
	p := d.blocks[parent]
	return p != nil && p.complete || d.closed(parent) || v.stored && d.Settled(parent)
}

func (d *dag) hasParents(v *vertex) bool {
	return !slices.ContainsFunc(v.Parents, func(p Ref) bool { return !d.present(v, p) })
}

// hold enters a new block in the index, complete or not.
func (d *dag) hold(v *vertex) {
	d.stowage.house(v, d.Settled(v.Ref))
	if row := d.round(v.Round); row.holders[v.Author] == nil || row.holders[v.Author].gone {
		row.holders[v.Author] = v
	}
	d.blocks[v.Ref] = v
}

// takePlace makes v the first complete block of its place, which is on no budget.
func (d *dag) takePlace(v *vertex) *round {
	row := d.round(v.Round)
	invariant.Assert(!row.authors.Has(v.Author), "a place has one first block")
	row.vertices, row.holders[v.Author], row.authors = append(row.vertices, v), v, row.authors.With(v.Author)
	d.latest[v.Author] = max(d.latest[v.Author], v.Round)
	d.budgets.refund(v)
	return row
}

// join accepts v, whose parents in unsettled places are given.
func (d *dag) join(v *vertex, parents []*vertex) {
	invariant.Assert(v.complete && !v.accepted, "a block is accepted once, when it is complete")
	v.accepted, v.keptFor, v.serial = true, d.group.nobody(), d.accepts
	d.accepts++
	if !v.stored {
		d.fresh = append(d.fresh, v.Block)
	}
	if !d.Settled(v.Ref) {
		v.parents, d.loose = parents, append(d.loose, v)
	}
}

// noteAuthors times a round that has gained an author, and makes it the top once it has a quorum.
func (d *dag) noteAuthors(now time.Time, r uint64) {
	row := d.round(r)
	if row.authors.Len() == d.group.absentees()+1 {
		row.begunAt = now
	}
	if row.gainsQuorum(d.group) {
		row.quorumAt, d.top = now, max(d.top, r)
	}
}

// gainsQuorum reports whether the round has a quorum that is not noted yet.
func (r *round) gainsQuorum(g *Group) bool { return r.quorumAt.IsZero() && r.authors.Len() >= g.Quorum }

// forget removes v from the index.
func (d *dag) forget(v *vertex) {
	d.budgets.refund(v)
	delete(d.blocks, v.Ref)
	v.gone, v.parents, v.certifies = true, nil, nil
	d.stowage.vacate(v)
}

// drop forgets v before its round is over. Others may still point to v, but not to its bytes.
func (d *dag) drop(v *vertex) {
	d.forget(v)
	v.Block = &Block{Ref: v.Ref}
}

// finish moves past the decided round, and drops the oldest.
func (d *dag) finish() {
	d.next++
	for d.pruned = d.Oldest(); d.lowest < d.pruned; d.lowest++ {
		for _, v := range d.peek(d.lowest).vertices {
			d.forget(v)
		}
		delete(d.rounds, d.lowest)
	}
	d.steps += len(d.loose)
	d.loose = slices.DeleteFunc(d.loose, func(v *vertex) bool {
		if d.Settled(v.Ref) {
			v.settledIn = d.next
			d.stowage.vacate(v)
		}
		return v.settledIn != 0
	})
	d.moved = true
}
