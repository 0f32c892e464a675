package treasury_test

import (
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var (
	benchCoins = flag.Int("coins", 300_000, "the benchmark's opening coins")
	benchPast  = flag.Int("past", 0, "ids used before the benchmark starts")
	benchShare = flag.Int("share", 0, "the benchmark's share_up_to")
	benchTrial = flag.Bool("foresee", false, "have the benchmark plan each epoch on trial first")
	benchDelay = flag.Uint64("delay", 200, "epochs until the benchmark's ledger confirms")
)

// BenchmarkRequest takes requests from admission to confirmation on a real store, as at 20,000 a
// second: 100 in an epoch, and a checkpoint every 50 epochs. Run it on Linux, on one core, with a fixed count:
//
//	taskset -c 0 go test ./internal/core/treasury -run - -bench Request -benchtime 5000000x -coins 30000000
//
// The CPU figure is the whole process's, so it takes in compaction and garbage collection.
func BenchmarkRequest(b *testing.B) {
	const perEpoch, flushEvery = 100, 50
	dir, cache := b.TempDir(), store.NewCache(64<<20, 1)
	defer cache.Close()
	open := func() *store.Folder { return must(store.Open(dir, store.Options{Cache: cache})) }
	limit := func(c *charter.Charter) { c.Policy.MaxAmount, c.Policy.ShareUpTo = bitcoin.MaxAmount-1, *benchShare }
	folder, start := open(), time.Now()
	w, load := treasurytest.New(folder.State, treasurytest.MoneyPotCoins(*benchCoins), limit), treasurytest.NewLoad(1)
	w.ConfirmAfter = *benchDelay
	check(checkpoint.Index(folder.State))
	imported := time.Since(start)
	var states *checkpoint.Store
	resume := func() {
		states = must(checkpoint.Open(folder.State))
		w.KV = states
		w.Reopen()
	}
	resume()
	var pauses []time.Duration
	var batch store.Batch
	flush := func() {
		batch.Reset()
		check(w.Flush(&batch))
		states.Seal()
		states.Summary()
		batch.Reset()
		check(states.Commit(1, []byte("a certificate"), &batch))
	}
	epoch := func() {
		load.Add(w, perEpoch)
		start := time.Now()
		in := w.Next()
		if *benchTrial {
			w.Foresee(w.Epoch, in)
		}
		if w.Run(in); w.Epoch%flushEvery == 0 {
			flush()
		}
		pauses = append(pauses, time.Since(start))
	}
	// The past requests are refused, so that they leave the pool as it is.
	for i := range *benchPast {
		if w.Withdraw(fmt.Sprintf("%032x", i), bitcoin.MaxAmount); i%(perEpoch*flushEvery) == 0 {
			w.Step()
			flush()
		}
	}
	w.Step()

	settling := processTime()
	awaitCompactions()
	settling = processTime() - settling

	pauses, before, cpu, written := nil, w.Summary().Totals, processTime(), bytesWritten()
	for i := 0; b.Loop(); i++ {
		if i%perEpoch == 0 {
			epoch()
		}
	}
	cpu, written, after := processTime()-cpu, bytesWritten()-written, w.Summary().Totals
	slices.Sort(pauses)
	p50, p99, longest := pauses[len(pauses)/2], pauses[len(pauses)*99/100], pauses[len(pauses)-1]
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)

	flush()
	check(folder.Close())

	start = time.Now()
	folder = open()
	defer func() { check(folder.Close()) }()
	resume()
	epoch()
	restart := time.Since(start)

	b.ReportMetric(float64(cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(written)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(after.Inputs-before.Inputs)/float64(max(after.Templates-before.Templates, 1)), "inputs/tx")
	b.ReportMetric(p50.Seconds()*1000, "p50-epoch-ms")
	b.ReportMetric(p99.Seconds()*1000, "p99-epoch-ms")
	b.ReportMetric(longest.Seconds()*1000, "max-epoch-ms")
	b.ReportMetric(imported.Seconds(), "import-s")
	b.ReportMetric(settling.Seconds(), "compacting-after-s")
	b.ReportMetric(restart.Seconds(), "restart-s")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(folderSize(dir)>>20), "disk-MiB")
	b.ReportMetric(float64(liveSize(folder.State)>>20), "live-MiB")
	b.ReportMetric(float64(w.Summary().Coins), "coins")
}

func processTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func bytesWritten() uint64 { return must(must(procfs.Self()).IO()).WChar }

// awaitCompactions returns when the process has used next to no CPU for a second.
func awaitCompactions() {
	for used := time.Second; used > 20*time.Millisecond; {
		before := processTime()
		time.Sleep(time.Second)
		used = processTime() - before
	}
}

func liveSize(state store.Reader) (size int) {
	check(state.Scan(nil, nil, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	}))
	return size
}

func folderSize(dir string) (size int64) {
	check(filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if info, gone := entry.Info(); gone == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
