package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/treasury/ids"
)

// The file may have been copied from the wrong page, and would keep that after the state is mended.
func TestAWrongPageOfTheIDIndexTakesTheFileOfFiltersWithIt(t *testing.T) {
	const idIndex, records = "\x17\x00\x02", "\x18\x00\x00"
	for space, dropped := range map[string]bool{idIndex: true, records: false} {
		r, dir := serving(t, group), t.TempDir()
		r.cfg.Filters = ids.NewBudget(0).NewCache(dir, nil, r.disk.State, r.cfg.Log)
		path, key := filepath.Join(dir, "filters"), []byte(space+"\x00\x00\x00\x00\x00\x00\x00\x00")
		var wrong store.Batch
		wrong.Set(key, []byte("not what the manifest lists"))
		if err := errors.Join(os.WriteFile(path, nil, 0o600), r.disk.State.Write(&wrong)); err != nil {
			t.Fatal(err)
		}
		r.noteBadKey(key)
		r.repair(start)
		if _, err := os.Stat(path); r.err != nil || r.running != nil || errors.Is(err, fs.ErrNotExist) != dropped {
			t.Errorf("after a wrong page in %q: %v; the file: %v", space, r.err, err)
		}
	}
}
