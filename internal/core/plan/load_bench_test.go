package plan_test

import (
	"flag"
	"iter"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/base/bitcoin"
	_ "quorate/internal/base/sched" // for a signer's huge pages
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/ledger"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/workload"
)

var (
	loadCoins      = flag.Int64("coins", 300_000, "the benchmark's opening coins")
	loadTreasuries = flag.Int("treasuries", 10_000, "among which they are divided")
	loadPlan       = flag.Int("plan", treasury.Version, "its plan")
	loadSeconds    = flag.Int("seconds", 20, "of its load that are timed")
	loadFunded     = flag.String("funded", "", "a folder that keeps its opening state for later runs with the same coins and plan")
	loadProfile    = flag.String("timed-profile", "", "a file for the CPU profile of what is timed")
)

// The shape of a signer's work at full load.
const (
	loadRate       = 15_000
	loadEpoch      = 25 * time.Millisecond
	loadPresave    = 500 * time.Millisecond
	loadCheckpoint = 5 * time.Second
	loadConfirms   = 1100 * time.Millisecond
	loadCold       = 5 * time.Second // after a start; it is timed apart
)

// BenchmarkFullLoad plays the load of `quorate bench` through the plan alone. Its times are the CPU of the planning thread for
// each request, and so leave out the store's upkeep and most of the collector. Two programs that log the same state have
// derived and stored the same.
//
//	go test ./internal/core/plan -run - -bench FullLoad -benchtime 1x -coins 30000000 -funded /tmp/funded
func BenchmarkFullLoad(b *testing.B) {
	runtime.LockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	load, err := workload.Generate(workload.Spec{
		Rates: workload.Divide(loadRate, workload.Skewed(*loadTreasuries, 10_000)), Duration: loadCold + time.Duration(*loadSeconds)*time.Second,
		Pools: workload.Pools(*loadCoins, workload.Skewed(*loadTreasuries, 1e6)), Seed: 1,
	})
	require.NoError(b, err)
	states, err := checkpoint.Open(openFolder(b, fundedFolder(b, load)).State)
	require.NoError(b, err)
	w := treasurytest.Resume(states, foundLoad(memstore.New().State).Group)
	w.Speaks, w.ConfirmAfter = *loadPlan, uint64(loadConfirms/loadEpoch)
	runner := plantest.Runner(b, w)

	var spent struct{ applying, saving time.Duration }
	apply := w.Applier
	w.Applier = func(epoch uint64, in []treasury.Input) (out treasury.Outcome, err error) {
		timeThread(&spent.applying, func() { out, err = apply(epoch, in) })
		return out, err
	}
	var before runtime.MemStats
	var from treasury.Totals
	perRequest := func(d time.Duration) float64 {
		return d.Seconds() * 1e6 / float64(runner.Status().Overview.Totals.Templates-from.Templates)
	}
	for now := range feedEpochs(b, w, load) {
		in := w.Next()
		in[0].Answer = w.Epoch%5 == 0 // a signer answers its own share of the calls
		w.Run(in)
		if now%loadCheckpoint == 0 {
			timeThread(&spent.saving, func() { require.NoError(b, runner.Flush(new(store.Batch))); states.Seal() })
			require.NoError(b, states.Commit(1, []byte("a certificate"), new(store.Batch)))
		} else if now%loadPresave == 0 {
			timeThread(&spent.saving, func() { require.NoError(b, runner.Presave()) })
		}
		if now == loadCold {
			b.ReportMetric(perRequest(spent.applying+spent.saving), "cold-µs")
			spent.applying, spent.saving, from = 0, 0, w.Overview().Totals
			runtime.ReadMemStats(&before)
			defer startProfile(b)()
		}
	}
	var after runtime.MemStats
	runtime.ReadMemStats(&after)
	to := w.Overview().Totals
	b.ReportMetric(perRequest(spent.applying), "apply-µs")
	b.ReportMetric(perRequest(spent.saving), "save-µs")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(to.Templates-from.Templates), "garbage-B")
	b.ReportMetric(float64(to.Inputs-from.Inputs)/float64(to.Templates-from.Templates), "inputs")
	pprof.StopCPUProfile()
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(after.HeapObjects), "objects")
	b.Logf("state %.6x", states.Summary().Digest)
	runtime.KeepAlive(runner)
}

// feedEpochs gives the world each epoch's withdrawals and deposits, and then yields the time at its end.
func feedEpochs(b *testing.B, w *treasurytest.World, load *workload.Workload) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		var deposits []workload.Coins
		for d, err := range load.Deposits {
			must(b, err)
			deposits = append(deposits, d)
		}
		now := loadEpoch
		for row, err := range load.Withdrawals {
			must(b, err)
			for ; row.At >= now; now += loadEpoch {
				for ; len(deposits) > 0 && deposits[0].At < now; deposits = deposits[1:] {
					w.DepositTo(uint32(deposits[0].Treasury), bitcoin.Amount(deposits[0].Amount))
				}
				if !yield(now) {
					return
				}
			}
			script, err := bitcoin.ParseAddress(bitcoin.Regtest, row.Address)
			must(b, err)
			w.Send(request.Withdrawal{Treasury: uint32(row.Treasury), ID: row.ID, Script: script, Amount: bitcoin.Amount(row.Amount)})
		}
		yield(now)
	}
}

// must is [require.NoError] for a loop of millions.
func must(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func foundLoad(kv store.KV) *treasurytest.World {
	return treasurytest.Speaking(*loadPlan).New(kv, treasurytest.Coins(0, 0), func(c *charter.Charter) { c.PlanVersion = *loadPlan })
}

// fundedFolder returns a folder with the opening state, for the caller to change.
func fundedFolder(b *testing.B, load *workload.Workload) string {
	dir := b.TempDir()
	if _, err := os.Stat(*loadFunded); err == nil {
		require.NoError(b, os.CopyFS(dir, os.DirFS(*loadFunded)))
		return dir
	}
	folder, err := store.Open(dir, store.Options{})
	require.NoError(b, err)
	w, coins := foundLoad(folder.State), 0
	w.Create(*loadTreasuries-1, w.Policy())
	for c, err := range load.Opening(0, *loadTreasuries) {
		must(b, err)
		w.DepositTo(uint32(c.Treasury), bitcoin.Amount(c.Amount))
		if coins++; coins%ledger.MaxEntryEvents == 0 {
			w.Step()
			require.NoError(b, w.Flush(nil))
		}
	}
	w.Settle(10)
	require.NoError(b, w.Flush(nil))
	require.NoError(b, checkpoint.Index(folder.State))
	require.NoError(b, folder.Close())
	if *loadFunded != "" {
		require.NoError(b, os.CopyFS(*loadFunded, os.DirFS(dir)))
	}
	return dir
}

func openFolder(b *testing.B, dir string) *store.Folder {
	cache := store.NewCache(128<<20, 1)
	b.Cleanup(func() { cache.Close() })
	folder, err := store.Open(dir, store.Options{Cache: cache})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, folder.Close()) })
	return folder
}

func startProfile(b *testing.B) (stop func()) {
	if *loadProfile == "" {
		return func() {}
	}
	file, err := os.Create(*loadProfile)
	require.NoError(b, err)
	require.NoError(b, pprof.StartCPUProfile(file))
	return func() { require.NoError(b, file.Close()) }
}

func timeThread(sum *time.Duration, work func()) {
	used := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // it fails only for an unknown clock
		return time.Duration(now.Nano())
	}
	*sum -= used()
	work()
	*sum += used()
}
