package order

import "time"

const (
	// MaxFetch is the most blocks that one fetch names.
	MaxFetch = 64

	fetchDelay    = 2 * time.Millisecond // a missing parent is usually already on its way
	minFetchRetry = 20 * time.Millisecond
	// fullRetry is when to ask again for a block that came, and found no room on a budget.
	fullRetry = time.Second
)

// fetcher decides when to ask for each want, and whom.
type fetcher struct {
	lanes []lane // by backer
}

// asking is the state of the search for one block.
type asking struct {
	peer  int // whom to ask next
	tries int
	askAt time.Time
	lanes Set   // where it is scheduled; nowhere while the block is here
	index []int // by lane
}

// Fetch asks one peer for blocks.
type Fetch struct {
	Peer int
	Refs []Ref
}

func newFetcher(size int) fetcher {
	f := fetcher{lanes: make([]lane, size)}
	for backer := range f.lanes {
		f.lanes[backer].backer = backer
	}
	return f
}

// hasten schedules w for a new backer, whose block came from sender. Whatever liars have made of
// the search so far, that peer is asked within one retry.
func (o *Orderer) hasten(now time.Time, w *want, sender int) {
	at := w.askAt
	if w.lanes == 0 || at.After(now.Add(o.fetchRetry())) || o.holdsUp(now, w) {
		at = now.Add(fetchDelay + o.backlog)
	}
	w.peer, w.tries = sender, 0
	o.schedule(w, at)
}

// postpone stops asking, for a while, for a block that there was no room for. Otherwise liars could
// have this signer spend its credit at honest peers on the same large twins, again and again.
func (o *Orderer) postpone(now time.Time, ref Ref) {
	if w := o.want(ref); w != nil && w.tries > 0 {
		o.schedule(w, now.Add(fullRetry))
	}
}

// Missing returns the fetches that are due, and when to call again. It asks the peer that sent the
// waiting block first and then each other in turn.
func (o *Orderer) Missing(now time.Time) (fetches []Fetch, again time.Time) {
	fetches, again = o.leases(), o.expire(now)
	for backer := range o.lanes {
		for l := &o.lanes[backer]; l.ready(now); {
			w := l.wants[0]
			peers := o.ask(now, w)
			for peer := range peers.All() {
				fetches = addFetch(fetches, peer, w.ref)
			}
			l.spend(now, peers.Len())
		}
	}
	for backer := range o.lanes {
		again = Earliest(again, o.lanes[backer].due())
	}
	return fetches, again
}

// ask returns whom to ask for w now, and schedules the next try.
func (o *Orderer) ask(now time.Time, w *want) Set {
	peers := Everyone(o.group.size()).Without(o.self)
	if w.peer == o.self {
		w.peer = peers.After(w.peer)
	}
	asked := o.whomToAsk(now, w)
	w.peer = peers.After(w.peer)
	w.tries++
	o.schedule(w, now.Add(o.fetchRetry()<<min(w.tries/o.group.size(), 5)))
	return asked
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

func addFetch(fetches []Fetch, peer int, ref Ref) []Fetch {
	for i := range fetches {
		if f := &fetches[i]; f.Peer == peer && len(f.Refs) < MaxFetch {
			f.Refs = append(f.Refs, ref)
			return fetches
		}
	}
	return append(fetches, Fetch{Peer: peer, Refs: []Ref{ref}})
}
