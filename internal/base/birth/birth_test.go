package birth

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatIsMadeAgainHasAnotherGeneration(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	write := func() uint64 {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		number, err := generation(path)
		require.NoError(t, err)
		return number
	}
	first := write()
	if first == 0 {
		t.Skip("this file system tells no generations")
	}
	require.Equal(t, first, write())
	require.NoError(t, os.Remove(path))
	require.NotEqual(t, first, write())
}
