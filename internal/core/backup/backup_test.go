package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/identity/charter/chartertest"
)

const factRound store.Fact = "round"

var keyRound = []byte("\x01round")

// signer stands for one that logs a block and an epoch in each round, and stores its state in every tenth.
type signer struct {
	t      *testing.T
	group  *chartertest.Group
	store  *objectstest.Memory
	place  Place
	bare   *memstore.Disk
	disk   store.Disk
	stream *Stream
	jobs   []*Job
	now    time.Time

	round, stored uint64
	asks          []uint64 // by ask of this stream: its round
	backed        uint64   // the last round that the stream has said it has
	refusesBridge bool
	unpacked      bool
}

func newSigner(t *testing.T, g *chartertest.Group, member int) *signer {
	s := &signer{t: t, group: g, store: objectstest.NewMemory(), bare: memstore.New(), now: time.Unix(1e9, 0)}
	s.place = Place{s.store, g.Committee, member}
	var batch store.Batch
	batch.Set(keyRound, []byte("0"))
	s.must(errors.Join(s.bare.State.Write(&batch), checkpoint.Index(s.bare.State)))
	s.restart()
	return s
}

// backedUp returns a signer whose backup has a checkpoint and several entries.
func backedUp(t *testing.T, g *chartertest.Group, member int) *signer {
	s := newSigner(t, g, member)
	s.play(45)
	return s
}

func (s *signer) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *signer) restart() {
	s.stream, s.disk = NewStream(s.place, s.group.Keys[s.place.Member].Identity, s.bare.Disk, 20*entryCost)
	s.jobs, s.asks = nil, nil
}

func (s *signer) Needs() (round, epoch uint64) { return s.stored, s.stored }

func (s *signer) Admit(last *Last) error {
	if last.Round > s.round {
		return fmt.Errorf("it goes up to round %d", last.Round)
	}
	return nil
}

func (s *signer) Bridge(facts store.Changes) (epochs []Epoch, ok bool, err error) {
	last, err := strconv.ParseUint(string(facts[factRound]), 10, 64)
	for epoch := last + 1; epoch <= s.stored; epoch++ {
		epochs = append(epochs, Epoch{epoch, fmt.Append(nil, 1, epoch)})
	}
	return epochs, !s.refusesBridge && last <= s.round, err
}

func (s *signer) Packs() bool { return !s.unpacked }

func (s *signer) Reached(now, at time.Time) bool { return !now.Before(at) }
func (s *signer) Describe() (store.Changes, uint64) {
	return store.Changes{factRound: fmt.Append(nil, s.round), store.Copied: []byte("a claim")}, s.round
}

func (s *signer) nextRound() {
	s.round++
	s.must(errors.Join(s.disk.Blocks.Append(s.round, fmt.Append(nil, 0, s.round)), s.disk.History.Append(s.round, fmt.Append(nil, 1, s.round))))
	for ask := s.stream.Ask(); uint64(len(s.asks)) < ask; {
		s.asks = append(s.asks, 0)
	}
	if s.asks = append(s.asks, s.round); s.round%10 != 0 {
		return
	}
	pages, err := checkpoint.Open(s.disk.State)
	var batch store.Batch
	batch.Set(keyRound, fmt.Append(nil, s.round))
	batch.Set([]byte{2, byte(s.round % 3), 0, byte(s.round % 7 * 32)}, fmt.Append(nil, "page ", s.round))
	s.must(errors.Join(err, pages.Write(&batch)))
	pages.Seal()
	s.must(pages.Commit(1, fmt.Append(nil, s.round), new(store.Batch)))
	s.stored = s.round
}

func (s *signer) advance() {
	s.must(s.stream.Date(s.now, func(*Last) (bool, error) { return false, nil }))
	jobs, err := s.stream.Advance(s.now, s)
	s.must(err)
	s.jobs = append(s.jobs, jobs...)
}

// finish runs a job, and reports it as failed if lost is set.
func (s *signer) finish(i int, lost error) {
	j := s.jobs[i]
	s.jobs = slices.Delete(s.jobs, i, i+1)
	s.stream.Done(s.now, j, errors.Join(j.Run(s.t.Context(), func() {}), lost))
	for _, round := range s.asks[:min(int(s.stream.Has())+1, len(s.asks))] {
		s.backed = max(s.backed, round)
	}
}

func (s *signer) settle() {
	for s.advance(); len(s.jobs) > 0; s.advance() {
		s.finish(0, nil)
	}
}

func (s *signer) wait(d time.Duration) {
	s.now = s.now.Add(d)
	s.settle()
}

func (s *signer) play(rounds int) {
	for range rounds {
		s.nextRound()
		s.settle()
	}
}

// checkRestores checks that a restored disk leads from its state to the last round that counted as backed.
func (s *signer) checkRestores() {
	s.t.Helper()
	disk := memstore.New()
	contents, err := Restore(s.t.Context(), s.place, disk.Disk, nil)
	if s.backed == 0 && err != nil {
		return
	}
	s.must(err)
	stored, _ := disk.State.Get(keyRound)
	_, certificate, _ := checkpoint.ReadStatus(disk.State)
	from, err := strconv.ParseUint(string(stored), 10, 64)
	if s.must(err); contents.Round < s.backed || string(disk.Facts.Get(factRound)) != fmt.Sprint(contents.Round) || from > 0 && !bytes.Equal(certificate, stored) {
		s.t.Fatalf("round %d was backed, and the backup has %+v, with the certificate %q", s.backed, contents, certificate)
	}
	for _, i := range []int{historyLog, blocksLog} { // a start needs no block of the epochs before the last checkpoint in history
		next := max(from, 1)
		s.must(logsOf(disk.Disk)[i].Read(from, func(key uint64, record []byte) bool {
			if key > next || string(record) != fmt.Sprint(i, key) {
				s.t.Fatalf("log %d has %q in place of round %d", i, record, next)
			}
			next = max(next, key+1)
			return true
		}))
		if next != contents.Round+1 {
			s.t.Fatalf("log %d ends before round %d of %d", i, next, contents.Round)
		}
		from = contents.Round - contents.Round%10
	}
}

func TestABackupRestoresAtEveryMoment(t *testing.T) {
	g, failure := chartertest.New(5, 7), errors.New("out of reach")
	for seed := range uint64(12) {
		s, rng := newSigner(t, g, 0), rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 1 {
			s.place.Store = objectstest.Unlinked(s.store)
			s.restart()
		}
		for range 800 {
			s.now = s.now.Add(300 * time.Millisecond)
			switch s.advance(); {
			case rng.IntN(3) == 0 || len(s.jobs) == 0:
				s.nextRound()
				continue
			case rng.IntN(80) == 0:
				s.restart()
			case rng.IntN(80) == 0:
				s.stream.Break()
				s.refusesBridge = rng.IntN(2) == 0
			case rng.IntN(60) == 0:
				s.finish(rng.IntN(len(s.jobs)), failure)
			case rng.IntN(60) == 0:
				s.store.Err = failure
				s.finish(rng.IntN(len(s.jobs)), nil)
				s.store.Err = nil
			default:
				s.finish(rng.IntN(len(s.jobs)), nil)
			}
			s.checkRestores()
		}
		if s.wait(longestRest); s.backed != s.round || s.stream.Problem() != nil {
			t.Fatalf("seed %d: round %d of %d is backed: %v", seed, s.backed, s.round, s.stream.Problem())
		}
	}
}

func TestABackupStaysBounded(t *testing.T) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	for range 1000 {
		if s.play(1); len(s.store.Objects) > 60 {
			t.Fatalf("after %d rounds it has %q", s.round, s.store.Names())
		}
	}
}

func (s *signer) wantError(what string, want ...error) {
	s.t.Helper()
	_, verifyErr := Verify(s.t.Context(), s.place, true)
	_, restoreErr := Restore(s.t.Context(), s.place, memstore.New().Disk, nil)
	for _, err := range []error{verifyErr, restoreErr} {
		if !slices.ContainsFunc(want, func(target error) bool { return errors.Is(err, target) }) {
			s.t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
}

func TestDamageToAnyObjectIsFound(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	newest := entryName(s.stream.run.next - 1)
	for name, sound := range maps.Clone(s.store.Objects) {
		for bit := 0; bit < 8*len(sound); bit += 211 {
			s.store.Flip(name, bit)
			s.wantError(fmt.Sprint("bit ", bit, " of ", name), ErrDamaged, ErrForeign)
			s.store.Objects[name] = sound
		}
		for _, size := range []int{0, len(sound) - 1} {
			s.store.Objects[name] = sound[:size]
			s.wantError("a short "+name, ErrDamaged)
		}
		if delete(s.store.Objects, name); name == newest { // the head has it too
			s.checkRestores()
		} else {
			s.wantError("without "+name, ErrCut)
		}
		s.store.Objects[name] = sound
	}
	s.wantError("a sound backup", nil)
}

func TestTheLossOfTheNewestEntriesIsFound(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.must(s.store.Delete(t.Context(), entryName(s.stream.run.next-1), entryName(s.stream.run.next-2)))
	s.wantError("two entries", ErrCut)
	delete(s.store.Objects, headName)
	s.wantError("the head too", ErrCut)
	clear(s.store.Objects)
	s.wantError("all", ErrNone)
}

func TestAHeadThatLandsLateHidesNothing(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	old := s.store.Objects[headName]
	s.play(30)
	s.store.Objects[headName] = old
	s.checkRestores()
}

func TestAQuickCheckFindsOnlyMissingSegments(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	segments, _ := s.store.List(t.Context(), segmentKind)
	s.store.Flip(segments[0], 9)
	_, damaged := Verify(t.Context(), s.place, false)
	delete(s.store.Objects, segments[0])
	if _, missing := Verify(t.Context(), s.place, false); damaged != nil || !errors.Is(missing, ErrCut) {
		t.Errorf("a damaged segment gives %v, and a missing one %v", damaged, missing)
	}
}

func TestATornEntryIsLeftOut(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	s.store.Objects[entryName(s.stream.run.next)] = make([]byte, 4096)
	s.checkRestores()
	s.restart()
	s.play(1)
	s.checkRestores()
}

func TestAnotherSignersBackupIsRefused(t *testing.T) {
	g := chartertest.New(5, 7)
	s := backedUp(t, g, 0)
	for _, other := range []*signer{backedUp(t, g, 1), backedUp(t, chartertest.New(3, 4), 0)} {
		s.store.Objects = other.store.Objects
		s.wantError(Path(other.place.Committee, other.place.Member), ErrForeign)
	}
}

func TestOnlyASeatsPresentHolderSignsItsBackup(t *testing.T) {
	founders := chartertest.New(5, 7)
	s := backedUp(t, founders.Replacing(0, "hal"), 0)
	_, err := Verify(t.Context(), s.place, true)
	s.must(err)
	s.store.Objects = backedUp(t, founders, 0).store.Objects
	if _, err := Verify(t.Context(), s.place, true); err == nil {
		t.Error("the leaver's backup passes as the newcomer's")
	}
}

func TestEntriesCannotBeMovedOrMixed(t *testing.T) {
	g := chartertest.New(5, 7)
	s, twin := backedUp(t, g, 0), backedUp(t, g, 0)
	name := entryName(s.stream.run.next)
	twin.nextRound()
	twin.play(2)
	s.play(2)
	s.store.Objects[name] = twin.store.Objects[name]
	s.wantError("an entry of another run", ErrDamaged)
	s.store.Objects[name] = s.store.Objects[headName]
	s.wantError("an entry under another number", ErrDamaged)
}

func TestASecondWriterIsNoticed(t *testing.T) {
	for _, idle := range []bool{false, true} {
		s := backedUp(t, chartertest.New(5, 7), 0)
		second := *s
		second.bare = s.bare.Clone()
		second.restart()
		if second.play(1); idle {
			s.wait(checkEvery)
		} else {
			s.play(1)
		}
		if !errors.Is(s.stream.Problem(), errOtherWriter) || s.backed != 45 {
			t.Errorf("the first has round %d backed, and says %v", s.backed, s.stream.Problem())
		}
		second.checkRestores()
	}
}

func TestAnOldDiskLeavesALaterBackupAlone(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	old := *s
	old.bare = s.bare.Clone()
	s.play(20)
	old.restart()
	if old.play(3); !strings.Contains(fmt.Sprint(old.stream.Problem()), "goes up to round 65") {
		t.Errorf("the old disk says %v", old.stream.Problem())
	}
	s.checkRestores()
}

func TestABackupWithoutItsHeadIsStillAWitness(t *testing.T) {
	for name, harm := range map[string]func(*signer){
		"missing": func(s *signer) { delete(s.store.Objects, headName) },
		"damaged": func(s *signer) { s.store.Objects[headName] = []byte("?") },
		"with the last entry": func(s *signer) {
			s.must(s.store.Delete(t.Context(), headName))
			s.store.Flip(entryName(s.stream.run.next-1), 9)
		},
	} {
		s := backedUp(t, chartertest.New(5, 7), 0)
		old := *s
		old.bare = s.bare.Clone()
		s.play(20)
		harm(s)
		before := maps.Clone(s.store.Objects)
		old.restart()
		old.play(3)
		if !strings.Contains(fmt.Sprint(old.stream.Problem()), "goes up to round 6") || !maps.EqualFunc(before, s.store.Objects, bytes.Equal) {
			t.Errorf("%s: the old disk says %v, and leaves %q", name, old.stream.Problem(), s.store.Names())
		}
		s.restart()
		s.play(3)
		s.checkRestores()
	}
}

func TestASignerMendsItsBackup(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	for i, name := range s.store.Names() {
		if s.store.Flip(name, 9); i%2 == 0 {
			delete(s.store.Objects, name)
		}
	}
	s.wait(checkEvery)
	if s.stream.Problem() == nil {
		t.Error("an idle stream hasn't noticed")
	}
	s.wait(longestRest)
	s.checkRestores()
}

// busyStore lets a signer go on before its first checkpoint is read.
type busyStore struct {
	objects.Store
	meanwhile func()
}

func (b *busyStore) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, checkpointKind) {
		b.meanwhile()
		b.meanwhile = func() {}
	}
	return b.Store.Get(ctx, name)
}

func TestABackupIsVerifiedWhileItIsReplaced(t *testing.T) {
	s := backedUp(t, chartertest.New(5, 7), 0)
	place := s.place
	place.Store = &busyStore{s.store, func() { s.play(50) }}
	if contents, err := Verify(t.Context(), place, true); err != nil || contents.Round != s.round {
		t.Errorf("got %+v, %v", contents, err)
	}
}

// After a restore has refused a damaged backup, the signer starts empty and takes that backup over.
func TestANewDiskTrustsNoObjectThatItFinds(t *testing.T) {
	t.Run("unpacked", func(t *testing.T) { checkANewDiskTrustsNoObject(t, true, 1) })
	t.Run("packed", func(t *testing.T) { checkANewDiskTrustsNoObject(t, false, maxPack) })
}

func checkANewDiskTrustsNoObject(t *testing.T, unpacked bool, pageSize int) {
	g := chartertest.New(5, 7)
	large := func() *signer {
		s := newSigner(t, g, 0)
		s.unpacked = unpacked
		var batch store.Batch
		for table := range byte(4 * readBack) {
			batch.Set([]byte{3 + table, 0, 0, 0}, bytes.Repeat([]byte{table}, pageSize))
		}
		s.must(errors.Join(s.bare.State.Write(&batch), checkpoint.Index(s.bare.State)))
		return s
	}
	lost, s := large(), large()
	lost.play(1)
	segments, _ := lost.store.List(t.Context(), segmentKind)
	if len(segments) <= readBack {
		t.Fatalf("one sample would cover all %d segments", len(segments))
	}
	for _, name := range segments {
		lost.store.Flip(name, 9)
	}
	s.store.Objects = lost.store.Objects
	if s.play(1); s.backed != 1 {
		t.Fatal(s.stream.Problem())
	}
	s.checkRestores()
}

func TestAnEmptyMountPointIsNotTheBackup(t *testing.T) {
	for name, meanwhile := range map[string]func(s *signer, restored *memstore.Disk){
		"running":   func(*signer, *memstore.Disk) {},
		"restarted": func(s *signer, _ *memstore.Disk) { s.restart() },
		"restored":  func(s *signer, restored *memstore.Disk) { s.bare = restored; s.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			s, mount := newSigner(t, chartertest.New(5, 7), 0), filepath.Join(t.TempDir(), "mount")
			s.place.Store = objects.NewFolder(mount, "group/1", "")
			s.must(os.MkdirAll(s.place.Store.String(), 0o700))
			s.restart()
			s.play(1)
			restored := memstore.New()
			_, err := Restore(t.Context(), s.place, restored.Disk, nil)
			s.must(errors.Join(err, os.Rename(mount, mount+".away"), os.Mkdir(mount, 0o700)))

			meanwhile(s, restored)
			s.play(1)
			s.wait(longestRest)
			if made, _ := os.ReadDir(mount); s.backed != 1 || len(made) > 0 || !strings.Contains(fmt.Sprint(s.stream.Problem()), "mount it") {
				t.Fatalf("round %d is backed in %v, and the stream says %v", s.backed, made, s.stream.Problem())
			}

			s.must(os.MkdirAll(s.place.Store.String(), 0o700))
			if s.wait(longestRest); s.backed != 2 {
				t.Fatalf("in a folder that its operator has made, the stream says %v", s.stream.Problem())
			}
			s.checkRestores()
		})
	}
}
