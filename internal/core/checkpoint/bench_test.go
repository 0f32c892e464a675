package checkpoint

import (
	"encoding/binary"
	"flag"
	"runtime"
	"testing"
	"time"

	"quorate/internal/base/store"
)

var benchSegments = flag.Int("segments", 500_000, "entries in the benchmark's manifest; day 100 has 5.5 million")

// BenchmarkOldManifest times a start, dropping the runs of the largest merge of ids, and serving the manifest.
// The store has the entries, and no pages. Run it with -benchtime 1x.
func BenchmarkOldManifest(b *testing.B) {
	const dropped, chunk = 80 << 10, 2 << 20
	key := func(n int) []byte { return binary.BigEndian.AppendUint64([]byte{0x18, 0, 0}, segmentKeys*uint64(n)) }
	cache := store.NewCache(128<<20, 1)
	defer cache.Close()
	folder := must(store.Open(b.TempDir(), store.Options{Cache: cache}))
	defer func() { check(folder.Close()) }()
	disk, batch := folder.State, new(store.Batch)
	for n := range *benchSegments {
		if storeEntry(batch, prefixManifest, Segment{ID: string(key(n)), Size: 1}); n%10_000 == 0 || n == *benchSegments-1 {
			check(disk.Write(batch))
			batch.Reset()
		}
	}
	timed := func(unit string, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(time.Since(start).Seconds()*1000, unit)
	}
	var s *Store
	commit := func() { check(s.Commit(len(s.layers)-1, []byte("a certificate"), new(store.Batch))) }
	open := func() { s = must(Open(disk)); s.Summary() }
	timed("first-start-ms", open)
	commit()
	timed("start-ms", open)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	drop := func(from, to int) func() {
		return func() {
			batch.Reset()
			batch.DeleteRange(key(from), key(to))
			check(s.Write(batch))
			s.Seal()
			s.Summary()
			commit()
		}
	}
	timed("small-drop-ms", drop(*benchSegments-4, *benchSegments))
	timed("large-drop-ms", drop(0, dropped))
	timed("serve-ms", func() {
		var reader ManifestReader
		must(reader.ReadOutline(disk, 0, chunk))
		for _, b := range reader.branches.branches {
			must(reader.ReadBranches(disk, []string{b.prefix}, 0, chunk))
		}
	})
}
