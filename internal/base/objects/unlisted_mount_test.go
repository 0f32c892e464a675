package objects_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/objects"
)

// An empty mount point that no table lists looks like any other folder, on whichever disk it lies.
func TestAStoreNeverMakesItsOwnFolder(t *testing.T) {
	for _, folder := range []string{"", "backups"} {
		mount := t.TempDir()
		f := objects.NewFolder(filepath.Join(mount, folder), "group/1", "")
		err := f.Prepare(t.Context(), false, "log")
		if made, _ := os.ReadDir(mount); len(made) > 0 || !strings.Contains(fmt.Sprint(err), "quorate backup init") {
			t.Errorf("it has made %v, and says %v", made, err)
		}
		if err := errors.Join(os.MkdirAll(f.String(), 0o700), f.Prepare(t.Context(), false, "log")); err != nil {
			t.Errorf("a folder that a command or an earlier release has made gives %v", err)
		}
	}
}
