package backup

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/identity/charter/chartertest"
)

// bucket is a store without links that takes one write a second for a name, and none above a size.
type bucket struct {
	objects.Store
	signer  *signer
	largest int
	headAt  time.Time
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	if name == headName {
		if b.signer.now.Sub(b.headAt) < time.Second {
			b.signer.t.Error("the head is written twice in a second")
		}
		b.headAt = b.signer.now
	}
	return b.Store.Put(ctx, name, data)
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > b.largest {
		return objects.ErrTooLarge
	}
	return b.Store.Create(ctx, name, data)
}

func inBucket(t *testing.T) (*signer, *bucket) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	b := &bucket{Store: s.store, signer: s, largest: 1 << 30}
	s.place.Store = b
	s.restart()
	return s, b
}

func (s *signer) head() *entry {
	head, err := s.place.readEntry(s.t.Context(), headName)
	s.must(err)
	return head
}

func TestABucketsHeadFollowsWithinASecondAndHoldsNoRoundUp(t *testing.T) {
	s, _ := inBucket(t)
	for range 100 {
		s.now = s.now.Add(100 * time.Millisecond)
		s.play(1)
		require.Equal(t, s.round, s.backed)
		require.LessOrEqual(t, s.round, s.head().round+10)
		s.checkRestores()
	}
	s.wait(headEvery)
	require.Equal(t, s.round, s.head().round)
	s.wait(checkEvery)
	require.NoError(t, s.stream.Problem())
}

func TestAHeadThatFailsIsReportedAndEndsNoRun(t *testing.T) {
	s, _ := inBucket(t)
	s.play(3)
	s.now = s.now.Add(headEvery)
	s.advance()
	refused := errors.New("refused")
	s.finish(0, refused)
	s.play(1)
	require.Equal(t, s.round, s.backed)
	require.ErrorIs(t, s.stream.Problem(), refused)
	s.wait(headEvery)
	require.NoError(t, s.stream.Problem())
}

func TestAnOldDiskIsSeenPastALaggingHead(t *testing.T) {
	s, _ := inBucket(t)
	s.play(5)
	old := s.bare.Clone()
	s.play(20)
	require.EqualValues(t, 1, s.head().round)
	before := maps.Clone(s.store.Objects)
	s.bare, s.round, s.stored = old, 5, 0
	s.restart()
	s.settle()
	require.ErrorContains(t, s.stream.Problem(), "goes up to round 25")
	require.Equal(t, before, s.store.Objects)
}

func TestABucketsDamagedEntryIsNotTakenForATornOne(t *testing.T) {
	s, _ := inBucket(t)
	s.play(5)
	s.store.Flip(entryName(s.stream.run.written), 900)
	s.wantError("the last entry", ErrDamaged)
}

func TestEntriesAreHalvedUntilTheStoreTakesThem(t *testing.T) {
	s, b := inBucket(t)
	s.play(1)
	b.largest = len(s.store.Objects[headName]) + 30
	for range 8 {
		s.nextRound()
	}
	s.settle()
	require.ErrorIs(t, s.stream.Problem(), objects.ErrTooLarge)
	for range 3 {
		s.wait(longestRest)
	}
	require.Equal(t, s.round, s.backed)
	s.checkRestores()
}
