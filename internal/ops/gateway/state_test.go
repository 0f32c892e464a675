package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACursorIsStoredExactlyWhenItChanges(t *testing.T) {
	for _, p := range []progress{
		{At: 1}, {First: 1}, {Key: "k"}, {Followed: []uint32{1}},
		{Behind: map[uint32]uint64{1: 1, 2: 1, 3: 1, 4: 1}}, {Names: map[uint32]string{1: "shop"}},
	} {
		c := &Cursor{path: filepath.Join(t.TempDir(), CursorFile)}
		require.NoError(t, c.store(p))
		require.NoError(t, os.Remove(c.path), "%+v", p)
		require.NoError(t, c.store(p))
		require.NoFileExists(t, c.path)
	}
}
