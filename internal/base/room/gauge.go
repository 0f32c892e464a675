package room

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/sleep"
)

// every is how often a gauge reads the free space.
const every = time.Second

// A Gauge watches every file system that holds a part of one folder.
type Gauge struct {
	root    string
	minFree int64
	log     *slog.Logger
	latest  atomic.Pointer[Reading]
	stop    context.CancelFunc
	running sync.WaitGroup

	disks      map[uint64]*disk // by device
	surveyedAt time.Time
}

type disk struct {
	judge
	dir string
	own int64
}

// Watch takes a first reading of a folder, and gives up as much of its reserve as a start may need. It then keeps
// the reading fresh and the reserve filled, until it is closed. A minFree of 0 stands for the default.
func Watch(root string, minFree int64, log *slog.Logger) *Gauge {
	ctx, stop := context.WithCancel(context.Background())
	g := &Gauge{root: root, minFree: minFree, log: log, stop: stop}
	g.latest.Store(&Reading{Lasts: Forever})
	g.measure(time.Now(), true)
	g.running.Go(func() {
		for sleep.For(ctx, every) {
			g.measure(time.Now(), false)
		}
	})
	return g
}

// Close stops the gauge.
func (g *Gauge) Close() {
	g.stop()
	g.running.Wait()
}

// Reading returns the latest of the file system that is worst off. A nil gauge always has room.
func (g *Gauge) Reading() Reading {
	if g == nil {
		return Reading{Lasts: Forever}
	}
	return *g.latest.Load()
}

func (g *Gauge) measure(now time.Time, starting bool) {
	if len(g.disks) == 0 || now.Sub(g.surveyedAt) >= sampleEvery {
		g.survey(now)
	}
	var worst *Reading
	for _, d := range g.disks {
		var fs unix.Statfs_t
		if unix.Statfs(d.dir, &fs) != nil || fs.Blocks == 0 { // it has been removed, or states no size
			continue
		}
		r := d.read(now, Space{Size: product(fs.Blocks, fs.Bsize), Free: product(fs.Bavail, fs.Bsize), Own: d.own})
		if r.Dir = d.dir; d.dir == g.root {
			if err := adjustReserve(g.root, r, starting); err != nil {
				g.log.Debug("can't adjust the reserve of disk space", "error", err)
			}
		}
		if worst == nil || cmp.Or(cmp.Compare(worst.Level, r.Level), cmp.Compare(r.Free-r.MinFree, worst.Free-worst.MinFree)) < 0 {
			worst = &r
		}
	}
	if worst != nil && g.latest.Swap(worst).Level != worst.Level {
		g.announce(*worst)
	}
}

// product hides that these types differ between systems.
func product[N, S ~int64 | ~uint64 | ~int32 | ~uint32](n N, size S) int64 {
	return int64(n) * int64(size)
}

func (g *Gauge) announce(r Reading) {
	switch r.Level {
	case Ample:
		g.log.Info("the disk has room again")
	case Low:
		g.log.Warn("the disk is running out of room", "folder", r.Dir, "detail", r.Warning())
	case Full:
		g.log.Error("the disk has no room for new work", "folder", r.Dir, "detail", r.Warning())
	}
}

// survey finds the folder's file systems, and what it takes on each. It follows links, by which operators put
// a part on another disk, and passes over files that vanish meanwhile.
func (g *Gauge) survey(now time.Time) {
	found, seen := map[uint64]*disk{}, map[[2]uint64]bool{}
	var visit func(path string)
	visit = func(path string) {
		var file unix.Stat_t
		if unix.Stat(path, &file) != nil {
			return
		}
		device := uint64(product(file.Dev, int64(1)))
		if seen[[2]uint64{device, file.Ino}] {
			return
		}
		seen[[2]uint64{device, file.Ino}] = true
		if found[device] == nil {
			found[device] = &disk{judge: cmp.Or(g.disks[device], &disk{judge: judge{minFree: g.minFree}}).judge, dir: path}
		}
		found[device].own += file.Blocks * 512
		if file.Mode&unix.S_IFMT == unix.S_IFDIR {
			entries, _ := os.ReadDir(path)
			for _, e := range entries {
				visit(filepath.Join(path, e.Name()))
			}
		}
	}
	visit(g.root)
	g.disks, g.surveyedAt = found, now
}
