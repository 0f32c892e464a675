package objects

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFolderWithoutALastingNumberIsKnownByItsPath(t *testing.T) {
	of := func(dir string) Identity {
		id, err := identify(dir, false)
		require.NoError(t, err)
		return id
	}
	dir := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.Mkdir(dir, 0o700))
	before := of(dir)
	require.NoError(t, os.Rename(dir, dir+".other")) // as a new mount does, give its number to another
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.True(t, before.Is(of(dir)))
	require.False(t, before.Is(of(dir+".other")))
}
