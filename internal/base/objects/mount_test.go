package objects_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/mounts"
	"quorate/internal/base/objects"
)

func TestAMountThatIsMissingAtTheFirstSaveIsNoticed(t *testing.T) {
	mount, table := t.TempDir(), filepath.Join(t.TempDir(), "fstab")
	if err := os.WriteFile(table, []byte("LABEL=backup "+mount+" ext4 nofail 0 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, root := range []string{mount, filepath.Join(mount, "backups")} {
		err := objects.NewFolder(root, "group/1", mounts.Table(table)).Prepare(t.Context(), false, "log")
		if made, _ := os.ReadDir(mount); err == nil || len(made) > 0 {
			t.Errorf("the backup was made on the disk beneath: %v, %v", made, err)
		}
	}
}

func TestAnOlderBackupBeneathAListedMountIsNotUsed(t *testing.T) {
	mount, table := t.TempDir(), filepath.Join(t.TempDir(), "fstab")
	f := objects.NewFolder(mount, "group/1", mounts.Table(table))
	if err := errors.Join(os.MkdirAll(f.String(), 0o700), f.Prepare(t.Context(), false, "log"), os.WriteFile(table, []byte("nas:/ "+mount+" nfs\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if f.Prepare(t.Context(), true, "log") == nil {
		t.Error("the backup goes on beneath the mount")
	}
}
