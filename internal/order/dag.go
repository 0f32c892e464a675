package order

import (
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
	vertices []*vertex // accepted and waiting
	authors  Set       // who has an accepted block
	ordered  Set       // whose place is settled
	slots    []slot    // by author
	quorumAt time.Time // when authors became a quorum
}

// vertex is a block and its standing in the DAG.
type vertex struct {
	*Block
	sender  int
	payer   int       // whose budget it is held on
	charge  int       // what it takes of that budget
	since   time.Time // when it arrived
	missing int       // parents still awaited
	twin    bool      // its place had an accepted block before it
	gone    bool      // forgotten
	stored  bool      // the caller has it on disk already

	accepted   bool
	linked     bool      // in the history of one of this signer's own blocks
	free       bool      // and linking it took none of its author's allowance
	settledIn  uint64    // the epoch by which its place was settled, if it was accepted before
	parents    []*vertex // those not in settled places
	certifies  []*vertex // blocks two rounds back that a quorum of its parents support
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
		row = &round{slots: make([]slot, o.group.size())}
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
	if o.blocks[b.Ref] != nil || b.Round < o.Floor() {
		return true
	}
	v, twin := &vertex{Block: b, sender: sender, since: now}, o.noteTwin(b)
	switch {
	case o.Settled(b.Ref):
	case !o.peek(b.Round).authors.Has(b.Author) && o.hasParents(b): // even if a twin waits there
		o.insert(now, v)
	case twin && o.wanted[b.Ref] == nil: // any other twin is only needed as somebody's ancestor
	case o.charge(v):
		o.insert(now, v)
	}
	return true
}

// Restore takes back a block from the signer's own disk. Blocks come in the order they were stored.
// Ordered ones are kept too, because a peer that lags may ask for them.
func (o *Orderer) Restore(now time.Time, b *Block) {
	if b.Author == o.self {
		o.last = max(o.last, b.Round)
	}
	if o.blocks[b.Ref] == nil && b.Round >= o.Oldest() {
		v := &vertex{Block: b, sender: o.self, since: now, stored: true}
		if o.noteTwin(b) {
			o.chargeTo(b.Author, v)
		}
		o.insert(now, v)
	}
}

// noteTwin reports whether another block holds b's place, and keeps the latest such pair.
func (o *Orderer) noteTwin(b *Block) bool {
	for _, v := range o.peek(b.Round).vertices {
		if v.Author == b.Author {
			if old := o.twins[b.Author][0]; old == nil || old.Round < b.Round {
				o.twins[b.Author] = [2]*Block{v.Block, b}
			}
			return true
		}
	}
	return false
}

func (o *Orderer) present(ref Ref) bool {
	v := o.blocks[ref]
	return v != nil && v.accepted || o.Settled(ref)
}

func (o *Orderer) hasParents(b *Block) bool {
	return !slices.ContainsFunc(b.Parents, func(p Ref) bool { return !o.present(p) })
}

func (o *Orderer) insert(now time.Time, v *vertex) {
	row := o.round(v.Round)
	row.vertices = append(row.vertices, v)
	o.blocks[v.Ref] = v
	for _, p := range v.Parents {
		if !o.present(p) {
			o.await(now, p, v)
		}
	}
	if v.missing == 0 {
		o.acceptAll(now, []*vertex{v})
	}
}

// acceptAll accepts the ready vertices, and every waiting one that this completes.
func (o *Orderer) acceptAll(now time.Time, ready []*vertex) {
	for i := 0; i < len(ready); i++ {
		o.accept(now, ready[i])
		ready = o.resolve(ready[i].Ref, ready)
	}
}

func (o *Orderer) accept(now time.Time, v *vertex) {
	row := o.round(v.Round)
	v.accepted, v.twin = true, row.authors.Has(v.Author)
	if v.twin {
		o.spare = append(o.spare, v)
	} else {
		o.refund(v)
	}
	if !v.stored {
		o.fresh = append(o.fresh, v.Block)
	}
	if !o.Settled(v.Ref) {
		o.loose = append(o.loose, v)
		for _, p := range v.Parents {
			if !o.Settled(p) {
				v.parents = append(v.parents, o.blocks[p])
			}
		}
		o.weigh(v)
	}
	o.latest[v.Author] = max(o.latest[v.Author], v.Round)
	if v.Author == o.self {
		o.last = max(o.last, v.Round) // also a block that an old disk has forgotten
	}
	row.authors = row.authors.With(v.Author)
	o.noteArrival(now, v, row)
}

// forget removes v from the index. Waiting lists notice that it is gone.
func (o *Orderer) forget(v *vertex) {
	o.refund(v)
	delete(o.blocks, v.Ref)
	v.gone, v.parents, v.certifies = true, nil, nil
}

// drop forgets v before its round is over.
func (o *Orderer) drop(v *vertex) {
	row := o.rounds[v.Round]
	row.vertices = slices.DeleteFunc(row.vertices, func(u *vertex) bool { return u == v })
	o.forget(v)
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
	o.loose = slices.DeleteFunc(o.loose, func(v *vertex) bool {
		if o.Settled(v.Ref) {
			v.settledIn = o.next
		}
		return v.settledIn != 0
	})
	o.shedTwins()
	o.moved = true
}
