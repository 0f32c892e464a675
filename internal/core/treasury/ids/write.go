package ids

import (
	"bufio"
	"cmp"
	"errors"
	"math/bits"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/background"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury/paged"
)

const (
	unfinished = ".tmp"

	// A step writes up to this much, which takes under a millisecond.
	stepBytes = 512 << 10
)

var errEarly = errors.New("the disk lacks some of the runs")

// frozen is a store whose reads go to a snapshot, and fail on a page that is not as the state's manifest lists it.
// The scrub would find that, but perhaps only after its run is merged away.
type frozen struct {
	store.KV
	at      store.Snapshot
	checker *checkpoint.Checker
}

func (f frozen) Get(key []byte) ([]byte, error) {
	if err := f.checker.Check(key); err != nil {
		return nil, err
	}
	return f.at.Get(key)
}

func (f frozen) Scan(from, to []byte, each func(key, value []byte) bool) (wrong error) {
	err := f.at.Scan(from, to, func(key, value []byte) bool {
		wrong = f.checker.Check(key)
		return wrong == nil && each(key, value)
	})
	return cmp.Or(err, wrong)
}

// write makes a file that covers at least the given number of ids, and gives it the place of the last.
func (c *Cache) write(g geometry, ids uint64) (_ *file, err error) {
	defer paged.Catch(&err)
	snapshot := c.disk.Snapshot()
	defer func() { _ = snapshot.Close() }()
	w := &writer{pages: paged.New(frozen{at: snapshot, checker: checkpoint.NewChecker(snapshot)}), old: c.file.Load()}
	counts, err := g.storedRuns(w.pages, ids)
	if err != nil {
		return nil, err
	}
	created, err := vfs.Default.Create(c.path()+unfinished, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// If it went to the disk in large pieces, the log of blocks would wait behind them.
	out := vfs.NewSyncingFile(created, vfs.SyncingFileOptions{BytesPerSync: stepBytes})
	defer func() { _, _ = out.Close(), os.Remove(c.path()+unfinished) }()
	// The kernel keeps a file in pieces as large as its aligned writes, and finds a row among few pieces a third sooner.
	aligned := bufio.NewWriterSize(out, stepBytes)
	var header []byte
	header, w.layout = newHeader(c.owner, g, counts)
	_, err = aligned.Write(header)
	p := prefix{bits: min(bits.Len64(uint64(w.size()-1)/stepBytes), w.bits)}
	pacer := background.Begin(background.Upkeep, c.ctx.Done())
	for ; p.value < 1<<p.bits && err == nil; p.value++ {
		_, err = aligned.Write(w.rowsOf(p))
		pacer.RestUnless(c.urgent.Load())
		err = cmp.Or(err, c.ctx.Err())
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(aligned.Flush(), out.Sync(), c.disk.Sync()); err != nil {
		return nil, err
	}
	// If a crash undoes this, the last file is still true.
	if err := os.Rename(c.path()+unfinished, c.path()); err != nil {
		return nil, err
	}
	return openFile(c.path(), c.owner, g)
}

// storedRuns counts the largest runs that hold at least the given number of ids, by level. The store may be behind
// the index, or ahead. A run is finished once it has the last page of its filter.
func (g geometry) storedRuns(s *paged.Store, ids uint64) (counts [levels]uint64, err error) {
	for level, end := levels-1, uint64(0); end < ids; {
		if r := g.place(level, end/g.runSize(level)); s.Find(r.filterKey(r.segments()-1)) != nil {
			counts[level], end = counts[level]+1, r.end
		} else if level--; level < 0 {
			return counts, errEarly
		}
	}
	return counts, nil
}

// writer makes the rows of a new file. It takes a column from the old one if it can, since that is read in order.
type writer struct {
	layout
	pages *paged.Store
	old   *file

	rows, oldRows, filters []byte
}

func (w *writer) rowsOf(p prefix) []byte {
	var oldColumns []column
	if old := w.old; old != nil && old.bits >= p.bits {
		var first uint64
		if w.oldRows, first = old.room(w.oldRows, p); old.read(w.oldRows, first) {
			oldColumns = old.columns
		}
	}
	var first uint64
	w.rows, first = w.room(w.rows, p)
	for i := range w.columns {
		c := &w.columns[i]
		segment, n := p.among(c.segmentBits())
		if j := slices.IndexFunc(oldColumns, func(old column) bool { return old.key == c.key }); j >= 0 {
			w.filters = resize(w.filters, int(n)*c.filterSize)
			w.old.transpose(&oldColumns[j], p, w.oldRows, w.filters, func(inRow, inPage *[lineSize]byte) { *inPage = *inRow })
		} else {
			w.filters = c.appendFilters(w.filters[:0], w.pages, segment, n)
		}
		w.transpose(c, p, w.rows, w.filters, func(inRow, inPage *[lineSize]byte) { *inRow = *inPage })
	}
	w.seal(w.rows, first)
	return w.rows
}

// room returns room for the rows under a prefix, and the number of the first.
func (l *layout) room(rows []byte, p prefix) ([]byte, uint64) {
	first, bands := p.among(l.bits)
	return resize(rows, int(bands)*bandRows*l.rowSize), first * bandRows
}

func resize(b []byte, size int) []byte { return slices.Grow(b[:0], size)[:size] }
