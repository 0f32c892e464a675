package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

// It can't be parallel, since the limit is the whole process's.
func TestTheMemoryLimitLeavesRoomAboveWhatIsInUse(t *testing.T) {
	const held = 256 << 20
	ctx, stop := context.WithCancel(t.Context())
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer stop()
	runtime.GC()
	target := memoryInUse() + held
	await := func(what string, holds func(limit int64) bool) {
		for deadline := time.Now().Add(time.Minute); !holds(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the limit is %d, and the target %d", what, debug.SetMemoryLimit(-1), target)
			}
		}
	}
	limitMemory(ctx, target)
	calls := make([]byte, 2*held)
	await("past the target", func(limit int64) bool { return limit >= 2*held+leastRoom })
	runtime.KeepAlive(calls)
	await("back under it", func(limit int64) bool { return limit == target })
}
