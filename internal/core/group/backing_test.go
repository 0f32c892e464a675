package group

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/backup"
	"quorate/internal/core/order"
)

var errUnplugged = errors.New("unplugged")

// backed is a member with a backup, whose peers the test plays.
type backed struct {
	*Member
	t       *testing.T
	bare    *memstore.Disk
	objects *objectstest.Memory
	now     time.Time
	stalled bool
	jobs    []*backup.Job

	sentBlock bool
}

func foundedBacked(t *testing.T, member int) *backed {
	b := &backed{t: t, bare: memstore.New(), objects: objectstest.NewMemory(), now: start}
	must(t, found(b.bare.Disk))
	return b.open(member, Backup{Store: b.objects})
}

func (b *backed) open(member int, to Backup) *backed {
	app := new(adder)
	m, err := Open(b.now, Config{
		Charter: seven.Charter, Identity: seven.Keys[member].Identity, Incarnation: 1, Parser: NewParser(seven.Committee, app),
		Limits: DefaultLimits(), Backup: to, Log: slog.New(slog.DiscardHandler),
	}, b.bare.Disk, app, new(Outbox))
	must(b.t, err)
	b.Member, b.jobs = m, nil
	b.play(probeInterval)
	return b
}

// restored returns a member on a disk from b's backup.
func (b *backed) restored() *backed {
	r := &backed{t: b.t, bare: memstore.New(), objects: b.objects, now: b.now}
	b.objects.Err = nil
	_, err := backup.Restore(b.t.Context(), backup.Place{Store: b.objects, Committee: seven.Committee, Member: b.self}, r.bare.Disk, nil)
	must(b.t, err)
	return r.open(b.self, Backup{Store: b.objects})
}

func (b *backed) play(d time.Duration) {
	for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(10 * time.Millisecond) {
		b.Decide(b.now)
		out, err := b.Finish(b.now)
		must(b.t, err)
		b.sentBlock = b.sentBlock || slices.ContainsFunc(out.Send, func(o Outgoing) bool { return order.IsBlock(o.Data) })
		for b.jobs = append(b.jobs, out.Backup...); len(b.jobs) > 0 && !b.stalled; b.jobs = b.jobs[1:] {
			b.BackedUp(b.now, b.jobs[0], b.jobs[0].Run(b.t.Context(), func() {}))
		}
	}
}

// hear has some peers send a status.
func (b *backed) hear(s PeerStatus, peers ...int) {
	s.Ask, s.Incarnation = true, 1
	for _, peer := range peers {
		b.Receive(b.now, peer, s)
	}
	b.play(2 * probeInterval)
}

// needsBackup asks for the backup, and returns a test of whether the member may go on.
func (b *backed) needsBackup() (allowed func() bool) {
	ask := b.backing.ask()
	b.play(backupOverdue + probeInterval)
	return func() bool { return b.backing.allows(ask) }
}

var witness = PeerStatus{Integrity: Intact, Backup: BackupStatus{Records: true}}

func (b *backed) recorded() PeerStatus {
	s := witness
	s.Backup.Lapses, s.Backup.Recorded = b.backing.lapses.list(), b.backing.lapses.own()
	return s
}

func (b *backed) lapse() {
	b.objects.Err = errUnplugged
	allowed := b.needsBackup()
	b.hear(witness, 1, 2, 3, 4)
	if b.hear(b.recorded(), 1, 2, 3, 4); !allowed() {
		b.t.Fatal("four peers have recorded the lapse, and the member still waits")
	}
}

func TestAMemberGoesOnUnbackedOnlyOnceFourPeersHaveRecordedThat(t *testing.T) {
	b := foundedBacked(t, 0)
	b.objects.Err = errUnplugged
	allowed := b.needsBackup()
	if b.hear(witness, 1, 2, 3); allowed() || b.backing.lapses.own() != 0 {
		t.Fatal("it lapses though only three peers could record that")
	}
	b.hear(witness, 4)
	b.hear(b.recorded(), 1, 2, 3)
	if b.play(time.Minute); allowed() {
		t.Fatal("it goes on after three records")
	}
	if b.hear(b.recorded(), 4); !allowed() || b.Unbacked() == "" {
		t.Fatalf("after four records it says %q", b.Unbacked())
	}
	if b.open(0, Backup{Store: b.objects}); !b.needsBackup()() {
		t.Fatal("a restart has ended the lapse")
	}
	b.objects.Err = nil
	b.play(5 * time.Second)
	if b.stalled = true; b.Unbacked() != "" || b.needsBackup()() {
		t.Fatalf("it isn't bound again, and says %q", b.Unbacked())
	}
}

func TestAPeerCallsALapseRecordedOnlyIfItWouldSurviveARestore(t *testing.T) {
	lapsed := foundedBacked(t, 0)
	lapsed.lapse()
	b := foundedBacked(t, 1)
	records := func() bool {
		b.hear(lapsed.recorded(), 0)
		return b.backing.describe(0).Recorded == lapsed.backing.lapses.own()
	}
	if b.stalled = true; records() {
		t.Error("it does before its backup has it")
	}
	if b.stalled = false; !records() || len(b.restored().backing.lapses.list()) != 1 {
		t.Error("its backup doesn't get it")
	}
	b.bare = memstore.New()
	if b.open(1, Backup{}); !records() {
		t.Error("it doesn't though it has never had a backup")
	}
}

func TestABlockThatTheBackupLacksIsNotServedAfterARestart(t *testing.T) {
	b := foundedBacked(t, 0)
	b.stalled, b.recovery.stage = true, Settling
	ref, _ := b.State().Propose(b.now, Proposal{Payload: []byte{1}, Content: addend(1)})
	serves := func() bool {
		b.Receive(b.now, 1, Fetch{ref})
		b.play(probeInterval)
		return b.sentBlock
	}
	if serves() {
		t.Fatal("it is sent at once")
	}
	if b.open(0, Backup{Store: b.objects}); serves() {
		t.Fatal("it is served")
	}
	b.stalled = false
	if b.play(probeInterval); !serves() {
		t.Fatal("it isn't served once the backup has it")
	}
}

// withGaps starts the member again, on logs from which damage has taken a block that no peer supplies.
func (b *backed) withGaps() {
	must(b.t, store.RaiseGaps(b.bare.Facts, store.Bounds{Key: 3}))
	b.open(b.self, Backup{Store: b.objects})
}

func TestLogsWithGapsNeitherReplaceNorVoidTheBackup(t *testing.T) {
	b := foundedBacked(t, 0)
	before := maps.Clone(b.objects.Objects)
	b.withGaps()
	b.hear(witness, 1, 2, 3, 4)
	if b.play(5 * time.Second); !maps.EqualFunc(before, b.objects.Objects, bytes.Equal) || b.backing.lapses.own() != 0 {
		t.Errorf("the backup now has %q, and the lapses are %v", b.objects.Names(), b.backing.lapses.list())
	}
}

func TestAMemberWithGapsServesItsLastBlockOnlyIfTheBackupHasThat(t *testing.T) {
	for _, has := range []bool{false, true} {
		b := foundedBacked(t, 0)
		b.stalled, b.recovery.stage = !has, Settling
		ref, _ := b.State().Propose(b.now, Proposal{Payload: []byte{1}, Content: addend(1)})
		b.play(probeInterval)
		b.stalled, b.sentBlock = false, false
		b.withGaps()
		b.Receive(b.now, 1, Fetch{ref})
		if b.play(probeInterval); b.sentBlock != has {
			t.Errorf("the backup has it: %v; it is served: %v", has, b.sentBlock)
		}
	}
}

func TestASuspensionDropsNoJobOfTheBackup(t *testing.T) {
	b, ended := foundedBacked(t, 0), false
	b.archivist.aside(func(context.Context, func()) error { return nil }, func(time.Time, error) { ended = true })
	b.suspend(b.now)
	if b.play(probeInterval); !ended {
		t.Error("a job that began in that turn never ends")
	}
}

func TestNoPeerCanForgeALapse(t *testing.T) {
	b := foundedBacked(t, 0)
	if b.hear(PeerStatus{Backup: BackupStatus{Lapses: []Lapse{{Member: 0, Number: 1}}}}, 1); b.backing.lapses.own() != 0 {
		t.Error("an unsigned lapse was taken")
	}
}

// takesWord reports whether the member takes its operator's word, and then tells its peers so.
func (b *backed) takesWord() bool {
	err := b.Vouch(b.now, b.Point())
	s := PeerStatus{Integrity: Intact}
	b.recovery.describeCopy(b.env, &s)
	if s.Vouches != (err == nil) || s.Vouches != (s.Integrity == Intact) {
		b.t.Errorf("the word gives %v, and the status is %+v", err, s)
	}
	return err == nil
}

func TestARestoredDiskStaysACopyAndTakesNoWordAgainstEvidence(t *testing.T) {
	later := witness
	later.Yours = 1
	for name, c := range map[string]struct {
		before func(*backed)
		fifth  func(original *backed) PeerStatus // beside three witnesses that know nothing
		takes  bool
	}{
		"nothing is known": {fifth: (*backed).recorded, takes: true},
		"a later block":    {fifth: func(*backed) PeerStatus { return later }},
		"a lapse":          {before: (*backed).lapse, fifth: (*backed).recorded},
		"a lapse by the choice of progress": {fifth: (*backed).recorded, before: func(b *backed) {
			b.open(0, Backup{Store: b.objects, Optional: true}).objects.Err = errUnplugged
			b.needsBackup()
		}},
		"the backup was switched off": {before: func(b *backed) { b.open(0, Backup{}) }, fifth: (*backed).recorded},
		"a lapse that is over": {fifth: (*backed).recorded, takes: true, before: func(b *backed) {
			b.lapse()
			b.objects.Err = nil
			b.play(5 * time.Second)
		}},
		"a write that lands after the lapse": {fifth: (*backed).recorded, before: func(b *backed) {
			b.objects.Err = errUnplugged
			b.needsBackup()
			b.hear(witness, 1, 2, 3, 4)
			b.objects.Err, b.stalled = nil, true
			b.play(5 * time.Second)
			b.BackedUp(b.now, b.jobs[0], b.jobs[0].Run(t.Context(), func() {})) // the survey, after which the first entry is due
			b.jobs = nil
			b.play(probeInterval)
			b.hear(b.recorded(), 1, 2, 3, 4)
			must(t, b.jobs[0].Run(t.Context(), func() {}))
		}},
	} {
		b := foundedBacked(t, 0)
		if c.before != nil {
			c.before(b)
		}
		r := b.restored()
		r.hear(witness, 4, 5, 6)
		r.hear(c.fifth(b), 3)
		if r.play(5 * time.Second); r.bare.Facts.Get(store.Copied) == nil || r.takesWord() != c.takes {
			t.Errorf("%s: the copies are %+v", name, r.Copies())
		}
	}
}

// The other recorders' backups may have gone back in time.
func TestALapseCountsHoweverFewPeersKnowOfIt(t *testing.T) {
	for recorders := 1; recorders <= 4; recorders++ {
		b := foundedBacked(t, 0)
		b.lapse()
		r, peers := b.restored(), []int{1, 2, 3, 4, 5, 6}
		r.hear(b.recorded(), peers[:recorders]...)
		r.hear(witness, peers[recorders:]...)
		if r.takesWord() {
			t.Errorf("a lapse that %d peers know of was dismissed", recorders)
		}
	}
}

func TestAnUnrecordedLapseEndsWithTheChoiceOfProgress(t *testing.T) {
	b := foundedBacked(t, 0)
	b.open(0, Backup{Store: b.objects, Optional: true})
	b.objects.Err = errUnplugged
	allowed := b.open(0, Backup{Store: b.objects, Optional: true}).needsBackup()
	if b.play(backupGivenUp - backupOverdue); !allowed() {
		t.Fatal("it waits though it has chosen progress")
	}
	if b.open(0, Backup{Store: b.objects}).needsBackup()() {
		t.Fatal("it still goes on")
	}
}

func TestALatePeerCanStillVoidAWord(t *testing.T) {
	r, later := foundedBacked(t, 0).restored(), witness
	later.Yours = 1
	if r.hear(witness, 1, 2, 3); !r.takesWord() {
		t.Fatal("nothing is known, and it takes no word")
	}
	if r.hear(later, 5); r.Copies().Vouched != 0 {
		t.Fatal("the word outweighs a peer that holds a later block")
	}
	r.Unlinked(order.Set(0).With(5))
	if r.play(probeInterval); r.Copies().Vouched == 0 {
		t.Fatal("a peer that showed nothing, and was stopped, still holds the member up")
	}
}

func TestALaterBlockVetoesAnyCopyForGood(t *testing.T) {
	for _, ofBackup := range []bool{true, false} {
		b := foundedBacked(t, 0)
		r := b.restored()
		if !ofBackup {
			r.bare = b.bare.Copy()
			r.open(0, Backup{})
		}
		b.recovery.stage = Settling
		b.State().Propose(b.now, Proposal{Payload: []byte{1}, Content: addend(1)})
		r.Receive(r.now, 5, b.State().unsent.signed)
		r.Unlinked(order.Set(0).With(5))
		if r.play(probeInterval); r.takesWord() {
			t.Errorf("from a backup: %v; it takes the word", ofBackup)
		}
	}
}

func TestAWordCountsOnlyForAPointThatTheMemberHasShown(t *testing.T) {
	r := foundedBacked(t, 0).restored()
	for _, point := range []string{"", "0", "1" + r.Point()} {
		if r.Vouch(r.now, point) == nil || r.Copies().Vouched != 0 || r.State().Moved() {
			t.Errorf("it takes a word for %q", point)
		}
	}
	shown, o := r.Point(), r.State().order
	o.Adopt(order.Epoch{Round: o.Next()})
	r.State().apply(r.now, order.Epoch{Round: o.Next() - 1}, true)
	if err := r.Vouch(r.now, shown); r.Point() == shown || err != nil {
		t.Errorf("at %s, the word for %s gives %v", r.Point(), shown, err)
	}
}

func TestACopiedOrEmptyDiskLeavesItsBackupAlone(t *testing.T) {
	b := foundedBacked(t, 0)
	for _, disk := range []*memstore.Disk{b.bare.Copy(), b.restored().bare, memstore.New()} {
		before := maps.Clone(b.objects.Objects)
		b.bare = disk
		if b.open(0, Backup{Store: b.objects}).play(5 * time.Second); !maps.EqualFunc(before, b.objects.Objects, bytes.Equal) {
			t.Errorf("its backup now has %q", b.objects.Names())
		}
	}
}

func TestSwitchingABackupOffIsALapseThatHoldsNobodyUp(t *testing.T) {
	b := foundedBacked(t, 0)
	if !b.open(0, Backup{}).needsBackup()() || b.Unbacked() != "" {
		t.Fatalf("it waits, or says %q", b.Unbacked())
	}
	signed := b.backing.lapses.own()
	if now := b.open(0, Backup{}).backing.lapses.own(); signed == 0 || now != signed {
		t.Errorf("its lapse was %d, and after a restart is %d", signed, now)
	}
	if b.stalled = true; b.open(0, Backup{Store: b.objects}).needsBackup()() {
		t.Error("it doesn't wait for a backup that is switched on again")
	}
}
