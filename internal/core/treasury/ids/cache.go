package ids

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/aio"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

const (
	fileName = "filters"

	earlyRest   = 100 * time.Millisecond // until the disk has the runs that the index has
	failureRest = time.Minute
)

// Cache keeps an index's filters where a look-up gets at them cheaply: the newer in memory, and the others in one
// file. It is the signer's own, and changes no answer. Without the file, or where a row of it is damaged, a
// look-up reads the runs' own filters, and the file is written anew.
//
// Invariant: the file has only runs that were durable in the store. A run's ids never change, so it stays true
// whatever is added or merged later. It is made only of pages that the state's manifest vouches for. It is dropped
// if the store turns out to be older, of another history, or to have a wrong page.
type Cache struct {
	budget *Budget
	dir    string // empty if there is to be no file
	owner  []byte
	disk   store.KV
	log    *slog.Logger
	cached int64 // the size of the largest file that is read through the kernel's cache

	share atomic.Int64 // of the budget
	file  atomic.Pointer[file]

	landmarks landmarks // for the index's goroutine

	writing atomic.Bool
	urgent  atomic.Bool // look-ups are reading filters from the store
	writer  sync.WaitGroup
	ctx     context.Context // the writer's
	stop    context.CancelFunc
}

// NewCache returns the cache for the index on a disk, with its file in dir. The owner names the history that the
// ids are from. Close it before the disk.
func (b *Budget) NewCache(dir string, owner []byte, disk store.KV, log *slog.Logger) *Cache {
	return &Cache{budget: b, dir: dir, owner: owner, disk: disk, log: log, cached: aio.Memory() / 2}
}

func (c *Cache) path() string { return filepath.Join(c.dir, fileName) }

// Wait returns once no file is being written. It is for the index's goroutine.
func (c *Cache) Wait() { c.writer.Wait() }

// Close frees all that the cache holds, and never fails. Its index is of no further use.
func (c *Cache) Close() error {
	if c.stop != nil {
		c.stop()
	}
	c.Wait()
	c.replace(nil)
	c.budget.divide(func() { delete(c.budget.claims, c) })
	return nil
}

// Drop is like Close, and deletes the file. It is for a store in which a page of the index was wrong: the file
// may have a copy of that.
func (c *Cache) Drop() error {
	_ = c.Close()
	if err := c.remove(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// disown drops filters that are not those of the store's ids.
func (c *Cache) disown() {
	c.landmarks = landmarks{}
	if c.dir == "" {
		_ = c.Close()
	} else if err := c.Drop(); err != nil {
		c.log.Warn("doing without the file of filters, which is out of date and can't be deleted", "error", err)
		c.dir = ""
	}
}

// replace puts a file to use, which may be nil.
func (c *Cache) replace(f *file) {
	if f != nil && f.size() > c.cached {
		if err := f.readAhead(c.path(), func(r *run, hash uint64) { paged.Expect(c.disk, r.blockKey(r.blockOf(hash))) }); err != nil {
			c.log.Warn("reading the file of filters through the kernel's cache, which takes more CPU", "error", err)
		}
	}
	var old *file
	c.budget.divide(func() { old = c.file.Swap(f) })
	if old != nil {
		_ = old.Close() // a read that this cuts short falls back on the store
	}
}

// load opens the file for the first index since any Close, which holds count ids. Later ones of the same history
// leave the writer at work, or a signer that lags for want of the file would begin it again with each copy.
func (c *Cache) load(g geometry, count uint64) {
	if c.dir == "" || c.ctx != nil && c.ctx.Err() == nil {
		return
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	_ = os.Remove(c.path() + unfinished) // the next writer would replace it
	f, err := openFile(c.path(), c.owner, g)
	if err == nil && f.end() > count {
		err = cmp.Or(f.Close(), errors.New("it has more ids than the state"))
	}
	switch {
	case err == nil:
		c.replace(f)
	case !errors.Is(err, fs.ErrNotExist):
		c.log.Warn("dropping the file of filters", "reason", err, "error", c.remove())
	}
}

// remove deletes the file durably, since the ids that follow may differ from those in it.
func (c *Cache) remove() error {
	dir, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	return cmp.Or(os.Remove(c.path()), dir.Sync(), dir.Close())
}

func (c *Cache) probe(hash uint64) probe { return probe{file: c.file.Load(), hash: hash} }

// cover has a file written that covers the given number of ids, unless there is a sound one.
func (c *Cache) cover(g geometry, ids uint64, urgent bool) {
	if urgent {
		c.urgent.Store(true)
	}
	f := c.file.Load()
	if c.dir == "" || ids <= f.end() && (f == nil || !f.damaged.Load()) || !c.writing.CompareAndSwap(false, true) {
		return
	}
	c.urgent.Store(urgent)
	c.writer.Go(func() {
		defer c.writing.Store(false)
		began := time.Now()
		switch f, err := c.write(g, max(ids, c.file.Load().end())); {
		case err == nil:
			c.replace(f)
			c.log.Info("wrote the file of filters", "ids", f.end(), "bytes", f.size(), "took", time.Since(began).Round(time.Millisecond))
		case errors.Is(err, errEarly):
			sleep.For(c.ctx, earlyRest)
		case c.ctx.Err() == nil:
			c.log.Warn("could not write the file of filters; new ids cost more reads meanwhile", "error", err)
			sleep.For(c.ctx, failureRest)
		}
	})
}
