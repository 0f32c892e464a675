package order

import (
	"container/list"
	"slices"
	"time"
)

const (
	// minWindow is the least number of rounds past the top for which blocks are kept waiting.
	minWindow = 16
	// keptRounds is how far below the floor blocks are kept. A peer that is a few epochs behind has a
	// lower floor, and may need them to accept the very blocks that would take it further.
	keptRounds = 64
)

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

// vertex is a block and its standing in the DAG. It waits until it is complete: every parent is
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
	sponsor    int           // once accepted: whose block it is kept for
	shelved    *list.Element // its place on that signer's shelf
	linked     bool          // in the history of one of this signer's own blocks
	free       bool          // and linking it took none of its author's allowance
	settledIn  uint64        // the epoch by which its place was settled, if it was accepted before
	parents    []*vertex     // those not in settled places
	certifies  []*vertex     // blocks two rounds back that a quorum of its parents support
	certifiers Set
	visit      uint64
	tally      int // scratch, valid while visit is current
}

var emptyRound round

// peek returns round r for reading.
func (o *Orderer) peek(r uint64) *round {
	if row := o.rounds[r]; row != nil {
		return row
	}
	return &emptyRound
}

func (o *Orderer) round(r uint64) *round {
	row := o.rounds[r]
	if row == nil {
		row = &round{slots: make([]slot, o.group.size()), holders: make([]*vertex, o.group.size()), orderedIn: make([]uint64, o.group.size())}
		o.rounds[r], o.lowest = row, min(o.lowest, r)
	}
	return row
}

// Add takes a verified block from a peer. It is accepted once its ancestors are.
// Add reports false if the block is too far ahead to keep: the signer may have to catch up.
func (o *Orderer) Add(now time.Time, sender int, b *Block) bool {
	if b.Round > max(o.top, o.next)+max(o.group.Depth, minWindow) {
		return false
	}
	o.noteRoute(now, sender, b)
	if o.blocks[b.Ref] != nil || b.Round < o.closedBelow() {
		return true
	}
	v, twin := &vertex{Block: b, sender: sender, since: now}, o.noteTwin(b)
	switch {
	case o.closed(b.Ref), o.Settled(b.Ref) && o.want(b.Ref) == nil:
	case !o.peek(b.Round).authors.Has(b.Author) && o.hasParents(v): // even if a twin waits there
		o.insert(now, v)
	case twin && o.want(b.Ref) == nil && o.namers(b.Ref) == 0: // nobody needs this twin
	case o.charge(now, v, twin):
		o.insert(now, v)
	default:
		o.postpone(now, b.Ref)
	}
	return true
}

// Restore takes back a block from the signer's own disk. Blocks come in the order they were stored.
// Ordered ones are kept too, because a peer that lags may ask for them. Take every epoch that
// [Orderer.Decide] gives between one block and the next: that is what frees the memory of twins.
func (o *Orderer) Restore(now time.Time, b *Block) {
	if b.Author == o.self {
		o.last = max(o.last, b.Round)
	}
	if o.blocks[b.Ref] == nil && b.Round >= o.Oldest() {
		v := &vertex{Block: b, sender: o.self, since: now, stored: true}
		if o.noteTwin(b) {
			o.chargeTo(b.Author, v, v.toll())
		}
		o.insert(now, v)
	}
}

// noteTwin reports whether another block holds b's place, and keeps the latest such pair.
func (o *Orderer) noteTwin(b *Block) bool {
	holder := o.round(b.Round).holders[b.Author]
	if holder == nil || holder.gone {
		return false
	}
	if old := o.twins[b.Author][0]; old == nil || old.Round < b.Round {
		o.twins[b.Author] = [2]*Block{holder.Block, b}
	}
	return true
}

// present reports whether v needn't wait for one of its parents. A stored block was accepted before.
func (o *Orderer) present(v *vertex, parent Ref) bool {
	p := o.blocks[parent]
	return p != nil && p.complete || o.closed(parent) || v.stored && o.Settled(parent)
}

func (o *Orderer) hasParents(v *vertex) bool {
	return !slices.ContainsFunc(v.Parents, func(p Ref) bool { return !o.present(v, p) })
}

func (o *Orderer) insert(now time.Time, v *vertex) {
	o.house(v)
	if row := o.round(v.Round); row.holders[v.Author] == nil || row.holders[v.Author].gone {
		row.holders[v.Author] = v
	}
	o.blocks[v.Ref] = v
	if o.hasParents(v) {
		o.completeAll(now, []*vertex{v})
	} else {
		o.beginWait(now, v)
	}
}

// completeAll takes in the ready vertices, and every waiting one that this completes.
func (o *Orderer) completeAll(now time.Time, ready []*vertex) {
	for i := 0; i < len(ready); i++ {
		v := ready[i]
		o.endWait(v)
		v.complete, v.twin = true, o.peek(v.Round).authors.Has(v.Author)
		switch {
		case v.Round < o.pruned:
			o.drop(v)
		case v.twin:
			o.holdTwin(v)
		default:
			o.acceptFirst(now, v)
		}
		ready = o.resolve(o.want(v.Ref), ready)
	}
}

// acceptFirst accepts the first complete block of a place.
func (o *Orderer) acceptFirst(now time.Time, v *vertex) {
	row := o.round(v.Round)
	row.vertices, row.holders[v.Author], row.authors = append(row.vertices, v), v, row.authors.With(v.Author)
	o.refund(v)
	o.accept(v)
	o.sponsor(v, v.Author)
	o.latest[v.Author] = max(o.latest[v.Author], v.Round)
	if v.Author == o.self {
		o.last = max(o.last, v.Round) // also a block that an old disk has forgotten
	}
	o.noteArrival(now, v, row)
}

// accept adds v to the DAG, after the twins in its history that aren't there yet.
func (o *Orderer) accept(v *vertex) {
	var parents []*vertex
	o.steps += len(v.Parents)
	for _, ref := range v.Parents {
		p, settled := o.blocks[ref], o.Settled(ref)
		if settled && (p == nil || !p.complete || o.closed(ref)) {
			o.excused = o.excused || !v.stored && (p == nil || !p.accepted)
			continue
		}
		if !p.accepted {
			o.accept(p)
		}
		if !settled {
			parents = append(parents, p)
		}
	}
	v.accepted, v.sponsor, v.serial = true, o.nobody(), o.accepts
	o.accepts++
	if !v.stored {
		o.fresh = append(o.fresh, v.Block)
	}
	if !o.Settled(v.Ref) {
		v.parents, o.loose = parents, append(o.loose, v)
		o.weigh(v)
	}
}

// forget removes v from the index.
func (o *Orderer) forget(v *vertex) {
	o.refund(v)
	delete(o.blocks, v.Ref)
	v.gone, v.parents, v.certifies = true, nil, nil
	o.vacate(v)
}

// drop forgets v before its round is over. Others may still point to v, but not to its bytes.
func (o *Orderer) drop(v *vertex) {
	o.forget(v)
	v.Block = &Block{Ref: v.Ref}
}

// finish moves past the decided round, and drops the oldest.
func (o *Orderer) finish() {
	o.next++
	for o.pruned = o.Oldest(); o.lowest < o.pruned; o.lowest++ {
		for _, v := range o.peek(o.lowest).vertices {
			o.forget(v)
		}
		delete(o.rounds, o.lowest)
	}
	o.steps += len(o.loose)
	o.loose = slices.DeleteFunc(o.loose, func(v *vertex) bool {
		if o.Settled(v.Ref) {
			v.settledIn = o.next
			o.vacate(v)
		}
		return v.settledIn != 0
	})
	o.shedTwins(keptEpochs)
	o.moved = true
}
