package objects_test

import (
	"path/filepath"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/lab/knownbug"
)

// Before the first save, nothing tells a missing mount from a folder that has yet to be made.
func TestAMountThatIsMissingAtTheFirstSaveIsNoticed(t *testing.T) {
	knownbug.Expect(t, "the backup was made on the disk beneath")
	folder := objects.NewFolder(filepath.Join(t.TempDir(), "mount", "backups"), "group/1")
	if folder.Prepare(t.Context(), false, "log") == nil {
		t.Error("the backup was made on the disk beneath")
	}
}
