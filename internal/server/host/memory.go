package host

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// leastRoom is what a signer may always allocate between two collections. With less, it spends its time on
// collecting, more calls wait, and those leave it still less.
const leastRoom = 64 << 20

// limitMemory keeps the runtime's limit at the target, or [leastRoom] above what is in use if that is more, until ctx ends.
func limitMemory(ctx context.Context, target int64) {
	if ctx.Err() != nil {
		return
	}
	debug.SetMemoryLimit(max(target, memoryInUse()+leastRoom))
	runtime.AddCleanup(new(*byte), func(struct{}) { limitMemory(ctx, target) }, struct{}{}) // after the next collection
}

// memoryInUse is the part of the limit that no collection would free: the live heap, the stacks and the runtime's own.
func memoryInUse() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	live, total, objects, free, released := 0, 1, 2, 3, 4
	size := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return size(live) + size(total) - size(objects) - size(free) - size(released)
}
