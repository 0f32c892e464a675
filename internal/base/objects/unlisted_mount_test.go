package objects_test

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/lab/knownbug"
)

// The empty mount point lies in the data's own tree, and no table lists it.
func TestAnUnlistedMountThatIsMissingBesideTheDataIsNoticed(t *testing.T) {
	knownbug.Expect(t, "the backup was made on the data's own disk")
	mount, host := t.TempDir(), objects.Host{Data: t.TempDir()}
	err := objects.NewFolder(filepath.Join(mount, "backups"), "group/1", host).Prepare(t.Context(), false, "log")
	if made, _ := os.ReadDir(mount); err == nil && len(made) > 0 {
		t.Error("the backup was made on the data's own disk")
	}
}

// A folder that its operator has just made for a trial on one disk looks the same.
func TestAnUnlistedMountPointThatIsTheBackupsFolderIsNoticed(t *testing.T) {
	knownbug.Expect(t, "the backup was made on the data's own disk")
	if objects.NewFolder(t.TempDir(), "group/1", objects.Host{Data: t.TempDir()}).Prepare(t.Context(), false, "log") == nil {
		t.Error("the backup was made on the data's own disk")
	}
}
