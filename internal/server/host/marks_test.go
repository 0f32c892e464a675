package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

func testMarks(t *testing.T) marks {
	seat := config.Seat{Treasury: &directory.Treasury{Charter: chartertest.New(2, 3).Charter}, KeyFile: filepath.Join(t.TempDir(), "key")}
	return marks{t.TempDir(), seat}
}

func TestEveryMarkMovesWithItsKey(t *testing.T) {
	for lost := range 2 { // either file is enough
		from := testMarks(t)
		var want []string
		for _, m := range []mark{from.ofCharter(ended), from.ofCharter(upgraded), from.ofAddress(heldBy + "testnet4")} {
			_, err := m.write([]byte(filepath.Base(m[0])))
			require.NoError(t, errors.Join(err, os.Remove(m[lost])))
			want = append(want, filepath.Base(m[0]))
		}
		for _, anothers := range []string{from.seat.KeyFile + ".key.ENDED-0123456789abcdef", from.data + "/ENDED-0123456789abcdef"} {
			require.NoError(t, os.WriteFile(anothers, nil, 0o600))
		}
		to := t.TempDir()
		require.NoError(t, CopyMarks(from.data, from.seat, filepath.Join(to, "key")))
		for _, name := range want {
			text, _ := os.ReadFile(filepath.Join(to, name))
			require.Equal(t, name, string(text))
		}
		carried, _ := os.ReadDir(to)
		require.Len(t, carried, len(want))
	}
}
