package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"quorate/internal/base/openfiles"
)

// Cache is the memory and the open tables that the folders of one process share.
type Cache struct {
	blocks   *pebble.Cache
	tables   *pebble.FileCache
	memtable int64
	readers  int // how many more volumes than leastReaders each store keeps open
}

const leastReaders, mostReaders = 3, 256

// NewCache returns a cache that keeps about size bytes of recently read data for the given number
// of groups. Their write buffers take up to half as much again, or 512 KiB a group if that is more.
// Memory is taken only as it is used.
func NewCache(size int64, groups int) *Cache {
	n := int64(max(groups, 1))
	// A stall lasts as long as it takes to flush one memtable.
	memtable := min(max(size/(4*n), 256<<10), 8<<20)
	// Pebble charges each store's two memtables to the cache.
	blocks := pebble.NewCache(size + 2*n*memtable)
	// Coins are read from all over the volumes, so those get some of the tables' files.
	files := openfiles.Tables(openfiles.Limit())
	more := min(files/4/int(n), mostReaders-leastReaders)
	return &Cache{blocks, pebble.NewFileCache(int(min(n, 4)), files-more*int(n)), memtable, more}
}

// volumeSize returns the size at which a store ends a volume: see also [cycle.flushesAt].
// All signers of a group write the same bytes, so with equal sizes they would all
// flush and compact in the same instant, and leave no quorum that is free to run rounds.
func (c *Cache) volumeSize() uint64 { return uint64(4*c.memtable - rand.Int64N(c.memtable)) }

// Close frees the cache once the folders that use it are closed.
func (c *Cache) Close() {
	c.tables.Unref()
	c.blocks.Unref()
}

func pebbleOptions(o Options, b *breaker, beforeTable func() error) *pebble.Options {
	compactions := new(cycle)
	options := &pebble.Options{
		FS:        shield{o.FS, b, beforeTable, compactions},
		Cache:     o.Cache.blocks,
		FileCache: o.Cache.tables,
		Merger:    tallyMerger,
		Logger:    pebbleLogger{o.Log, b},
		// Named, so that a newer Pebble doesn't change the format unasked.
		FormatMajorVersion: pebble.FormatTableFormatV6,

		DisableWAL:                  true, // the volumes are the log
		MemTableSize:                uint64(o.Cache.memtable),
		MemTableStopWritesThreshold: 4,
		// Every flush spans the whole index, so a compaction rewrites it all. Pebble counts two for a flush.
		L0CompactionThreshold: 2 * flushesInCompaction,
		// In effect never: a write that waits for compactions would hang if they failed.
		// A backlog slows reads, and that slows intake.
		L0StopWritesThreshold: 1000,
		MaxManifestFileSize:   4 << 20,

		EventListener: &pebble.EventListener{
			CompactionBegin: func(info pebble.CompactionInfo) {
				if len(info.Input) > 0 && info.Input[0].Level == 0 {
					compactions.begin(info.Input)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = b.trip(damage("%s: %v", info.Path, info.Details)) },
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) {
					_ = b.trip(classify(err))
				}
			},
		},
	}
	options.TargetFileSizes[0] = 4 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	// Most of the data is hashes and scripts, and the core is scarcer than the disk.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ReadSamplingMultiplier = -1 // reads start no compactions
	// Nor do the deletions at the heads of queues, which no read comes across.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.CompactionScheduler = new(oneCompaction)
	return options
}

// endOfTable keeps keys that begin with a zero byte in tables of their own, while the store is being filled. Those are the
// bookkeeping that every batch updates. Without them the tables don't overlap, and compactions move them without rewriting them.
func (s *diskKV) endOfTable(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if s.filling.Load() && string(first) < "\x01" {
		end = []byte("\x01")
	}
	return pebble.SpanPolicy{}, end, nil
}

// oneCompaction lets a store run one compaction at a time. Pebble's own scheduler would wake ten
// times a second for every idle group.
//
// Once refused, Pebble does not ask again: the slot has to be offered to it when it comes free.
type oneCompaction struct {
	requests atomic.Int64 // since the slot was last free; the first of them got it

	offering sync.Mutex
	db       pebble.DBForCompaction // nil once it is closing
}

func (c *oneCompaction) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return c.requests.Add(1) == 1, c
}

func (c *oneCompaction) Done() {
	c.offering.Lock()
	defer c.offering.Unlock()
	for c.db != nil {
		// The offer is repeated if Pebble was refused while it was being made.
		if seen := c.requests.Load(); c.db.Schedule(c) || c.requests.CompareAndSwap(seen, 0) {
			return
		}
	}
}

func (c *oneCompaction) Register(_ int, db pebble.DBForCompaction) {
	c.offering.Lock()
	defer c.offering.Unlock()
	c.db = db
}

func (c *oneCompaction) Unregister() { c.Register(0, nil) }

func (*oneCompaction) UpdateGetAllowedWithoutPermission()                {}
func (*oneCompaction) Started()                                          {}
func (*oneCompaction) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*oneCompaction) CumulativeStats(pebble.CompactionGrantHandleStats) {}

type pebbleLogger struct {
	log     *slog.Logger
	breaker *breaker
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("storage engine", "detail", fmt.Sprintf(format, args...))
}

// Fatalf stops the program for a broken invariant, but not for what follows from a known failure.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	if l.breaker.err() == nil {
		panic(fmt.Sprintf(format, args...))
	}
}
