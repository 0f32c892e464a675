package order

import (
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/codec"
)

const (
	// MaxFetch is the most blocks that one fetch names.
	MaxFetch = 64

	fetchDelay    = 2 * time.Millisecond // a missing parent is usually already on its way
	minFetchRetry = 20 * time.Millisecond
	// maxWait is how long a block may wait for its parents. One that is dropped and still matters
	// comes back as an ancestor, or when frontiers are compared.
	maxWait = 10 * time.Second
)

// fetcher tracks the parents that waiting blocks lack.
type fetcher struct {
	wanted map[Ref]*want
	wants  []*want // wanted, oldest first; may still hold resolved ones
	moved  bool    // places were settled since wants was last checked
}

type want struct {
	ref     Ref
	waiters []*vertex
	backers Set // the authors of waiting blocks that descend from it: the honest ones hold it
	peer    int // whom to ask next
	tries   int
	askAt   time.Time
}

// Fetch asks one peer for blocks.
type Fetch struct {
	Peer int
	Refs []Ref
}

func (o *Orderer) await(now time.Time, ref Ref, v *vertex) {
	w := o.wanted[ref]
	if w == nil {
		w = &want{ref: ref, peer: v.sender, askAt: now.Add(fetchDelay)}
		o.wanted[ref] = w
		o.wants = append(o.wants, w)
	}
	w.waiters = append(w.waiters, v)
	v.missing++
	o.back(now, w, o.backers(v))
}

// backers returns v's author, and those of the waiting blocks that descend from v.
func (o *Orderer) backers(v *vertex) Set {
	if w := o.wanted[v.Ref]; w != nil {
		return w.backers.With(v.Author)
	}
	return Set(0).With(v.Author)
}

// back adds backers to w, and to whatever its block waits for in turn.
func (o *Orderer) back(now time.Time, w *want, backers Set) {
	if w == nil || backers&^w.backers == 0 {
		return
	}
	if w.backers |= backers; o.holdsUp(now, w) {
		w.askAt = Earliest(w.askAt, now.Add(fetchDelay))
	}
	if v := o.blocks[w.ref]; v != nil {
		for _, p := range v.Parents {
			o.back(now, o.wanted[p], backers)
		}
	}
}

// resolve notes that ref is present, and adds to ready the blocks that lacked nothing else.
func (o *Orderer) resolve(ref Ref, ready []*vertex) []*vertex {
	w := o.wanted[ref]
	if w == nil {
		return ready
	}
	delete(o.wanted, ref)
	for _, v := range w.waiters {
		if v.missing--; v.missing == 0 && !v.gone {
			ready = append(ready, v)
		}
	}
	w.waiters = nil
	return ready
}

// releaseSettled accepts the blocks whose missing parents' places have been settled meanwhile, and
// reports whether there were any.
func (o *Orderer) releaseSettled(now time.Time) bool {
	if !o.moved {
		return false
	}
	o.moved = false
	var ready []*vertex
	for _, w := range o.wants {
		if o.Settled(w.ref) {
			ready = o.resolve(w.ref, ready)
		}
	}
	o.acceptAll(now, ready)
	return len(ready) > 0
}

// Missing returns the fetches that are due, and when to call again. It asks the peer that sent the
// waiting block first and then each other in turn, which also routes around a cut link.
func (o *Orderer) Missing(now time.Time) (fetches []Fetch, again time.Time) {
	o.wants = slices.DeleteFunc(o.wants, func(w *want) bool {
		return len(w.waiters) == 0 || !now.Before(w.askAt) && !o.stillWanted(now, w)
	})
	peers := Everyone(o.group.size()).Without(o.self)
	for _, w := range o.wants {
		if !now.Before(w.askAt) {
			if w.peer == o.self {
				w.peer = peers.After(w.peer)
			}
			if o.blocks[w.ref] == nil { // otherwise it is here, and waits for parents of its own
				for peer := range o.whomToAsk(now, w).All() {
					fetches = addFetch(fetches, peer, w.ref)
				}
			}
			w.peer = peers.After(w.peer)
			w.tries++
			w.askAt = now.Add(o.fetchRetry() << min(w.tries/o.group.size(), 5))
		}
		again = Earliest(again, w.askAt)
	}
	return fetches, again
}

func (o *Orderer) fetchRetry() time.Duration { return max(3*o.RoundTime(), minFetchRetry) }

// holdsUp reports whether the rounds stand still, and w is for a block of one that is over.
func (o *Orderer) holdsUp(now time.Time, w *want) bool {
	return w.ref.Round <= o.top && now.Sub(o.peek(o.top).quorumAt) >= o.fetchRetry()
}

// whomToAsk returns the peer whose turn it is. If an old block is holding up the rounds, it adds enough
// backers to include one that answers. Otherwise a liar could show one honest signer a long chain, and
// make the others sit out a turn of all peers for each link.
func (o *Orderer) whomToAsk(now time.Time, w *want) Set {
	asked := Set(0).With(w.peer)
	if !o.holdsUp(now, w) {
		return asked
	}
	backers := w.backers.Without(o.self)
	for range min(backers.Len(), o.group.size()-o.group.Quorum+1) {
		peer := backers.After(w.peer)
		asked, backers = asked.With(peer), backers.Without(peer)
	}
	return asked
}

// stillWanted drops w's waiters that have waited too long, and reports whether any are left.
func (o *Orderer) stillWanted(now time.Time, w *want) bool {
	w.waiters = slices.DeleteFunc(w.waiters, func(v *vertex) bool {
		if !v.gone && now.Sub(v.since) > maxWait {
			o.drop(v)
		}
		return v.gone
	})
	if len(w.waiters) == 0 && o.wanted[w.ref] == w {
		delete(o.wanted, w.ref)
	}
	return len(w.waiters) > 0
}

func addFetch(fetches []Fetch, peer int, ref Ref) []Fetch {
	for i := range fetches {
		if f := &fetches[i]; f.Peer == peer && len(f.Refs) < MaxFetch {
			f.Refs = append(f.Refs, ref)
			return fetches
		}
	}
	return append(fetches, Fetch{Peer: peer, Refs: []Ref{ref}})
}

// Block returns the accepted block that ref names, or nil.
func (o *Orderer) Block(ref Ref) *Block {
	if v := o.blocks[ref]; v != nil && v.accepted {
		return v.Block
	}
	return nil
}

// Since returns accepted blocks from round from on, in whole rounds. It stops once it has passed
// maxBytes, but not before two rounds, so that a peer whose top is from always gets further.
func (o *Orderer) Since(from uint64, maxBytes int) []*Block {
	var blocks []*Block
	if from < o.Oldest() {
		return nil
	}
	for r := from; r <= o.top+1 && (maxBytes > 0 || r < from+2); r++ {
		for _, v := range o.peek(r).vertices {
			if v.accepted && !v.twin {
				blocks = append(blocks, v.Block)
				maxBytes -= len(v.Bytes)
			}
		}
	}
	return blocks
}

// Frontier sums up how far a signer has got.
type Frontier struct {
	Next    uint64 // its first undecided round
	Top     uint64 // its highest round with a quorum
	Authors [2]Set // whose blocks it holds in rounds Top and Top+1
}

// Frontier returns this signer's frontier.
func (o *Orderer) Frontier() Frontier {
	return Frontier{Next: o.next, Top: o.top, Authors: [2]Set{o.peek(o.top).authors, o.peek(o.top + 1).authors}}
}

// Reach returns the round from which this signer could use a peer's blocks.
func (f Frontier) Reach() uint64 { return max(f.Top, f.Next) }

// Lacks reports whether a peer at frontier g holds blocks that would take f further.
func (f Frontier) Lacks(g Frontier) bool {
	return g.Top > f.Top || g.Top == f.Top && (g.Authors[0]&^f.Authors[0]|g.Authors[1]&^f.Authors[1]) != 0
}

// Append appends the encoding of f.
func (f Frontier) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.Next), f.Top)
	return codec.AppendInt(codec.AppendInt(dst, int(f.Authors[0])), int(f.Authors[1]))
}

// ReadFrontier reads what [Frontier.Append] wrote.
func (g *Group) ReadFrontier(r *codec.Reader) Frontier {
	return Frontier{Next: ReadRound(r), Top: ReadRound(r), Authors: [2]Set{g.ReadSet(r), g.ReadSet(r)}}
}
