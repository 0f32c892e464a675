package largest

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/server/api/wire"
)

var update = flag.Bool("update", false, "write the Python client's cases anew")

const pythonCases = "../../clients/python/tests/largest.json.gz"

func casesForPython(t *testing.T) []byte {
	files := map[string]string{}
	for _, c := range charters() {
		path, fingerprint := filepath.Join(t.TempDir(), "charter.toml"), c.Fingerprint()
		require.NoError(t, c.Save(path))
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		files[hex.EncodeToString(fingerprint[:])] = string(text)
	}
	return encode(map[string]any{
		"charters": files,
		"events":   events(),
		"records":  map[string]any{"Row": full[wire.Row](), "ScreenedDeposit": full[wire.ScreenedDeposit]()},
		"page":     wire.MaxPage,
		"cancels":  len(busiestRules(wire.PendingChange{}).PendingDecisions),
		"cancel":   longestCancel(`"`),
	})
}

func TestThePythonClientHasTheSameCases(t *testing.T) {
	want := casesForPython(t)
	if *update {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, _ = w.Write(want) // a buffer can't fail
		require.NoError(t, w.Close())
		require.NoError(t, os.WriteFile(pythonCases, packed.Bytes(), 0o644))
	}
	packed, err := os.ReadFile(pythonCases)
	require.NoError(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	got, err := io.ReadAll(r)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "the cases have changed: run go test ./test/largest -update, and then the Python client's test_largest.py")
}
