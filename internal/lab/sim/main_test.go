package sim

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// A run keeps little and makes much garbage, so collecting less often saves a fifth of its time.
// The limit is soft, and keeps a few runs with the largest blocks from taking five times their memory.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(int64(1+runtime.GOMAXPROCS(0)) << 30)
	m.Run()
}
