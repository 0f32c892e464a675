package ids

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

var (
	benchIDs = flag.Uint64("ids", 1<<28, "ids in the benchmark's index; its file takes 2 bytes for each")
	benchDir = flag.String("dir", "", "a folder that keeps the benchmark's file for later runs")
)

// mimic stands in for a store with an index of any size. Its filters are real ones, but repeat, and its blocks are
// empty. It keeps nothing, and counts reads.
type mimic struct {
	store.KV
	filters [2][]filter // of large runs, and of small ones
	reads   int
}

func newMimic() *mimic {
	m := new(mimic)
	for i := range 2 * 1021 {
		f := make(filter, (2+2*(i%2))*segmentIDs)
		for range segmentIDs {
			f.add(rand.Uint64())
		}
		m.filters[i%2] = append(m.filters[i%2], f)
	}
	return m
}

// mimicSnapshot is for the file's writer, and has only the runs that x has.
type mimicSnapshot struct {
	*mimic
	x *Index
}

func (m *mimic) Sync() error  { return nil }
func (m *mimic) Close() error { return nil }

func (m *mimic) Get(key []byte) (page []byte, err error) {
	err = m.Scan(key, nil, func(_, value []byte) bool { page = value; return false })
	return page, err
}

func (m *mimic) Scan(from, _ []byte, each func(key, value []byte) bool) error {
	part, key, page := int(binary.BigEndian.Uint16(from[1:])), slices.Clone(from), []byte{}
	for m.reads++; ; binary.BigEndian.PutUint64(key[3:], binary.BigEndian.Uint64(key[3:])+1) {
		if filters := m.filters[filterBytes((part-1)/2)/4]; part%2 == 0 {
			page = filters[binary.BigEndian.Uint64(key[3:])%uint64(len(filters))]
		}
		if !each(key, page) {
			return nil
		}
	}
}

func (s mimicSnapshot) Snapshot() store.Snapshot { return s }

func (s mimicSnapshot) Get(key []byte) ([]byte, error) {
	level := (int(binary.BigEndian.Uint16(key[1:])) - 1) / 2
	if binary.BigEndian.Uint64(key[3:])*segmentIDs >= s.x.finished(level)*s.x.runSize(level) {
		return nil, nil
	}
	return s.mimic.Get(key)
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNewID looks up new ids, 100 to an epoch, with a real file that the kernel's cache lacks. The store's
// reads are counted, but not timed. For day 100:
//
//	taskset -c 0 go test ./internal/core/treasury/ids -run - -bench NewID -benchtime 100000x -ids 17280000000
func BenchmarkNewID(b *testing.B) {
	dir, disk := *benchDir, newMimic()
	if dir == "" {
		dir = b.TempDir()
	}
	x := Open(paged.New(disk), 1, *benchIDs>>tableBits<<tableBits)
	b.Run("no file", func(b *testing.B) { benchmarkLookups(b, x, disk, false) })
	cache, cpu := NewBudget(DefaultBudget).NewCache(dir, nil, mimicSnapshot{newMimic(), x}, slog.Default()), processTime()
	defer func() { _ = cache.Close() }()
	cache.cached = math.MaxInt64
	x.Use(cache)
	x.refresh(true)
	cache.Wait()
	b.Logf("rows of %d bytes; writing the file took %v of CPU", cache.file.Load().rowSize, processTime()-cpu)
	b.Run("in turn", func(b *testing.B) { benchmarkLookups(b, x, disk, false) })
	b.Run("overlapped", func(b *testing.B) { benchmarkLookups(b, x, disk, true) })
	_, cache.cached = cache.Close(), 0
	x.Use(cache)
	b.Run("direct", func(b *testing.B) { benchmarkLookups(b, x, disk, true) })
}

func benchmarkLookups(b *testing.B, x *Index, disk *mimic, overlap bool) {
	hashes := make([]uint64, 100)
	epoch := func() {
		for i := range hashes {
			hashes[i] = rand.Uint64()
		}
		if overlap {
			x.Expect(hashes...)
		}
		for group := range slices.Chunk(hashes, 32) {
			x.Prefetch(group)
			for _, hash := range group {
				x.Find(hash, func(uint64) bool { return false })
			}
		}
	}
	for range 1000 { // the filters in memory are read
		epoch()
	}
	if file, err := os.Open(x.cache.path()); err == nil {
		_, _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()
	}
	disk.reads = 0
	cpu := processTime()
	for i := 0; b.Loop(); i++ {
		if i%len(hashes) == 0 {
			epoch()
		}
	}
	b.ReportMetric(float64(processTime()-cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(disk.reads)/float64(b.N), "store-reads/op")
}
