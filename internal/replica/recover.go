package replica

import (
	"slices"
	"time"

	"quorate/internal/catchup"
	"quorate/internal/charter"
	"quorate/internal/order"
	"quorate/internal/store"
)

const (
	probeInterval = 100 * time.Millisecond // while the signer is recovering, behind or stalled
	idleInterval  = 15 * time.Second
	// fetchGap is the most epochs that a signer makes up by fetching blocks. Past it, it replays.
	fetchGap = 64
	// replayAfter is how long fetching may get nowhere before the signer replays a smaller gap.
	replayAfter = 500 * time.Millisecond
)

// recovery compares the signer with its peers.
//
// A disk can't tell that it is old. So at every start the signer makes no block, and serves no
// client, until it holds what enough witnesses hold: with itself, they make a quorum, which shares
// an honest signer with every quorum that it has been part of. A liar that claims more than it can
// deliver merely fails to count.
type recovery struct {
	witness     bool
	recovered   bool
	recoveredAt time.Time
	testified   order.Set // witnesses that answered this run's question
	matched     order.Set // those of them whose blocks the signer now holds

	standings []Standing // by peer: the latest
	unused    order.Set  // whose standing came after they were last fetched from
	probedAt  time.Time
	outrun    bool // a block arrived that was too far ahead to keep
	fetchPeer int
	fetchedAt time.Time
	fetchedTo uint64 // the signer's reach then

	behind  bool      // by more than fetchGap
	gapFrom time.Time // since when enough peers are known to be ahead at all
	transfer
	Counts Counts
}

// Connected notes that a link to peer has come up. Messages may have been lost meanwhile.
func (r *Replica) Connected(peer int) { r.send(peer, r.standing(peer, true, r.cfg.Life)) }

func (r *Replica) standing(peer int, ask bool, life uint64) Standing {
	s := Standing{Ask: ask, Life: life, Wish: r.wish, Pinned: r.server.Pinned(peer)}
	if r.state != nil {
		s.Witness, s.Frontier, s.Yours = r.witness, r.order.Frontier(), r.order.Latest(peer)
	}
	return s
}

// hear takes a peer's standing. It answers at once, even during its own recovery: after a power
// loss every signer is recovering.
func (r *Replica) hear(now time.Time, from int, s Standing) {
	if r.server.Wish(from, s.Wish); r.state != nil {
		r.pin(now)
	}
	if s.Ask {
		r.send(from, r.standing(from, false, s.Life))
	} else if s.Life != r.cfg.Life {
		return
	}
	if !s.Witness {
		r.testified = r.testified.Without(from)
	} else if !s.Ask {
		r.testified = r.testified.With(from)
	}
	// A question may be stale, so it never lowers what an answer has established.
	if old := r.standings[from]; s.Ask && r.testified.Has(from) {
		s.Yours = max(s.Yours, old.Yours)
		if s.Frontier.Top < old.Frontier.Top {
			s.Frontier = old.Frontier
		}
	}
	r.standings[from], r.unused = s, r.unused.With(from)
}

// probe asks the peers for their standing: often if something is amiss, and otherwise just often
// enough that a lost last block is noticed.
func (r *Replica) probe(now time.Time) {
	var at time.Time
	switch {
	case r.state == nil || !r.recovered || r.outrun || r.step != resting:
		at = r.probedAt.Add(probeInterval)
	case !r.wantedSince.IsZero():
		pause := max(probeInterval, 4*r.order.RoundTime())
		at = latest(r.probedAt, r.wantedSince, r.movedAt).Add(pause)
	default:
		// On whole seconds, so that the idle groups of one process share their wake-ups and writes.
		at = latest(r.probedAt, r.movedAt).Add(idleInterval).Truncate(time.Second)
	}
	if !r.reached(now, at) {
		return
	}
	r.probedAt, r.outrun = now, false
	r.renewWish(now)
	for peer := range r.peers.All() {
		r.Connected(peer)
	}
	r.wake(now.Add(probeInterval))
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// ahead returns an epoch that enough peers have reached to include an honest one.
func (r *Replica) ahead() uint64 {
	next := make([]uint64, len(r.standings))
	for peer, s := range r.standings {
		next[peer] = s.Frontier.Next
	}
	return charter.NthHighest(next, r.cfg.Charter.Vouchers())
}

// FarBehind reports whether the peers' new blocks are of no use yet. The caller may drop them unread.
func (r *Replica) FarBehind() bool {
	return r.state == nil || r.behind && r.ahead() > r.order.Next()+2*r.cfg.Charter.Depth
}

// catchUp closes the gap to the peers, by the cheapest means that works.
func (r *Replica) catchUp(now time.Time) {
	if r.err != nil {
		return
	}
	r.runTransfer(now)
	if r.state == nil {
		return
	}
	next, ahead := r.order.Next(), r.ahead()
	r.behind = ahead > next+min(fetchGap, r.cfg.Charter.Depth/2+4)
	if ahead <= next {
		r.gapFrom = time.Time{}
	} else if r.gapFrom.IsZero() {
		r.gapFrom = now
	}
	if ahead > next && r.step == resting && (r.behind || r.reached(now, latest(r.gapFrom, r.movedAt).Add(replayAfter))) {
		r.inquire(now, replaying, catchup.Query{Epoch: next, End: ahead})
		r.runTransfer(now)
	}
	if !r.behind {
		r.fetchSince(now)
	}
	if !r.recovered {
		r.recover(now)
	}
}

// fetchSince asks the next peer in turn that holds blocks which this signer lacks.
func (r *Replica) fetchSince(now time.Time) {
	own := r.order.Frontier()
	for peer := range r.unused.All() {
		if s := r.standings[peer]; !own.Lacks(s.Frontier) && s.Yours <= r.order.Latest(r.self) {
			r.unused = r.unused.Without(peer)
		}
	}
	pause := probeInterval
	if own.Reach() > r.fetchedTo { // the last fetch worked
		pause /= 4
	}
	if r.unused == 0 || !r.reached(now, r.fetchedAt.Add(pause)) {
		return
	}
	r.fetchPeer = r.unused.After(r.fetchPeer)
	r.unused, r.fetchedAt, r.fetchedTo = r.unused.Without(r.fetchPeer), now, own.Reach()
	r.send(r.fetchPeer, FetchSince(own.Reach()))
	r.wake(now.Add(probeInterval))
}

// recover ends the recovery once enough witnesses are matched.
func (r *Replica) recover(now time.Time) {
	own := r.order.Frontier()
	for peer := range (r.testified &^ r.matched).All() {
		s := r.standings[peer]
		// After a replay or a snapshot, a witness has got further than the blocks that it holds.
		if max(own.Top+1, own.Next) >= max(s.Frontier.Top+1, s.Frontier.Next) && r.order.Abstain(s.Yours) {
			r.matched = r.matched.With(peer)
		}
	}
	if r.matched.Len() < r.cfg.Charter.Quorum()-1 || r.behind {
		return
	}
	if !r.witness {
		var batch store.Batch
		batch.Set(keyWitness, []byte{1})
		r.storeAccepted()
		r.witness = r.ok(r.disk.Blocks.Sync()) && r.checkpoint(now) &&
			r.ok(r.disk.State.Write(&batch)) && r.ok(r.disk.State.Sync())
	}
	r.recovered, r.recoveredAt = true, now
	r.cfg.Log.Info("recovered", "epoch", own.Next)
}
