package objects_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/lab/knownbug"
)

// wantRefusedBesideTheData tries an empty mount point that lies in the data's own tree, and that no table lists.
func wantRefusedBesideTheData(t *testing.T, folder string, trial bool) {
	mount, host := t.TempDir(), objects.Host{Data: t.TempDir(), Trial: trial}
	f := objects.NewFolder(filepath.Join(mount, folder), "group/1", host)
	err := f.Prepare(t.Context(), false, "log")
	if made, _ := os.ReadDir(mount); err == nil || len(made) > 0 {
		t.Error("the backup was made on the data's own disk")
	}
	if err := errors.Join(os.MkdirAll(f.String(), 0o700), f.Prepare(t.Context(), false, "log")); err != nil {
		t.Errorf("a folder that its operator or an earlier release has made gives %v", err)
	}
}

func TestAnUnlistedMountThatIsMissingBesideTheDataIsNoticed(t *testing.T) {
	wantRefusedBesideTheData(t, "backups", false)
}

func TestAnUnlistedMountPointThatIsTheBackupsFolderIsNoticed(t *testing.T) {
	wantRefusedBesideTheData(t, "", false)
}

// A folder that its operator has just made for a trial on one disk looks the same.
func TestATrialsUnlistedMountIsNoticed(t *testing.T) {
	knownbug.Expect(t, "the backup was made on the data's own disk")
	wantRefusedBesideTheData(t, "", true)
}
