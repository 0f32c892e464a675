package order

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"quorate/internal/base/codec"
)

// Orderer is one signer's view of the DAG.
//
// Invariants:
//   - Rounds below next are decided. A place (an author and a round) is settled once a block in it
//     is ordered, or it lies below the floor. Nothing is ever ordered from a settled place, and no
//     decision looks at one.
//   - Every parent of an accepted block is accepted or in a closed place, which is a settled one.
//     So the only history that a signer needs, to join in, is a [Progress].
type Orderer struct {
	group *Group
	self  int
	key   ed25519.PrivateKey

	next    uint64 // the first undecided round
	top     uint64 // the highest round with accepted blocks of a quorum
	keep    uint64 // see [Orderer.Keep]
	lowest  uint64 // no lower round is in rounds
	pruned  uint64 // the blocks of lower rounds were dropped
	rounds  map[uint64]*round
	blocks  map[Ref]*vertex // accepted and waiting
	loose   []*vertex       // accepted and not yet settled
	fresh   []*Block        // accepted and not yet handed to the caller
	excused bool            // see [Orderer.Excused]
	latest  []uint64        // by author: the highest round accepted
	twins   [][2]*Block     // by author: one pair of blocks for the same round
	charged []int           // by signer, and then for nobody: bytes held on its budget
	named   [][]Ref         // by peer: see [Orderer.Follow]
	accepts uint64          // blocks accepted so far
	visit   uint64          // stamps vertices and slots during one walk
	steps   int             // see [Orderer.Steps]

	waits
	twinStore
	stowage
	fetcher
	relays
	pacer
}

// Progress is the state of the order between two epochs. It is the same at every signer.
type Progress struct {
	Next    uint64 // the first undecided round
	Ordered []Set  // the authors ordered in each round just before Next, down to the floor
}

// Genesis is the progress of a new group.
func Genesis() Progress { return Progress{Next: 1} }

// Oldest returns the lowest round whose blocks a signer needs on its disk, to start from p.
func (p Progress) Oldest() uint64 {
	floor := p.Next - uint64(len(p.Ordered))
	return max(floor, keptRounds+1) - keptRounds
}

// Append appends the encoding of p.
func (p Progress) Append(dst []byte) []byte {
	dst = codec.AppendInt(binary.AppendUvarint(dst, p.Next), len(p.Ordered))
	for _, s := range p.Ordered {
		dst = codec.AppendInt(dst, int(s))
	}
	return dst
}

// ReadSet reads a set that was written with codec.AppendInt.
func (g *Group) ReadSet(r *codec.Reader) Set { return Set(r.Int(int(Everyone(g.size())))) }

// ReadProgress reads what [Progress.Append] wrote.
func (g *Group) ReadProgress(r *codec.Reader) Progress {
	p := Progress{Next: ReadRound(r)}
	p.Ordered = make([]Set, r.Count(int(min(g.Depth, p.Next)), 1))
	for i := range p.Ordered {
		p.Ordered[i] = g.ReadSet(r)
	}
	return p
}

// New returns the orderer of signer self, which continues from p.
func New(g *Group, self int, key ed25519.PrivateKey, p Progress) *Orderer {
	o := &Orderer{
		group: g, self: self, key: key, next: p.Next, lowest: p.Next,
		rounds: map[uint64]*round{}, blocks: map[Ref]*vertex{},
		latest: make([]uint64, g.size()), twins: make([][2]*Block, g.size()), charged: make([]int, g.size()+1),
		stowage: stowage{resident: make([]int, g.size())}, named: make([][]Ref, g.size()), twinStore: twinStore{shelves: make([]shelf, g.size()+1)},
		waits: waits{wanted: map[place]map[[32]byte]*want{}}, fetcher: newFetcher(g.size()), relays: newRelays(g.size()),
		pacer: pacer{timely: Everyone(g.size()), heardAt: make([]time.Time, g.size())},
	}
	for i, authors := range p.Ordered {
		row := o.round(p.Next - uint64(len(p.Ordered)-i))
		row.ordered = authors
		for author := range authors.All() {
			row.orderedIn[author] = p.Next - 1
		}
	}
	return o
}

// Progress returns where the order stands.
func (o *Orderer) Progress() Progress {
	p := Progress{Next: o.next}
	for r := o.Floor(); r < o.next; r++ {
		p.Ordered = append(p.Ordered, o.peek(r).ordered)
	}
	return p
}

// Next returns the first undecided round, which is the number of the next epoch.
func (o *Orderer) Next() uint64 { return o.next }

// Floor returns the lowest round from which a block can still be ordered.
func (o *Orderer) Floor() uint64 { return o.floorAt(o.next) }

func (o *Orderer) floorAt(next uint64) uint64 { return max(next, o.group.Depth+1) - o.group.Depth }

// Oldest returns the lowest round whose blocks the signer must keep, for its peers' sake.
func (o *Orderer) Oldest() uint64 {
	return max(o.floorAt(o.horizon()), o.pruned+keptRounds, keptRounds+1) - keptRounds
}

// Keep holds on to the blocks that a peer would need whose next undecided round is round, however
// far this signer gets. Peers must be able to get the epochs before that, whose places then count as
// closed. Zero ends the wish. Blocks that are gone already don't come back, so after a restart call it
// before [Orderer.Oldest] and [Orderer.Restore]. The caller bounds the memory.
func (o *Orderer) Keep(round uint64) { o.keep, o.moved = round, o.moved || round != o.keep }

// horizon returns the next undecided round of the slowest peer that blocks are kept for.
func (o *Orderer) horizon() uint64 { return min(o.next, cmp.Or(o.keep, o.next)) }

// Settled reports whether the order is done with ref's place. If no epoch held ref by then, it is lost.
func (o *Orderer) Settled(ref Ref) bool {
	return ref.Round < o.Floor() || o.peek(ref.Round).ordered.Has(ref.Author)
}

// closed reports whether ref's place is settled for every peer, or can be from history or evidence: by an epoch before
// the horizon. Only then may a block do without a parent there. Otherwise liars could have a few signers
// decide an epoch, and build on a block that is whole only after it. The rest would need those signers'
// blocks to decide that epoch, and could never accept them.
func (o *Orderer) closed(ref Ref) bool {
	row := o.peek(ref.Round)
	return ref.Round < o.closedBelow() || row.ordered.Has(ref.Author) && row.orderedIn[ref.Author] < o.horizon()
}

func (o *Orderer) closedBelow() uint64 { return max(o.floorAt(o.horizon()), o.pruned) }

// Accepted returns the blocks accepted since the last call, parents first, for the caller to store.
func (o *Orderer) Accepted() []*Block {
	fresh := o.fresh
	o.fresh = nil
	return fresh
}

// Excused reports whether a block was accepted without one of its parents since the last call.
func (o *Orderer) Excused() bool {
	excused := o.excused
	o.excused = false
	return excused
}

// Latest returns the highest round in which a block by author was accepted.
func (o *Orderer) Latest(author int) uint64 { return o.latest[author] }

// Twins returns two blocks that author signed for one round, if any were seen. They are evidence
// of a lie or of an old disk; either way the author stays a full member.
func (o *Orderer) Twins(author int) (pair [2]*Block, ok bool) {
	return o.twins[author], o.twins[author][0] != nil
}

// Steps counts the references and blocks visited so far, in the loops whose length peers can influence.
func (o *Orderer) Steps() int { return o.steps }

// Earliest returns the earlier of two deadlines, where the zero time means none.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
