package group

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
)

const (
	// backupSlow is the wait for its backup after which a member asks who could record a lapse. After backupOverdue
	// it signs one. If it has chosen progress, it goes on after backupGivenUp in any case.
	backupSlow, backupOverdue, backupGivenUp = 600 * time.Millisecond, 1200 * time.Millisecond, 1700 * time.Millisecond

	// factBacked says whether the member waits for its backup. It is absent if the member has had none since its last lapse.
	factBacked store.Fact = "group/backed"
)

// The values of factBacked.
var backedBound, backedLapsed = []byte{1}, []byte{0}

// backedFacts are those that a restored disk needs. The floor and the proofs are about the disk's own state, which is later than the backup's.
var backedFacts = []store.Fact{store.Era, factIntegrity, factGaps, factHalt, factMark, factMoved, factLapses, factBacked}

var (
	errBackupSlow   = errors.New("it doesn't answer in time")
	errBackupBegins = errors.New("nothing has failed, but it has yet to catch up, as after a start or a copy")
)

// Backup says how a member is backed up.
type Backup struct {
	Store objects.Store // nil for none; see [backup.Path]
	// Optional lets the member go on without its backup even if too few peers can record that. It keeps a trial running
	// when its stores fail. It is off by default, since such a backup falls behind unseen, and then shows no rollback. See
	// journal/backup-never-behind.md.
	Optional bool
	// Proven says that this process has just left the era before, in which it was level with intact peers. So its disk
	// has not gone back, whether or not the backup can be read.
	Proven bool
	Facts  []store.Fact // the owner's own
}

// backing decides whether the member waits for its backup.
//
// Invariant: unless a lapse is known, the backup has all that the member's messages rest on. While the member is
// bound, it sends nothing before the backup has that. To get free, it has enough peers record a [Lapse] that any
// quorum which comes back knows of it. It is bound again before its backup claims that lapse's number.
type backing struct {
	*env
	recovery *recovery
	stream   *backup.Stream // nil without a backup
	lapses   lapses
	records  []record // by member

	bound     bool
	pleading  bool   // it has signed a lapse, and waits for that to be recorded
	owesLapse bool   // its backup was switched off: it signs one once it is level, and waits for nobody
	claim     uint64 // the number of the last lapse that the backup has made up for

	first     uint64    // the ask with which the loaded state reaches the backup
	awaited   uint64    // an ask of the stream
	awaitedAt time.Time // since when the member has waited for that; zero if it waits for none
	slow      bool

	endorsed []byte // see factEndorsed
	spared   inspection
	rollback rollbackCheck
	tracing  tracing
}

// record is a stored lapse, and the ask with which it reaches the backup.
type record struct{ number, ask uint64 }

// newBacking must come before any other part takes the disk, since it taps the logs.
func newBacking(e *env, rc *recovery) *backing {
	b := &backing{env: e, recovery: rc, lapses: newLapses(e), records: make([]record, e.cfg.Charter.Size())}
	if to := e.cfg.Backup.Store; to != nil {
		b.stream, e.disk = backup.NewStream(b.placeIn(to), e.cfg.Identity, e.disk, e.cfg.Limits.BackupLogBytes)
	}
	backed, copied := e.disk.Facts.Get(factBacked), e.disk.Facts.Get(store.Copied) != nil
	switch {
	case b.stream == nil:
		b.owesLapse, b.rollback.heard = backed != nil, true
	case copied || !bytes.Equal(backed, backedLapsed): // a copy's lapse may be over: its original may have been bound again
		b.bind()
	case b.parser.Committee.Era() > 0 && b.lapses.own() == 0: // the lapse was that of the seat's last identity
		b.bind()
	}
	b.noteRecords()
	b.reload()
	return b
}

func (b *backing) placeIn(s objects.Store) backup.Place {
	return backup.Place{Store: s, Committee: b.parser.Committee, Member: b.self}
}

// reload must come before the member reads its logs again. They may hold blocks that the backup lacks.
func (b *backing) reload() { b.first = b.ask() }

// rebase must come before the member installs a peer's state. Its logs don't lead there, so the backup must save that.
func (b *backing) rebase() {
	if b.stream != nil {
		b.stream.Break()
	}
}

func (b *backing) bind() {
	b.bound = true
	b.put(factBacked, backedBound)
}

// ask is [backup.Stream.Ask].
func (b *backing) ask() uint64 {
	if b.stream == nil {
		return 1
	}
	return b.stream.Ask()
}

func (b *backing) has(ask uint64) bool { return b.stream != nil && ask <= b.stream.Has() }

// allows reports whether what rests on an ask may be sent and counted.
func (b *backing) allows(ask uint64) bool { return b.rollback.ahead == nil && (!b.bound || b.has(ask)) }

// bearsOut is like allows, for what a member may also sign while it spares its backup. That must have had its say.
func (b *backing) bearsOut(ask uint64) bool {
	return b.rollback.heard && (b.allows(ask) || b.spares() && b.rollback.ahead == nil)
}

// spares reports whether the member leaves its backup alone, because that may know more than its disk: one that is
// empty, a copy, or has gaps. It makes no block then, so it has no need to write or to lapse.
func (b *backing) spares() bool {
	rc := b.recovery
	return rc.stage == Empty || rc.integrity == NotIntact || rc.copied && !rc.excused
}

// noteRecords asks the backup for the lapses that were stored since the last call.
func (b *backing) noteRecords() {
	for member, l := range b.lapses.latest {
		if l.Number > b.records[member].number {
			b.records[member] = record{l.Number, b.ask()}
		}
	}
}

func (b *backing) describe(peer int) BackupStatus {
	off := b.stream == nil
	s := BackupStatus{
		Lapses:  b.lapses.list(),
		Knew:    b.lapses.latest[peer].Number,
		Records: off || b.stream.Whole() && !b.slow,
	}
	if r := b.records[peer]; off || b.has(r.ask) {
		s.Recorded = r.number
	}
	return s
}

// recorders returns how many peers must record a lapse. Any quorum that includes the member includes one of them,
// and with 5 of 7, two.
func (b *backing) recorders() int {
	c := b.cfg.Charter
	return max(c.Quorum()-1, c.Size()-c.Quorum()+1)
}

// enoughPeers reports whether as many peers say a thing as must record a lapse.
func (b *backing) enoughPeers(say func(peer int, s *BackupStatus) bool) bool {
	n := 0
	for peer := range b.peers.All() {
		if say(peer, &b.recovery.peerStatuses[peer].Backup) {
			n++
		}
	}
	return n >= b.recorders()
}

// weigh stores the peers' lapses, and frees the member from a backup that is overdue, if it may.
func (b *backing) weigh(now time.Time) {
	if b.owesLapse && !b.spares() {
		b.owesLapse = false
		b.lapses.sign(now)
		b.OK(b.disk.Facts.Put(store.Changes{factLapses: appendLapses(nil, b.lapses.list()), factBacked: nil}))
	}
	if b.lapses.store(now) {
		b.noteRecords()
	}
	b.watch(now)
	if b.rollback.ahead != nil || !b.slow || !b.Reached(now, b.awaitedAt.Add(backupOverdue)) {
		return
	}
	// A lapse that too few can record would free nobody, and would still void a backup that is current.
	able := func(peer int, s *BackupStatus) bool { return s.Records && !b.unlinked.Has(peer) }
	if !b.pleading && (b.cfg.Backup.Optional || b.enoughPeers(able)) {
		b.lapses.sign(now)
		b.pleading = true
	}
	recorded := b.pleading && b.enoughPeers(func(_ int, s *BackupStatus) bool { return s.Recorded == b.lapses.own() })
	if recorded || b.cfg.Backup.Optional && b.Reached(now, b.awaitedAt.Add(backupGivenUp)) {
		b.free(now, recorded)
	}
}

// watch times the member's wait for its backup. A plea ends when the backup answers after all.
func (b *backing) watch(now time.Time) {
	waits := b.bound && !b.spares()
	if !waits || b.has(b.awaited) {
		if b.awaitedAt = (time.Time{}); b.pleading {
			b.pleading = false
			b.ask() // for the claim
		}
	}
	if waits && b.awaitedAt.IsZero() && !b.has(b.stream.Asked()) {
		b.awaited, b.awaitedAt = b.stream.Asked(), now
	}
	b.slow = !b.awaitedAt.IsZero() && b.Reached(now, b.awaitedAt.Add(backupSlow))
}

// free lets the member go on without its backup. That outlasts a restart only if the lapse is recorded: the next run may
// not have chosen progress.
func (b *backing) free(now time.Time, recorded bool) {
	if recorded && !b.put(factBacked, backedLapsed) {
		return
	}
	reason := cmp.Or(b.stream.Problem(), errBackupBegins)
	if b.stream.Whole() {
		reason = errBackupSlow
		b.stream.Abandon(now, errBackupSlow)
	}
	b.bound, b.pleading, b.slow = false, false, false
	b.ask() // a later entry must bind the member again
	b.cfg.Log.Warn("going on without the backup", "reason", reason, "recorded_by_peers", recorded)
}

// Unbacked says what is wrong with the member's backup, or returns "".
func (m *Member) Unbacked() string {
	b := m.backing
	var problem string
	switch s, at := b.stream, b.cfg.Backup.Store; {
	case b.rollback.ahead != nil && (!b.spares() || b.recovery.matchesPeers()): // or it may yet catch up
		return fmt.Sprintf("its backup at %s is ahead: %v", at, b.rollback.problem())
	case b.spares() || s == nil:
		return ""
	case s.Problem() != nil:
		problem = fmt.Sprintf("its backup at %s fails: %v", at, s.Problem())
	case b.bound && !b.slow:
		return ""
	case !s.Whole():
		problem = fmt.Sprintf("it is saving its state to %s", at)
	default:
		problem = fmt.Sprintf("its backup at %s fails: %v", at, errBackupSlow)
	}
	switch {
	case !b.bound:
		return problem + "; it goes on without a backup"
	case b.slow:
		return fmt.Sprintf("%s; it waits until %d peers can record that in their backups; if theirs fail too, mend this one or name another", problem, b.recorders())
	}
	return problem
}

// backUp starts the stream's jobs. It comes last in a turn, so that one entry meets all the turn's asks.
func (m *Member) backUp(now time.Time) {
	b := m.backing
	b.watch(now)
	if b.stream == nil {
		return
	} else if b.spares() {
		m.inspect(now)
		return
	}
	jobs, err := b.stream.Advance(now, backupSource{m.State(), b})
	m.out.Backup = append(m.out.Backup, jobs...)
	m.OK(err)
}

// BackedUp takes the result of [backup.Job.Run].
func (m *Member) BackedUp(now time.Time, j *backup.Job, err error) {
	if !j.End(now, err) {
		m.backing.stream.Done(now, j, err)
	}
}

// backupSource is the [backup.Source].
type backupSource struct {
	*State
	b *backing
}

func (s backupSource) Needs() (round, epoch uint64) {
	return s.storage.stored.oldest, s.storage.stored.Epoch
}

func (s backupSource) Packs() bool {
	p, ok := s.machine.(Packer)
	return ok && p.Packs()
}

func (s backupSource) Describe() (store.Changes, uint64) {
	b := s.b
	if !b.bound {
		b.bind()
		b.cfg.Log.Info("waiting for the backup again")
	}
	if !b.pleading { // or this entry could land after the member got free, and hide the lapse
		b.claim = b.lapses.own()
	}
	facts := store.Changes{store.Copied: claim{lapse: b.claim, round: s.order.Last()}.encode(), factEnd: s.end()}
	s.describeTrace(facts)
	if b.endorsed != nil {
		facts[factEndorsed] = b.endorsed
	}
	for _, fact := range slices.Concat(backedFacts, b.cfg.Backup.Facts) {
		if value := b.disk.Facts.Get(fact); value != nil {
			facts[fact] = value
		}
	}
	return facts, s.order.Last()
}
