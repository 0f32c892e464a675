package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/access"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

var (
	firstDay = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	errDisk  = errors.New("simulated disk failure")
)

const (
	serveTime = 5 * time.Millisecond // the longest that reading a chunk for a peer takes
	pinTime   = 2 * time.Minute      // how long a state is kept for a peer that has stopped asking
)

// powerCut is the panic that ends a process in the middle of a disk operation.
type powerCut struct{}

// node is a signer's machine.
type node struct {
	w             *world
	index, member int
	disk, backup  *memstore.Disk
	vault         *vault         // nil without a backup
	vouchedIn     *process       // the last run that took its operator's word
	vouchedOnCopy bool           // it had yet to get level then
	process       *process       // nil while it is down
	cutter        *cutter        // runs in place of a process until the cut
	draft         *memstore.Disk // of an old release's disk
	tenant
	era       era   // of its last start
	liar      *liar // nil if it is honest
	skew      time.Duration
	feedLag   time.Duration // what the ledger's feed takes to reach it, on top of the usual
	feedStuck bool          // its streams show no entry
	full      bool          // its disk has no room for new requests
	syncing   syncing
	keptDown  bool
	starts    int
	proven    bool // see [group.Backup.Proven]

	unsound    bool          // its disk is old or empty, and it has not recovered since
	misreads   bool          // it will misread the next batch, as another version of the program might
	diverged   bool          // it has, and still has that disk
	replacedAt time.Duration // when its disk was last replaced; 0 if never
	hasState   bool          // this disk has held a whole state
	badPages   bool          // some went bad in this storm
	badStatus  bool          // and so did a certificate or a hint
	servedAt   time.Duration // when it last read its disk for a peer

	liftHalt string // its operator's word at each start
}

// process is one run of a signer. Events for a process that has ended are dropped.
type process struct {
	closuresSent      int
	walletsSent       int    // of its ranges
	expects, prepared string // the next wallet, as its ledger was told and has answered

	*node
	replica      *replica.Replica
	life         uint64
	pauses       int
	pausedAt     time.Duration
	backlog      []func(time.Time) // what came during a pause
	advancing    bool              // a call of Advance is on the agenda
	wake         time.Duration
	stream       *stream // of the ledger's feed; nil once it may open another
	refilling    bool    // it has a second one
	rangesSent   int     // to the ledger
	events       replica.EventStream
	cursor       uint64 // of its stream of events
	position     uint64 // and of confirmations
	recalling    bool   // the first waits for old records
	phase        string
	awaiting     map[*[]string]bool // the ids of each open call of Await
	twins        map[place]int      // see watchedBlocks
	serving      order.Set          // the peers for which it is reading its disk
	queued       [maxNodes][2]int   // by sender and lane: bytes on their way to it
	stated       uint64             // the last epoch whose statement was checked against the disk
	signingUntil time.Duration      // when it will have done the signing jobs that it has
	spoilt       bool               // its plan has met a bad page that is mended by now, and will report that at its next epoch
}

func (w *world) addNode(member int, disk *memstore.Disk) *node {
	n := &node{w: w, index: len(w.nodes), member: member, disk: disk, tenant: w.firstTenant(member)}
	w.nodes = append(w.nodes, n)
	n.start()
	return n
}

func (n *node) String() string {
	if n.liar != nil {
		return fmt.Sprintf("liar %d (node %d)", n.member, n.index)
	}
	return fmt.Sprintf("signer %d", n.member)
}

func (n *node) clock() time.Time { return firstDay.Add(n.w.now + n.skew) }

func (n *node) start() {
	w := n.w
	if n.process != nil || n.cutter != nil || n.keptDown || n.retired {
		return
	}
	if w.logf("%v starts", n); n.startCut() {
		return
	}
	n.join()
	n.readEra()
	p := &process{node: n, life: uint64(w.rng.Uint32()), twins: map[place]int{}, awaiting: map[*[]string]bool{}}
	p.events = replica.EventStream{Filter: treasury.Filter{Statuses: 0xff, Deposits: true, Transactions: true, Uncredited: true}, Scope: access.Everything}
	n.process, n.starts = p, n.starts+1
	disk := n.disk.Disk
	disk.History, disk.Blocks = watchedHistory{disk.History, n}, watchedBlocks{disk.Blocks, p}
	if w.writesBehind() {
		disk.State = &behindState{KV: disk.State, p: p}
	}
	p.handle(func(now time.Time) {
		var err error
		p.replica, err = replica.Open(now, p.config(), disk)
		if err != nil {
			p.stopped(err)
			return
		}
		p.replica.SetFull(n.full)
		if w.speedsUp() {
			p.replica.SetLoad(replica.Load{Strain: -math.Log(float64(1+p.life%replica.MaxSpeedup)) / math.Log(replica.MaxSpeedup)})
		}
		p.replica.SetIdleDelay(w.idleDelay)
	})
	for _, peer := range w.nodes {
		w.connect(n, peer)
	}
}

func (p *process) config() replica.Config {
	w, n := p.w, p.node
	limits := w.limits
	limits.LendFrom = cmp.Or(limits.LendFrom, p.lendFrom())
	backup := n.backupConfig()
	backup.Proven = n.proven
	return replica.Config{
		Committee: n.known, Identity: n.keys.Identity, Incarnation: p.life, Uptime: p.uptime, HasKey: w.isLoaded,
		Workers: 1, Limits: limits, Backup: backup, LiftHalt: n.liftHalt, Log: slog.New(slog.DiscardHandler),
	}
}

// kill ends the process. Its unsynced writes survive, until the power goes too.
func (n *node) kill() {
	p := n.process
	if n.process, n.cutter, n.disk.Hook = nil, nil, nil; n.draft != nil {
		n.draft.Hook = nil
	}
	if p == nil || p.replica == nil || n.liar != nil {
		return
	}
	n.w.logf("%v is down", n)
	p.tally()
}

func (n *node) losePower() {
	n.kill()
	if n.disk.Crash(n.w.rng); n.draft != nil {
		n.draft.Crash(n.w.rng)
	}
}

// replaceDisk stops the node, and gives it an old or an empty disk.
func (n *node) replaceDisk(disk *memstore.Disk) {
	n.kill()
	n.disk, n.unsound, n.diverged, n.misreads, n.replacedAt = disk, true, false, false, n.w.now
	n.hasState, n.draft = false, nil
}

func (n *node) restartSoon() { n.w.after(n.w.between(n.w.net.hop, time.Second), n.start) }

// tally adds the process's own counts to the run's.
func (p *process) tally() {
	r, reached := p.replica.Report(p.clock()), p.w.Reached
	reached["order: lost block proposed again"] += int(r.Reproposed)
	reached["order: twins seen"] += r.Twins.Len()
	reached["catch-up: epoch replayed"] += int(r.Replayed)
	reached["catch-up: snapshot taken"] += int(r.Snapshots)
	reached["cosign: effort widened"] += int(r.Widened)
	reached["cosign: bad signature found"] += int(r.Forged)
	if r.Phase == "snapshot" && strings.HasPrefix(r.Detail, "received") {
		reached["catch-up: snapshot interrupted"]++
	}
}

func (p *process) alive() bool { return p.process == p }

func (p *process) after(d time.Duration, event func(time.Time)) {
	p.w.after(d, func() { p.handle(event) })
}

// handle gives the replica an event. Advance follows a little later, so events come in batches.
func (p *process) handle(event func(time.Time)) {
	if p.run(event) && !p.advancing {
		p.advancing = true
		p.w.after(p.w.upTo(p.w.net.hop/8), func() { p.run(p.advance) })
	}
}

// run reports whether the event ran, and the process survived it.
func (p *process) run(event func(time.Time)) (ran bool) {
	if !p.alive() {
		return false
	}
	if p.pauses > 0 {
		p.backlog = append(p.backlog, event)
		return false
	}
	defer p.survive()
	event(p.clock())
	return p.alive()
}

// survive is deferred, and ends a power cut with a restart.
func (n *node) survive() {
	if cause := recover(); cause == (powerCut{}) {
		n.losePower()
		n.restartSoon()
	} else if cause != nil {
		panic(cause)
	}
}

func (p *process) pause() {
	if p.pauses++; p.pauses == 1 {
		p.pausedAt = p.w.now
	}
}

func (p *process) resume() {
	if p.pauses--; p.pauses == 0 {
		if p.w.now-p.pausedAt >= replica.AwayAfter {
			p.handle(func(time.Time) { p.replica.Thawed() })
		}
		backlog := p.backlog
		p.backlog = nil
		for _, event := range backlog {
			p.handle(event)
		}
	}
}

func (p *process) advance(now time.Time) {
	p.advancing = false
	if p.known.Era() > p.replica.Era() && p.replica.Leaving() { // by its file of eras
		p.leave()
		return
	}
	early := replica.Effects{Effects: group.Effects{Send: p.replica.Release(now)}}
	soundings := p.takeSoundings(&early.Send)
	if p.liar == nil && len(early.Send) > 0 {
		p.checkTurn(early)
		p.checkDurable(early)
	}
	p.sendAll(early.Send)
	p.sound(soundings)
	out, err := p.replica.Advance(now)
	if err != nil {
		p.stopped(err)
		return
	}
	soundings = p.takeSoundings(&out.Send)
	if p.liar == nil {
		p.checkTurn(out)
		p.checkDurable(out)
		p.checkState()
	}
	if t := p.replica.Treasury(); t != nil && !p.diverged && p.liar == nil {
		p.w.notePlanned(t)
		p.w.notePause(t)
		if p.replica.Status().Overview.Stalled > 0 {
			p.w.count("wallets: stalled")
		}
		p.w.noteForbidden(t)
		p.noteHeldByReview(t)
		p.noteReleases(t)
	}
	p.sendAll(out.Send)
	p.sound(soundings)
	if p.replica.Leaving() {
		p.leave()
		return
	}
	p.work(out)
	synced := p.sync(out.Sync)
	if p.liar == nil {
		p.announce(now)
	}
	p.notePhase(now)
	if out.EndStream && p.stream != nil && !p.stream.ended {
		p.w.ledger.end(p.stream, nil)
	}
	p.w.ledger.follow(p)
	p.w.ledger.refill(p)
	p.lend(now)
	if synced {
		p.advance(now)
		return
	}

	if at := p.w.now + out.Wake.Sub(now); !out.Wake.IsZero() && (p.wake <= p.w.now || at < p.wake) {
		p.wake = at
		p.w.after(at-p.w.now, func() {
			if p.wake == at {
				p.handle(func(time.Time) {})
			}
		})
	}
}

// stopped does what the real signer and its supervisor do after a fatal error.
func (p *process) stopped(err error) {
	w := p.w
	w.logf("%v stops: %v", p.node, err)
	if p.replica != nil {
		_ = p.replica.Close() // it repeats err
	}
	switch {
	case errors.Is(err, errDisk):
		w.count("disk: signer stopped on an error")
		p.losePower()
	case (errors.Is(err, group.ErrDiverged) || errors.Is(err, group.ErrUnreproduced)) && (p.diverged || p.liar != nil):
		w.count("vote: diverged signer rebuilt")
		p.wipe()
	default:
		w.fail("%v stopped for no good reason: %v", p.node, err)
	}
	p.restartSoon()
}

func (p *process) notePhase(now time.Time) {
	if !p.unsound && p.w.trace == nil && p.phase == "ready" && p.replica.Unavailable(now) == nil {
		return
	}
	r := p.replica.Report(now)
	if r.Phase != p.phase {
		p.phase = r.Phase
		p.w.logf("%v is %s at epoch %d, round %d: %s", p.node, r.Phase, r.Epoch, r.Round, r.Detail)
	}
	if r.Phase == "halted" && !p.w.check.restored && !p.diverged && p.liar == nil {
		p.w.fail("progress: %v halted: %s", p.node, r.Detail)
	}
	p.unsound = p.unsound && !r.Ready
}

func (p *process) sendAll(messages []group.Outgoing) {
	for _, m := range messages {
		if p.liar != nil {
			p.liar.send(m)
			continue
		}
		if b, ok := p.w.post(p.node, m).(*order.Block); ok && b.Content.(*replica.Content).Incarnation == p.life {
			p.w.madeBlock(p.node, b)
		}
	}
}

// work carries out the jobs, each after a delay.
func (p *process) work(out replica.Effects) {
	w, r := p.w, p.replica
	for _, job := range out.Sign {
		signatures := make([]cosign.Signatures, len(job.Items))
		for i, item := range job.Items {
			signatures[i] = p.signItem(item)
		}
		p.signingUntil = max(p.signingUntil, w.now) + time.Duration(len(job.Items))*w.signTime
		p.after(p.signingUntil-w.now+w.upTo(2*time.Millisecond), func(now time.Time) { r.Signed(now, job, signatures) })
	}
	for _, job := range out.Submit {
		w.ledger.submit(p, job)
	}
	for _, job := range out.Check {
		bad := make([]order.Set, len(job.Items))
		for i, item := range job.Items {
			_, bad[i] = verify(item)
		}
		p.after(w.upTo(2*time.Millisecond), func(now time.Time) { r.Checked(now, job, bad) })
	}
	for _, job := range out.Backup {
		p.backUp(job)
	}
	if out.AskIncoming.Below > 0 {
		w.ledger.incoming(p, out.AskIncoming)
	}
	if out.AskHead != 0 {
		w.ledger.head(p, out.AskHead)
	}
	for _, task := range out.Serve {
		p.after(w.upTo(serveTime), func(now time.Time) {
			reply, err := task.Run()
			p.serving, p.servedAt = p.serving.Without(task.Peer), w.now
			r.Served(now, task, reply, err)
		})
	}
}

// announce plays a client that follows this signer's streams of confirmations and of events.
func (p *process) announce(now time.Time) {
	w, r := p.w, p.replica
	if r.Unavailable(now) != nil {
		return
	}
	for more := true; more; {
		records, next, further, err := r.Confirmations(p.position, access.Everything)
		if err != nil {
			next = r.Treasury().Position()
		}
		p.position, more = next, further
		for _, record := range records {
			if record.Proof.Source == nil {
				w.fail("%v streams the confirmation of %s without a proof", p.node, record.ID)
			}
			w.confirmedEarly(p.node, record)
		}
	}
	for more := !p.recalling; more; {
		events, next, further, err := r.Events(now, &p.events, p.cursor)
		if p.recalling = err != nil; p.recalling {
			r.Reread(now, err, func(time.Time) { p.recalling = false }, func(error) { p.recalling = false })
		}
		if p.recalling {
			p.handle(func(time.Time) {})
		}
		w.notePage(p.node, p.cursor, next, events)
		p.cursor, more = next, further
		for _, e := range events {
			if e.Deposit == nil && e.Transaction == nil && e.Uncredited == nil {
				w.told(p.node, e.Record, request.Unknown)
			}
		}
	}
}

// perceive returns m as this node understands it.
func (n *node) perceive(m replica.Message) replica.Message {
	if n.liar != nil {
		n.liar.overhear(m)
	}
	b, ok := m.(*order.Block)
	if !ok || !n.misreads || len(payload(b).Batches) == 0 {
		return m
	}
	n.misreads, n.diverged = false, true
	block, c, p, batch := *b, *b.Content.(*replica.Content), *payload(b), *payload(b).Batches[0]
	batch.Items = slices.Clone(batch.Items)
	batch.Items[0].Amount++
	p.Batches = append([]*request.Batch{&batch}, p.Batches[1:]...)
	c.Payload, block.Content = &p, &c
	return &block
}

func payload(b *order.Block) *treasury.Payload { return b.Content.(*replica.Content).Payload }
