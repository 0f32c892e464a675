package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/treasury"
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

// transfer fetches history or a state from peers, and serves them the same. One peer's word is enough to begin,
// since that costs only a question, and nothing is believed without its certificate.
type transfer struct {
	*env
	server    *catchup.Server
	replayer  *catchup.Replayer
	copier    *catchup.Copier
	certifier certifier
	chase     catchup.Chase
	active    bool            // it is looking for either
	gapFrom   time.Time       // since when some peer has offered epochs that the signer lacks
	fetched   catchup.History // to plan once the query for the next chunk has gone out
}

func newTransfer(e *env, cfg catchup.Config, certified func() catchup.Certified) transfer {
	server, incarnation := catchup.NewServer(cfg, e.disk, certified), e.cfg.Incarnation
	server.Spare = e.parser.spareProof
	cfg.Speeds = make([]catchup.Speed, len(cfg.Group.Keys))
	return transfer{
		env: e, server: server, replayer: catchup.NewReplayer(cfg, incarnation), copier: catchup.NewCopier(cfg, e.disk.State, incarnation+1<<62),
		certifier: certifier{id: incarnation + 3<<61, replies: make([][]byte, len(cfg.Group.Keys))},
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

// FarBehind reports whether the peers' new blocks are of no use yet. The caller may drop them unread.
func (r *Replica) FarBehind() bool { return r.mode().farBehind() }

func (t *transfer) copying() bool {
	_, _, copying := t.copier.Progress()
	return copying
}

func (t *transfer) detail() string {
	epoch, received, _ := t.copier.Progress()
	return fmt.Sprintf("received %d MiB of the state at epoch %d", received>>20, epoch)
}

// catchUp closes the gap to the peers, by the cheapest means that works.
func (r *Replica) catchUp(now time.Time) {
	t, before := &r.transfer, r.running
	next, wanted := r.mode().wantsCopy(now)
	r.copyState(now, next, wanted)
	// Installing a copy takes so long that a query dated now would be overdue when it left.
	s := r.running
	if s != nil && s == before && !t.copier.Brisk(now) {
		r.run(now, s.replay, s.catchUp.fetchHistory)
	}
	if r.err != nil {
		return
	}
	if t.copier.Backlogged() {
		r.wake(now)
	} else if t.active || t.copier.Busy() {
		r.wake(now.Add(probeInterval / 2))
	}
	if s != nil && s.catchUp.needsBlocks() && !t.replayer.Striding(now) {
		s.catchUp.fetchSince(now)
	}
}

// copyState works on a copy of a state that includes epoch next. The signer's own stays in use until
// the copy is whole. An intact signer stays so: it keeps its blocks, and its state only moves forward.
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
	if s := r.running; s != nil {
		if !s.keptBy(r.transfer.copier.Peek()) {
			peer := r.transfer.copier.Refuse(now)
			r.cfg.Log.Error("refused a peer's state, which lacks requests or payments that a quorum has agreed on; was it restored from a backup?",
				"peer", r.cfg.Charter.Members[peer].Name, "epoch", epoch)
			return
		}
		if r.recovery.elsewhere(s.order).Len() >= r.cfg.Charter.WeakQuorum() {
			r.ok(ErrDiverged) // it would keep its blocks, and bring those into the other history
			return
		}
		s.calls.fail(errRecovering)
		r.set(keyMark, binary.AppendUvarint(nil, s.answerer.marks[r.self]))
	}
	r.out.EndStream = true // the new state has to hear of the whole mempool
	r.dropState()
	if r.err == nil && r.ok(r.transfer.copier.Install(now)) {
		r.cfg.Log.Info("copied a peer's state", "epoch", epoch, "bytes", received)
		r.counts.Snapshots++
		r.transfer.replayer.Copied()
		r.transfer.chase.Copied(now.Sub(r.transfer.copier.BeganAt()))
		r.resume(now)
		r.wake(now)
	}
}

// keptBy reports whether a later state has as much on record as a quorum has derived with this signer. A certificate
// doesn't show that: it may be from a history that the whole group began on backups, and then abandoned.
func (x *executor) keptBy(later store.KV) bool {
	extent, err := treasury.ReadExtent(later)
	if store.IsBadValue(err) { // the installation leaves it to be mended
		return true
	}
	own := cmp.Or(x.outcomes.At(x.agreed()), x.outcomes.Links()[0]).Data
	return x.ok(err) && extent.Covers(own.Totals.Extent(own.requests))
}

func (t *transfer) historyBytes() int64 {
	if t.server.Pinning() {
		return t.cfg.Limits.HistoryBytes + pinnedHistory
	}
	return t.cfg.Limits.HistoryBytes
}

func (t *transfer) serve(task *catchup.Task, err error) {
	if t.ok(err); task != nil { // even after an error: the replica may outlive it, and the peer waits for the task
		t.out.Serve = append(t.out.Serve, task)
	}
}

// Served takes the result of [catchup.Task.Run].
func (r *Replica) Served(now time.Time, t *catchup.Task, reply catchup.Reply, err error) {
	if r.ok(err) {
		r.sendBulk(t.Peer, reply)
	}
	r.transfer.serve(r.transfer.server.Done(now, t))
}
