package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/identity/charter/chartertest"
)

func (s *signer) at(root string) Place {
	return Place{objects.NewFolder(root, "group/1", ""), s.place.Committee, s.place.Member}
}

func inFolder(t *testing.T) (s *signer, root string) {
	s, root = newSigner(t, chartertest.New(5, 7), 0), filepath.Join(t.TempDir(), "backup")
	s.place = s.at(root)
	s.must(os.MkdirAll(s.place.Store.String(), 0o700))
	s.restart()
	s.play(2)
	return s, root
}

func isCopy(t *testing.T, p Place) bool {
	disk := memstore.New()
	contents, err := Restore(t.Context(), p, disk.Disk, nil)
	require.NoError(t, err)
	require.Equal(t, "a claim", string(disk.Facts.Get(store.Copied)), "peers could not refute it")
	return contents.Copy
}

func TestACopyOfABackupIsCalledOneAndKeepsItsClaim(t *testing.T) {
	s, root := inFolder(t)
	s.must(errors.Join(os.CopyFS(root+".copy", os.DirFS(root)), os.Rename(root, root+".renamed")))
	require.True(t, isCopy(t, s.at(root+".copy")))
	require.False(t, isCopy(t, s.at(root+".renamed")))

	before := s.stream.origin
	s.place = s.at(root + ".renamed")
	s.restart()
	s.play(1)
	require.Equal(t, before, s.stream.origin)
}

// The backup began in a local folder, and went on in a copy that was mounted over that.
func TestAnEarlierBackupBeneathAMountIsNotTheBackup(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s, root := inFolder(t)
		s.must(errors.Join(os.Rename(root, root+".beneath"), os.CopyFS(root, os.DirFS(root+".beneath"))))
		s.restart()
		s.play(1)
		require.False(t, isCopy(t, s.place))

		if s.must(errors.Join(os.Rename(root, root+".away"), os.Rename(root+".beneath", root))); restarts {
			s.restart()
		}
		s.play(1)
		s.wait(longestRest)
		require.ErrorIs(t, s.stream.Problem(), errEarlierFolder)
		require.Less(t, s.backed, s.round)

		s.must(os.RemoveAll(filepath.Join(s.place.Store.String(), logKind)))
		s.wait(longestRest)
		require.Equal(t, s.round, s.backed)
		s.checkRestores()
	}
}

func TestAnOriginDoesNotHoldForAPlaceThatAnEarlierReleaseNoted(t *testing.T) {
	s, root := inFolder(t)
	disk := memstore.New()
	s.must(disk.Facts.Put(s.at(root + ".first").facts(objects.Identity{Name: "first"})))
	s.must(disk.Facts.Put(store.Changes{factPlace: s.place.hash()}))
	stream, _ := NewStream(s.place, s.stream.key, disk.Disk, 0)
	found, err := s.place.survey(t.Context(), stream.used, stream.origin)
	require.NoError(t, err)
	require.False(t, found.unknown)
}
