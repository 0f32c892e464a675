package objects_test

import (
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
