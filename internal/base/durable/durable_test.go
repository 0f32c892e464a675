package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestBothWaysToALinkedFolderAreSynced(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(top)
	if err := errors.Join(os.MkdirAll("mnt/disk/data", 0o700), os.MkdirAll("var/lib", 0o700), os.Symlink("../../mnt/disk", "var/lib/link")); err != nil {
		t.Fatal(err)
	}
	var synced []string
	err = syncName("var/lib/link/data/", func(folder string) error {
		synced = append(synced, folder)
		return syncFolder(folder)
	})
	for _, want := range []string{"mnt/disk", "mnt", "var/lib", "var", ".", ".."} {
		if err != nil || !slices.Contains(synced, filepath.Join(top, want)) {
			t.Errorf("%s is not among %q: %v", want, synced, err)
		}
	}
}

func TestOnlyAFolderThatCanNeverBeSyncedIsPassedOver(t *testing.T) {
	for cause, want := range map[error]error{syscall.EACCES: nil, syscall.EROFS: nil, syscall.EINVAL: nil, syscall.EIO: syscall.EIO} {
		last := ""
		err := SyncAbove("/home/other/data", func(folder string) error {
			if last = folder; folder == "/home" {
				return &fs.PathError{Op: "sync", Path: folder, Err: cause}
			}
			return nil
		})
		if !errors.Is(err, want) || (err == nil && last != "/") {
			t.Errorf("after %q it ended at %s with %v", cause, last, err)
		}
	}
}
