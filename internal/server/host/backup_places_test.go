package host

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects"
	core "quorate/internal/core/group"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/config"
)

var (
	oldDisk, newDisk = objects.Identity{Name: "inode 12", Born: 1}, objects.Identity{Name: "inode 12", Born: 2}
	errStoreDown     = errors.New("down")
)

// onOldDisk returns the places of a signer that has used one store, and that store's name.
func onOldDisk(t *testing.T) (*backupPlaces, string) {
	p := &backupPlaces{marks: testMarks(t), folder: t.TempDir(), present: config.BackupAddress{Place: t.TempDir()}}
	require.NoError(t, p.Adopt(t.Context(), oldDisk, nil))
	return p, storeName(addressName(p.present), oldDisk)
}

func storeAnswers(err error) core.Disclaimer {
	return func(context.Context, objects.Store, objects.Identity) error { return err }
}

// A place on a hung mount never answers.
func TestALeftPlaceIsMarkedFromBeforeItIsAskedUntilItIsTold(t *testing.T) {
	p, name := onOldDisk(t)
	mark := p.marks.left(name)
	p.present = config.BackupAddress{}
	for _, answer := range []error{errStoreDown, nil} {
		require.ErrorIs(t, p.Leave(t.Context(), objects.Identity{}, func(context.Context, objects.Store, objects.Identity) error {
			require.FileExists(t, mark[0])
			return answer
		}), answer)
		_, set, err := mark.read()
		require.NoError(t, err)
		require.Equal(t, answer != nil, set)
	}
}

func TestAStoreCountsOnlyOnceTheLastIsMarkedBesideTheKeyOrTold(t *testing.T) {
	for way, mend := range map[string]func(p *backupPlaces, name string) (answer error){
		"told":      func(*backupPlaces, string) error { return nil },
		"destroyed": func(p *backupPlaces, name string) error { return errors.Join(os.Remove(p.file(name)), errStoreDown) },
		"marked": func(p *backupPlaces, _ string) error {
			return errors.Join(os.Mkdir(filepath.Dir(p.marks.seat.KeyFile), 0o700), errStoreDown)
		},
	} {
		p, name := onOldDisk(t)
		require.NoError(t, os.Remove(filepath.Dir(p.marks.seat.KeyFile))) // even root can't write there
		require.ErrorContains(t, p.Adopt(t.Context(), newDisk, storeAnswers(errStoreDown)), p.marks.left(name)[0])
		want := map[string]error{"told": errBeginAgain}[way] // it may have written to the present store
		require.ErrorIs(t, p.Adopt(t.Context(), newDisk, storeAnswers(mend(p, name))), want, way)
		require.NoError(t, p.Adopt(t.Context(), newDisk, storeAnswers(errStoreDown)), way)
	}
}

// The old disk has been away since before the upgrade, so only the mark can make its backup a copy.
func TestAnUnreachedDiskOf050IsMarkedWhenAnotherTakesItsPath(t *testing.T) {
	const unmarked = "the old disk has no mark"
	knownbug.Expect(t, unmarked)
	p := &backupPlaces{marks: testMarks(t), folder: t.TempDir(), present: config.BackupAddress{Place: t.TempDir()}}
	old := p.unidentified()
	require.NoError(t, p.note(old))
	require.NoError(t, p.Adopt(t.Context(), newDisk, storeAnswers(errStoreDown)))
	require.FileExists(t, p.marks.left(old.name)[0], unmarked)
	_ = p.Leave(t.Context(), newDisk, storeAnswers(nil)) // the new disk answers for it; a warning would be right
	require.FileExists(t, p.marks.left(old.name)[0], unmarked)
}

func TestOnlyAVanishedStoreWithThePresentIdentityWasRenamed(t *testing.T) {
	for id, want := range map[objects.Identity]error{oldDisk: nil, newDisk: fs.ErrNotExist} {
		p, _ := onOldDisk(t)
		p.present.Place += ".renamed"
		require.ErrorIs(t, p.Leave(t.Context(), id, storeAnswers(errStoreDown)), errStoreDown)
		require.ErrorIs(t, p.Leave(t.Context(), id, storeAnswers(fs.ErrNotExist)), want)
	}
}
