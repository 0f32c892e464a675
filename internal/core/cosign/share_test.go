package cosign

import (
	"runtime"
	"testing"

	"quorate/internal/base/codec"
)

// A liar may wrap one share that is kept in many that are not.
func TestAKeptShareDoesNotKeepItsMessage(t *testing.T) {
	data := AppendShares(nil, []Share{{0, make(Signatures, maxShareSignatures-1)}, {1, make(Signatures, 1)}})
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	kept, before := make([]Share, 200), live()
	for i := range kept {
		kept[i] = ReadShares(codec.NewReader(data))[1]
	}
	if each := (live() - before) / int64(len(kept)); each > 4<<10 {
		t.Errorf("a share of one signature holds %d bytes", each)
	}
	runtime.KeepAlive(kept)
}
