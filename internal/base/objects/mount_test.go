package objects_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/objects"
)

func TestAMountThatIsMissingAtTheFirstSaveIsNoticed(t *testing.T) {
	mount := t.TempDir()
	for _, root := range []string{mount, filepath.Join(mount, "backups")} {
		err := objects.NewFolder(root, "group/1").Prepare(t.Context(), "log")
		if made, _ := os.ReadDir(mount); !errors.Is(err, objects.ErrUnmarked) || len(made) > 0 {
			t.Errorf("the backup was made on the disk beneath: %v, %v", made, err)
		}
	}
}
