package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/identity/charter/chartertest"
)

// A test's state has so many segments, each of one page.
const manySegments, pageSize = 1000, 4 << 10

func pageKey(segment int) []byte { return []byte{9, byte(segment >> 8), byte(segment), 0} }

// change gives the segments that are picked a new page.
func (s *signer) change(version int, picked func(segment int) bool) {
	pages, err := checkpoint.Open(s.disk.State)
	var batch store.Batch
	for segment := range manySegments {
		if picked(segment) {
			batch.Set(pageKey(segment), bytes.Repeat(fmt.Appendf(nil, "%04d%04d", segment, version), pageSize/8))
		}
	}
	s.must(errors.Join(err, pages.Write(&batch)))
	pages.Seal()
	s.must(pages.Commit(1, fmt.Append(nil, s.stored), new(store.Batch)))
}

func all(int) bool { return true }

func withManySegments(t *testing.T, unpacked bool) *signer {
	s := newSigner(t, chartertest.New(5, 7), 0)
	s.unpacked = unpacked
	s.change(0, all)
	s.play(1)
	return s
}

// save returns how many bytes the next save writes, and checks that it restores every page.
func (s *signer) save() int {
	s.t.Helper()
	s.wait(saveEvery)
	disk := memstore.New()
	_, err := Restore(s.t.Context(), s.place, disk.Disk, nil)
	s.must(err)
	for segment := range manySegments {
		want, _ := s.disk.State.Get(pageKey(segment))
		if got, _ := disk.State.Get(pageKey(segment)); len(want) == 0 || !bytes.Equal(got, want) {
			s.t.Fatalf("segment %d is restored as %.8q, not %.8q", segment, got, want)
		}
	}
	return s.stream.run.checkpoint.written
}

func (s *signer) segmentObjects() (count, size int) {
	names, _ := s.store.List(s.t.Context(), segmentKind)
	for _, name := range names {
		size += len(s.store.Objects[name])
	}
	return len(names), size
}

func TestASaveWritesWhatChangedInFewObjects(t *testing.T) {
	s := withManySegments(t, false)
	s.change(1, func(segment int) bool { return segment%10 == 0 })
	require.Less(t, s.save(), manySegments*pageSize/8)
	count, _ := s.segmentObjects()
	require.Less(t, count, 10)
}

func TestPacksTakeAtMostTwiceTheStatesRoom(t *testing.T) {
	s := withManySegments(t, false)
	for version := 1; version <= 20; version++ { // each leaves a few segments behind for good
		s.change(version, func(segment int) bool { return segment%20 >= version })
		s.save()
		_, size := s.segmentObjects()
		require.Less(t, size, 2*manySegments*(pageSize+100))
	}
}

func TestARestartKeepsThePacks(t *testing.T) {
	s := withManySegments(t, false)
	s.restart()
	s.play(1)
	require.Less(t, s.save(), manySegments*pageSize/20)
}

func TestASaveThatFailsKeepsThePacksThatItWrote(t *testing.T) {
	s := withManySegments(t, false)
	s.change(1, all)
	s.now = s.now.Add(saveEvery)
	s.advance()
	for len(s.jobs) > 0 {
		var lost error
		if s.jobs[0].lane == stateLane {
			lost = errors.New("the last answer is lost")
		}
		s.finish(0, lost)
	}
	require.Error(t, s.stream.Problem())
	require.Less(t, s.save(), manySegments*pageSize/20)
}

func TestPacksBeginBesideTheObjectsOfAnEarlierRelease(t *testing.T) {
	s := withManySegments(t, true)
	before, _ := s.segmentObjects()
	require.Greater(t, before, manySegments)
	s.unpacked = false
	s.change(1, func(segment int) bool { return segment%2 == 0 })
	require.Less(t, s.save(), manySegments*pageSize*2/3)
	after, _ := s.segmentObjects()
	require.Less(t, after, manySegments/2+10)
}

func TestASegmentThatIsDamagedOnTheDiskOutlastsItsPack(t *testing.T) {
	s := withManySegments(t, false)
	sound, _ := s.disk.State.Get(pageKey(7))
	s.change(1, func(segment int) bool { return segment != 7 })
	var batch store.Batch
	batch.Set(pageKey(7), []byte("damaged"))
	s.must(s.bare.State.Write(&batch))
	s.wait(saveEvery)
	require.NoError(t, s.stream.Problem())
	disk := memstore.New()
	_, err := Restore(t.Context(), s.place, disk.Disk, nil)
	require.NoError(t, err)
	restored, _ := disk.State.Get(pageKey(7))
	require.Equal(t, sound, restored)
}

func TestALargeStateIsSavedAtThePaceOfTheLog(t *testing.T) {
	s := withManySegments(t, false)
	s.change(1, all)
	s.save()
	require.Greater(t, float64(s.stream.saveAfter()), manySegments*pageSize/workPerByte, "the next save waits for as much log as pays for it")

	s.change(2, all)
	s.now = s.now.Add(saveEvery)
	s.advance()
	job, hurried := s.stream.busy[stateLane], manySegments*pageSize/2
	s.stream.run.logged += s.stream.logBytes/2 + int(float64(hurried)/workPerByte)
	s.stream.setPace(job)
	var firstRest int64
	require.NoError(t, job.Run(t.Context(), func() {
		if firstRest == 0 {
			firstRest = job.pace.done.Load()
		}
	}))
	require.InDelta(t, hurried, firstRest, 2*objectWork, "it rests once it has caught up with the log, and no sooner")
}

// behindProxy takes no write over a limit.
type behindProxy struct {
	objects.Store
	limit int
}

func (b *behindProxy) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > b.limit {
		return objects.ErrTooLarge
	}
	return b.Store.Put(ctx, name, data)
}

func withManySegmentsBehindProxy(t *testing.T, limit int) (*signer, *behindProxy) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	proxy := &behindProxy{s.store, limit}
	s.place.Store = proxy
	s.restart()
	s.change(0, all)
	s.play(1)
	for range 10 {
		s.wait(longestRest)
	}
	return s, proxy
}

func TestPacksAreHalvedUntilTheStoreTakesThem(t *testing.T) {
	// The first limit is nginx's default, and the last is less than the catalog.
	for limit, mostObjects := range map[int]int{1 << 20: 10, 100 << 10: 100, 30 << 10: manySegments + 10} {
		s, _ := withManySegmentsBehindProxy(t, limit)
		require.NoError(t, s.stream.Problem())
		s.save()
		count, _ := s.segmentObjects()
		require.Less(t, count, mostObjects)
	}
}

func TestASegmentThatIsTooLargeAloneLeavesOthersPacked(t *testing.T) {
	s, proxy := withManySegmentsBehindProxy(t, 1<<20)
	pages, err := checkpoint.Open(s.disk.State)
	var batch store.Batch
	batch.Set(pageKey(500), make([]byte, proxy.limit))
	s.must(errors.Join(err, pages.Write(&batch)))
	pages.Seal()
	s.must(pages.Commit(1, fmt.Append(nil, s.stored), new(store.Batch)))
	s.wait(saveEvery)
	for range 10 {
		s.wait(longestRest)
	}
	require.ErrorIs(t, s.stream.Problem(), objects.ErrTooLarge)

	proxy.limit *= 2
	s.change(1, all)
	s.save()
	count, _ := s.segmentObjects()
	require.Less(t, count, 10)
}

// The signer mends the pages that the store has listed as bad.
func TestOneSaveFindsEveryDamagedPageAndWritesTheRest(t *testing.T) {
	for _, unpacked := range []bool{false, true} {
		s := newSigner(t, chartertest.New(5, 7), 0)
		s.unpacked = unpacked
		s.change(0, all)
		s.must(s.bare.State.Sync())
		for segment := 0; segment < manySegments; segment += 20 {
			require.True(t, s.bare.Rot(pageKey(segment)))
		}
		s.play(1)
		require.True(t, store.IsBadValue(s.stream.Problem()))
		require.False(t, s.stream.Whole())
		require.Len(t, s.bare.State.TakeBadKeys(), manySegments/20)

		s.bare.Heal()
		s.wait(longestRest)
		require.NoError(t, s.stream.Problem())
		require.Less(t, s.stream.run.checkpoint.written, manySegments*pageSize/10)
		s.save()
	}
}

func TestADamagedDiskLeavesTheLastSaveInForce(t *testing.T) {
	s := withManySegments(t, false)
	last := s.stream.run.checkpoint
	s.change(1, all)
	s.must(s.bare.State.Sync())
	require.True(t, s.bare.Rot(pageKey(7)))
	s.wait(saveEvery)
	require.True(t, store.IsBadValue(s.stream.Problem()))
	require.Same(t, last, s.stream.run.checkpoint)
	s.checkRestores()
}
