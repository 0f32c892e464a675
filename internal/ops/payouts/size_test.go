package payouts

import (
	"runtime"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
)

func TestAFileOfOneHugeRowIsRefusedInLittleMemory(t *testing.T) {
	const header, size = "id,address,amount\n", 8 << 20
	for text, want := range map[string]string{
		header + strings.Repeat(",", size):               "row 2: the row is longer",
		header + "\n\"" + strings.Repeat("a,\n", size/3): "row 3: the row is longer",
		"May\n" + strings.Repeat("a;", size/2) + header:  "row 2: the row is longer",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Read(strings.NewReader(text), bitcoin.Regtest)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), want) || used > 10*size {
			t.Errorf("%.30q: %.200v, after %d MiB", text, err, used>>20)
		}
	}
}
