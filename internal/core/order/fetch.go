package order

import (
	"slices"
	"time"
)

const (
	// MaxFetch is the most blocks that one fetch names.
	MaxFetch = 64

	fetchDelay    = 2 * time.Millisecond // a missing parent is usually already on its way
	minFetchRetry = 20 * time.Millisecond
	// answerLasts is for how long the time of an answer says something of the next.
	answerLasts = 3 * time.Second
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

	answers    []answer      // by peer: its last
	answerTime time.Duration // see [fetcher.noteAnswer]
	answeredAt time.Time
}

// answer is how long a peer took to send a block that it was the first to be asked for.
type answer struct {
	took time.Duration
	at   time.Time
}

// asking is the state of the search for one block.
type asking struct {
	peer    int // whom to ask next
	tries   int
	first   int       // who was asked first
	firstAt time.Time // zero until then
	askAt   time.Time
	queues  Set   // where it is scheduled; nowhere while the block is here
	index   []int // by queue
}

// Fetch asks one peer for blocks.
type Fetch struct {
	Peer int
	Refs []Ref
}

func newFetcher(d *dag, p *pacer) *fetcher {
	f := &fetcher{dag: d, pacer: p, wanted: map[place]map[[32]byte]*want{}, queues: make([]fetchQueue, d.group.size()), answers: make([]answer, d.group.size())}
	for backer := range f.queues {
		f.queues[backer].backer = backer
	}
	return f
}

// hasten schedules w for a new backer, whose block came from sender. Whatever liars have made of
// the search so far, that peer is asked within one retry.
func (f *fetcher) hasten(now time.Time, w *want, sender int) {
	at := w.askAt
	if w.queues == 0 || at.After(now.Add(f.fetchRetry(now))) || f.holdsUp(now, w) {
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
	if w.firstAt.IsZero() {
		w.first, w.firstAt = w.peer, now
	}
	asked := f.whomToAsk(now, w)
	w.peer = peers.After(w.peer)
	w.tries++
	f.schedule(w, now.Add(f.fetchRetry(now)<<min(w.tries/f.group.size(), 5)))
	return asked
}

// fetchRetry is how long an answer may take. A signer that is catching up has made no round to tell that by. Over a
// long link it would ask for each block many times, and the copies would fill the link.
func (f *fetcher) fetchRetry(now time.Time) time.Duration {
	retry := max(3*f.pacer.RoundTime(), minFetchRetry)
	if now.Sub(f.answeredAt) < answerLasts {
		return max(retry, min(2*f.answerTime, fullRetry))
	}
	return retry
}

// noteAnswer times a block that may be the answer to a fetch. What counts is the longest recent time that no liars could
// have set by themselves.
func (f *fetcher) noteAnswer(now time.Time, sender int, ref Ref) {
	if sender == ref.Author { // it may have been on its way
		return
	}
	w := f.want(ref)
	if w == nil || w.firstAt.IsZero() || w.first != sender {
		return
	}
	f.answers[sender] = answer{now.Sub(w.firstAt), now}
	times := make([]time.Duration, len(f.answers))
	for peer, a := range f.answers {
		if now.Sub(a.at) < answerLasts {
			times[peer] = a.took
		}
	}
	slices.Sort(times)
	f.answerTime, f.answeredAt = times[f.group.Quorum-1], now
}

// holdsUp reports whether the rounds stand still, and w is for a block of one that is over.
func (f *fetcher) holdsUp(now time.Time, w *want) bool {
	return w.ref.Round <= f.top && now.Sub(f.peek(f.top).quorumAt) >= f.fetchRetry(now)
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
