package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/ids"
)

// The file may have been copied from the wrong page, and would keep that after the state is mended.
func TestAWrongPageOfTheIDIndexTakesTheFileOfFiltersWithIt(t *testing.T) {
	const idIndex, records = "\x17\x00\x02", "\x18\x00\x00"
	for space, dropped := range map[string]bool{idIndex: true, records: false} {
		disk := memstore.New().Disk
		state := &suspicious{KV: disk.State}
		disk.State = state
		r, dir := foundedOn(t, seven, 0, start, disk), t.TempDir()
		r.cfg.Filters = ids.NewBudget(0).NewCache(dir, nil, state, r.cfg.Log)
		path, key := filepath.Join(dir, "filters"), []byte(space+"\x00\x00\x00\x00\x00\x00\x00\x00")
		var wrong store.Batch
		wrong.Set(key, []byte("not what the manifest lists"))
		if err := errors.Join(os.WriteFile(path, nil, 0o600), state.Write(&wrong)); err != nil {
			t.Fatal(err)
		}
		state.bad = [][]byte{key}
		_, _ = r.Advance(start)
		if _, err := os.Stat(path); r.Err() != nil || r.running != nil || errors.Is(err, fs.ErrNotExist) != dropped {
			t.Errorf("after a wrong page in %q: %v; the file: %v", space, r.Err(), err)
		}
	}
}

// suspicious is a state that reports chosen keys as bad.
type suspicious struct {
	store.KV
	bad [][]byte
}

func (s *suspicious) TakeBadKeys() (bad [][]byte) {
	bad, s.bad = s.bad, nil
	return bad
}
