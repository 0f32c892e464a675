package replica

import (
	"encoding/binary"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
)

const (
	// fetchGap is the most epochs that a signer makes up by fetching blocks. Past it, it replays.
	fetchGap = 64
	// keptGap is how many epochs' blocks a peer keeps in any case.
	keptGap = 16
	// replayAfter is how long fetching may get nowhere before the signer replays a smaller gap.
	replayAfter = 500 * time.Millisecond
	// pinnedHistory is how much more history is kept while a peer copies the state.
	pinnedHistory = 2 << 30
)

// transfer fetches history or a state from peers. One peer's word is enough to begin, since that costs
// only a question, and nothing is believed without its certificate.
type transfer struct {
	replayer  *catchup.Replayer
	copier    *catchup.Copier
	certifier certifier
	chase     catchup.Chase
	active    bool            // it is looking for either
	gapFrom   time.Time       // since when some peer has offered epochs that the signer lacks
	fetched   catchup.History // to plan once the query for the next chunk has gone out
}

func newTransfer(cfg catchup.Config, disk store.KV, life uint64) transfer {
	cfg.Speeds = make([]catchup.Speed, len(cfg.Group.Keys))
	return transfer{
		replayer: catchup.NewReplayer(cfg, life), copier: catchup.NewCopier(cfg, disk, life+1<<62),
		certifier: certifier{id: life + 3<<61, replies: make([][]byte, len(cfg.Group.Keys))},
	}
}

func (t *transfer) offer(peer int, next uint64) {
	t.replayer.Offer(peer, next)
	t.copier.Offer(peer, next)
}

func (t *transfer) receive(now time.Time, peer int, reply catchup.Reply) {
	t.replayer.Receive(now, peer, reply)
	t.copier.Receive(now, peer, reply)
	t.certifier.receive(peer, reply)
}

// nearGap is fetchGap, or less in a group that keeps few rounds.
func (r *Replica) nearGap() uint64 { return min(fetchGap, r.cfg.Charter.Depth/2+4) }

// gainedAt returns when the order last moved, unless that may be a liar's doing: honest peers drop the
// blocks that an old disk has forgotten, and a liar could then hand those out one round at a time.
func (r *Replica) gainedAt() time.Time {
	if r.recovery.stage == levelling && r.recovery.ahead() > r.order.Next()+keptGap {
		return time.Time{}
	}
	return r.meter.movedAt
}

// worthCopying returns the first epoch whose state is worth failing the open calls for. A signer that
// keeps up still trails its peers a little, and a liar could offer it every checkpoint.
func (r *Replica) worthCopying(now time.Time) uint64 {
	if now.Sub(r.gainedAt()) < replayAfter {
		return r.order.Next() + r.nearGap()
	}
	return r.order.Next()
}

// behind reports whether enough peers to include an honest one are more than fetchGap ahead.
func (r *Replica) behind() bool {
	return r.recovery.ahead() > r.order.Next()+r.nearGap()
}

// replayLags reports whether a copy of the state should race the replay. The gap is an honest peer's
// word, so no liar can bring this on a signer that keeps up.
func (r *Replica) replayLags(now time.Time) bool {
	t := &r.transfer
	if r.behind() {
		return t.chase.Slow(now, r.recovery.ahead()-r.order.Next())
	}
	if r.recovery.stage == sound {
		t.chase = catchup.Chase{}
	}
	return false
}

// FarBehind reports whether the peers' new blocks are of no use yet. The caller may drop them unread.
func (r *Replica) FarBehind() bool {
	return r.state == nil || r.recovery.ahead() > r.order.Next()+2*r.cfg.Charter.Depth+fetchGap && !r.needsBlocks()
}

// needsBlocks reports whether blocks are the way forward. However long the gap, they are if only liars
// may be offering its next epoch: that may get no certificate until this signer attests it.
func (r *Replica) needsBlocks() bool {
	return !r.behind() || r.recovery.offered() <= r.order.Next()
}

// catchUp closes the gap to the peers, by the cheapest means that works.
func (r *Replica) catchUp(now time.Time) {
	t, before := &r.transfer, r.state
	if r.state == nil {
		t.active = true
		// Mending costs less than a copy, so it goes first.
		r.copyState(now, r.repairer.floor, now.Sub(r.repairer.suspendedAt) >= replayAfter)
	} else {
		if r.server.Pinning() { // a copy is of no use without the history that follows it
			clear(r.storage.absences.missed)
		}
		t.certifier.store(r.executor, r.answerer.marks[r.self])
		stored := r.storage.stored.Epoch
		r.server.Stored(now, stored, r.outcomes.Unanimous()+r.nearGap() < stored)
		r.copyState(now, r.worthCopying(now), r.replayLags(now) || t.replayer.Starved(now))
	}
	// Installing a copy takes so long that a query dated now would be overdue when it left.
	if r.state != nil && r.state == before && !t.copier.Brisk(now) {
		r.run(now, r.replay, r.fetchHistory)
	}
	if r.err != nil {
		return
	}
	if t.copier.Backlogged() {
		r.wake(now)
	} else if t.active || t.copier.Busy() {
		r.wake(now.Add(probeInterval / 2))
	}
	if r.state != nil && r.needsBlocks() && !t.replayer.Striding(now) {
		r.fetchSince(now)
	}
}

func (r *Replica) ask(asks []catchup.Ask) {
	for _, ask := range asks {
		r.sendBulk(ask.Peer, ask.Query)
	}
}

func (r *Replica) fetchHistory(now time.Time) {
	t, next := &r.transfer, r.order.Next()
	ahead := t.replayer.Ahead(next)
	if !ahead {
		t.gapFrom = time.Time{}
	} else if t.gapFrom.IsZero() {
		t.gapFrom = now
	}
	t.active = ahead && (t.replayer.Ahead(next+r.nearGap()) || t.active && r.storage.adopted ||
		r.reached(now, latest(t.gapFrom, r.gainedAt()).Add(replayAfter)))
	var asks []catchup.Ask
	t.fetched, asks = t.replayer.Advance(now, r.outcomes.Head(), t.active)
	r.ask(asks)
	if t.fetched.Records != nil {
		r.wake(now)
	}
}

// replay plans the history that was fetched, if any.
func (r *Replica) replay(now time.Time) {
	history := r.transfer.fetched
	if history.Records == nil {
		return
	}
	r.transfer.fetched = catchup.History{}
	for _, record := range history.Records {
		if record.Round != r.order.Next() {
			continue // decided here meanwhile
		}
		if r.adopt(now, record); r.err == nil {
			r.storage.addRecord(record)
		}
		if r.err != nil {
			return
		}
		r.storage.adopted = true
		r.counts.Replayed++
	}
	r.hearAll(&history.Certificate)
	r.storeCertificate() // no stored block attests these epochs
	r.execute(now)
}

// storeCertificate adds the latest certificate to the history. The signer's next block syncs it.
func (r *Replica) storeCertificate() {
	if c := r.certified(); len(c.Statements) > 0 && r.err == nil {
		r.storage.adopted = r.ok(c.Store(r.disk.History))
	}
}

// copyState works on a copy of a state that includes epoch next. The signer's own stays in use until
// the copy is whole. A witness stays one: it keeps its blocks, and its state only moves forward.
func (r *Replica) copyState(now time.Time, next uint64, wanted bool) {
	if r.err != nil {
		return
	}
	whole, asks, err := r.transfer.copier.Advance(now, next, wanted)
	r.ask(asks)
	if !r.ok(err) || !whole {
		return
	}
	epoch, received, _ := r.transfer.copier.Progress()
	assert(epoch >= next, "a copy only takes the state forward")
	r.failCalls(errRecovering)
	if r.state != nil {
		r.set(keyMark, binary.AppendUvarint(nil, r.answerer.marks[r.self]))
	}
	r.out.EndStream = true // the new state has to hear of the whole mempool
	r.state, r.recovery.stage, r.transfer.fetched = nil, empty, catchup.History{}
	if r.err == nil && r.ok(r.transfer.copier.Install(now)) {
		r.cfg.Log.Info("copied a peer's state", "epoch", epoch, "bytes", received)
		r.counts.Snapshots++
		r.transfer.replayer.Copied()
		r.transfer.chase.Copied(now.Sub(r.transfer.copier.BeganAt()))
		r.resume(now)
		r.wake(now)
	}
}

// fetchSince asks the next peer in turn that holds blocks which this signer lacks.
func (r *Replica) fetchSince(now time.Time) {
	peer, at, ok := r.recovery.backfill.next(r.order, r.self, r.recovery.standings)
	if ok && r.reached(now, at) {
		r.recovery.backfill.asked(now, peer)
		r.send(peer, FetchSince(r.order.Frontier().Reach()))
		r.wake(now.Add(probeInterval))
	}
}

// certified returns the signer's latest certificate, for a peer that asks for history.
func (r *Replica) certified() (c catchup.Certified) {
	if r.state == nil {
		c, _ = r.repairer.certified()
		return c
	}
	if stored := &r.storage.stored; stored.Epoch > r.outcomes.Vouched() && stored.certified() {
		return catchup.Certified{Epoch: stored.Epoch, Certificate: stored.Certificate}
	}
	c.Epoch = r.outcomes.Vouched()
	c.Certificate, _ = r.outcomes.Certify(c.Epoch)
	return c
}

func (r *Replica) historyBytes() int64 {
	if r.server.Pinning() {
		return r.cfg.Limits.HistoryBytes + pinnedHistory
	}
	return r.cfg.Limits.HistoryBytes
}

func (r *Replica) serve(t *catchup.Task, err error) {
	if r.ok(err); t != nil { // even after an error: the replica may outlive it, and the peer waits for the task
		r.out.Serve = append(r.out.Serve, t)
	}
}

// Served takes the result of [catchup.Task.Run].
func (r *Replica) Served(now time.Time, t *catchup.Task, reply catchup.Reply, err error) {
	if r.ok(err) {
		r.sendBulk(t.Peer, reply)
	}
	r.serve(r.server.Done(now, t))
}
