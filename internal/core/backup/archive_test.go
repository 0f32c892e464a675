package backup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/identity/charter/chartertest"
)

// settleSegment adds a settled segment to the signer's state.
func (s *signer) settleSegment() checkpoint.Segment {
	pages, err := checkpoint.Open(s.disk.State)
	var batch store.Batch
	batch.Set([]byte("old\x00"), []byte("a record"))
	checkpoint.Settled{{From: "old\x00", To: "old\x40"}}.Declare(&batch)
	s.must(errors.Join(err, pages.Write(&batch)))
	pages.Seal()
	s.must(pages.Commit(1, []byte("certificate"), new(store.Batch)))
	segment, err := checkpoint.Listed(s.disk.State, "old\x00")
	s.must(err)
	return segment
}

// sieve says that it has written an object of the archive, and has not.
type sieve struct{ objects.Store }

func (s sieve) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, archiveKind) {
		return nil
	}
	return s.Store.Put(ctx, name, data)
}

func TestASegmentIsArchivedOnlyOnceItWasReadBack(t *testing.T) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	segment := s.settleSegment()
	s.place.Store = sieve{s.store}
	s.restart()
	s.play(5)
	require.Empty(t, s.stream.TakeArchived(1))
	require.ErrorIs(t, s.stream.Problem(), ErrCut)

	s.place.Store = s.store
	s.restart()
	s.wait(time.Minute)
	require.Equal(t, []checkpoint.Segment{segment}, s.stream.TakeArchived(2))
}

func TestTheArchiveOutlastsSweepsAndStaysOutOfARestore(t *testing.T) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	segment := s.settleSegment()
	s.play(5)
	s.must(checkpoint.Evict(s.disk.State, s.stream.TakeArchived(1)))
	s.play(100)
	_, err := Verify(t.Context(), s.place, true)
	require.NoError(t, err)

	delete(s.store.Objects, hashName(archiveKind, segment.Hash))
	_, err = Verify(t.Context(), s.place, false)
	require.ErrorIs(t, err, ErrCut)
	disk := memstore.New()
	_, err = Restore(t.Context(), s.place, disk.Disk, nil)
	require.NoError(t, err)
	pages, err := checkpoint.Open(disk.State)
	require.NoError(t, err)
	_, err = pages.Get([]byte(segment.ID))
	require.Equal(t, &checkpoint.Absent{Segment: segment}, err)
}

func TestASaveKeepsASegmentThatIsDamagedOnTheDisk(t *testing.T) {
	s := newSigner(t, chartertest.New(5, 7), 0)
	write := func(record string) {
		var batch store.Batch
		batch.Set([]byte("old\x00"), []byte(record))
		s.must(s.bare.State.Write(&batch))
	}
	write("a record")
	s.must(checkpoint.Index(s.bare.State))
	s.play(1)
	segment := s.settleSegment()
	write("a rEcord")
	s.wait(saveEvery)
	_, err := s.place.Recall(t.Context(), segment)
	require.NoError(t, err)
}
