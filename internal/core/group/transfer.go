package group

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"quorate/internal/base/invariant"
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
	server.Spare = e.spareProof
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
func (m *Member) FarBehind() bool { return m.mode().farBehind() }

func (t *transfer) copying() bool {
	_, _, copying := t.copier.Progress()
	return copying
}

func (t *transfer) detail() string {
	epoch, received, _ := t.copier.Progress()
	return fmt.Sprintf("received %d MiB of the state at epoch %d", received>>20, epoch)
}

// catchUp closes the gap to the peers, by the cheapest means that works.
func (m *Member) catchUp(now time.Time) {
	t, before := &m.transfer, m.state
	next, wanted := m.mode().wantsCopy(now)
	m.copyState(now, next, wanted)
	// Installing a copy takes so long that a query dated now would be overdue when it left.
	s := m.state
	if s != nil && s == before && !s.lent() && !t.copier.Brisk(now) {
		m.Run(now, s.replay, s.catchUp.fetchHistory)
	}
	if m.err != nil {
		return
	}
	if t.copier.Backlogged() {
		m.Wake(now)
	} else if t.active || t.copier.Busy() {
		m.Wake(now.Add(probeInterval / 2))
	}
	if s != nil && s.catchUp.needsBlocks() && !t.replayer.Striding(now) {
		s.catchUp.fetchSince(now)
	}
}

// copyState works on a copy of a state that includes epoch next. The signer's own stays in use until
// the copy is whole. An intact signer stays so: it keeps its blocks, and its state only moves forward.
func (m *Member) copyState(now time.Time, next uint64, wanted bool) {
	if m.err != nil {
		return
	}
	m.transfer.copier.Ceiling = m.ceiling()
	whole, asks, err := m.transfer.copier.Advance(now, next, wanted)
	m.ask(asks)
	if !m.OK(err) || !whole {
		return
	}
	epoch, received, _ := m.transfer.copier.Progress()
	invariant.Assert(epoch >= next, "a copy only takes the state forward")
	if s := m.state; s != nil {
		if !s.keptBy(m.transfer.copier.Peek()) {
			peer := m.transfer.copier.Refuse(now)
			m.cfg.Log.Error("refused a peer's state, which lacks requests or payments that a quorum has agreed on; was it restored from a backup?",
				"peer", m.parser.Committee.Card(peer).Name, "epoch", epoch)
			return
		}
		if m.recovery.elsewhere(s.order).Len() >= m.cfg.Charter.WeakQuorum() {
			m.OK(ErrDiverged) // it would keep its blocks, and bring those into the other history
			return
		}
		m.put(factMark, binary.AppendUvarint(nil, s.machine.Mark()))
	}
	m.dropState()
	m.backing.rebase()
	if m.err == nil && m.OK(m.transfer.copier.Install(now)) {
		m.cfg.Log.Info("copied a peer's state", "epoch", epoch, "bytes", received)
		m.counts.Snapshots++
		m.transfer.replayer.Copied()
		m.transfer.chase.Copied(now.Sub(m.transfer.copier.BeganAt()))
		m.resume(now)
		m.Wake(now)
	}
}

// ceiling keeps an empty disk from following a lone peer into a history that the rest have abandoned, since it has
// nothing to compare that with. The wait for more peers costs nothing: it can't get level without them.
func (m *Member) ceiling() uint64 {
	if m.state != nil || m.repairer.floor > m.parser.Era.Base || m.repairer.suspended() || TookPart(m.disk) {
		return math.MaxUint64
	}
	return m.recovery.vouched(func(s *PeerStatus) uint64 { return max(s.Frontier.Next, s.Offers) })
}

func (t *transfer) historyBytes() int64 {
	if t.server.Pinning() {
		return t.cfg.Limits.HistoryBytes + pinnedHistory
	}
	return t.cfg.Limits.HistoryBytes
}

func (t *transfer) serve(task *catchup.Task, err error) {
	if t.OK(err); task != nil { // even after an error: the member may outlive it, and the peer waits for the task
		t.out.Serve = append(t.out.Serve, task)
	}
}

// Served takes the result of [catchup.Task.Run].
func (m *Member) Served(now time.Time, t *catchup.Task, reply catchup.Reply, err error) {
	if m.OK(err) {
		m.sendBulk(t.Peer, reply)
	}
	m.transfer.serve(m.transfer.server.Done(now, t))
}

func (s *State) keptBy(later store.KV) bool {
	kept, err := s.machine.KeptBy(later)
	if store.IsBadValue(err) { // the installation leaves it to be mended
		return true
	}
	return s.OK(err) && kept
}
