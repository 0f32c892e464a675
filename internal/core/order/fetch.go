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

// fetcher knows what is wanted, and decides when to ask for it, and whom.
//
// Invariants:
//   - A want is open while a block waits for it, and only an open one is scheduled.
//   - A scheduled want is in the queue of each of its backers. One whose block is here, waiting, is in none.
type fetcher struct {
	*dag
	pacer *pacer

	wanted map[place]map[[32]byte]*want // by hash
	serial uint64                       // of the latest want
	queues []fetchQueue                 // by backer
}

// asking is the state of the search for one block.
type asking struct {
	peer   int // whom to ask next
	tries  int
	askAt  time.Time
	queues Set   // where it is scheduled; nowhere while the block is here
	index  []int // by queue
}

// Fetch asks one peer for blocks.
type Fetch struct {
	Peer int
	Refs []Ref
}

func newFetcher(d *dag, p *pacer) *fetcher {
	f := &fetcher{dag: d, pacer: p, wanted: map[place]map[[32]byte]*want{}, queues: make([]fetchQueue, d.group.size())}
	for backer := range f.queues {
		f.queues[backer].backer = backer
	}
	return f
}

// hasten schedules w for a new backer, whose block came from sender. Whatever liars have made of
// the search so far, that peer is asked within one retry.
func (f *fetcher) hasten(now time.Time, w *want, sender int) {
	at := w.askAt
	if w.queues == 0 || at.After(now.Add(f.fetchRetry())) || f.holdsUp(now, w) {
		at = now.Add(fetchDelay + f.pacer.backlog)
	}
	w.peer, w.tries = sender, 0
	f.schedule(w, at)
}

// postpone stops asking, for a while, for a block that there was no room for. Otherwise liars could
// have this signer spend its credit at honest peers on the same large twins, again and again.
func (f *fetcher) postpone(now time.Time, ref Ref) {
	if w := f.want(ref); w != nil && w.tries > 0 {
		f.schedule(w, now.Add(fullRetry))
	}
}

// asks returns the fetches that are due, and when to call again.
func (f *fetcher) asks(now time.Time) (fetches []Fetch, again time.Time) {
	for backer := range f.queues {
		for q := &f.queues[backer]; q.ready(now); {
			w := q.wants[0]
			peers := f.ask(now, w)
			for peer := range peers.All() {
				fetches = addFetch(fetches, peer, w.ref)
			}
			q.spend(now, peers.Len())
		}
	}
	for backer := range f.queues {
		again = Earliest(again, f.queues[backer].due())
	}
	return fetches, again
}

// ask returns whom to ask for w now, and schedules the next try.
func (f *fetcher) ask(now time.Time, w *want) Set {
	peers := Everyone(f.group.size()).Without(f.self)
	if w.peer == f.self {
		w.peer = peers.After(w.peer)
	}
	asked := f.whomToAsk(now, w)
	w.peer = peers.After(w.peer)
	w.tries++
	f.schedule(w, now.Add(f.fetchRetry()<<min(w.tries/f.group.size(), 5)))
	return asked
}

func (f *fetcher) fetchRetry() time.Duration { return max(3*f.pacer.RoundTime(), minFetchRetry) }

// holdsUp reports whether the rounds stand still, and w is for a block of one that is over.
func (f *fetcher) holdsUp(now time.Time, w *want) bool {
	return w.ref.Round <= f.top && now.Sub(f.peek(f.top).quorumAt) >= f.fetchRetry()
}

// whomToAsk returns the peer whose turn it is. If an old block is holding up the rounds, it adds enough
// backers to include one that answers. Otherwise a liar could show one honest signer a long chain, and
// make the others sit out a turn of all peers for each link.
func (f *fetcher) whomToAsk(now time.Time, w *want) Set {
	asked := Set(0).With(w.peer)
	if !f.holdsUp(now, w) {
		return asked
	}
	backers := w.backers.Without(f.self)
	for range min(backers.Len(), f.group.absentees()+1) {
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
