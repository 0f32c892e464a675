package treasury_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/chain/amounts"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

var (
	benchTreasuries    = flag.Int("treasuries", 10_000, "how many share the benchmark's coins and requests")
	benchRekeyed       = flag.Bool("rekeyed", false, "begin a new wallet once the treasuries have their coins")
	benchPerEpoch      = flag.Int("per-epoch", 20, "requests in each of its epochs; a full load has about 150")
	benchPerCheckpoint = flag.Int("per-checkpoint", 2000, "requests between its checkpoints; a full load has about 20,000")
)

// BenchmarkTreasuries gives the nth treasury about 1/n of the first's coins and requests.
// Times are the whole process's CPU. The first 100,000 after a start are timed apart.
// Run it on one core, with a fixed count:
//
//	taskset -c 0 go test ./internal/core/treasury -run - -bench Treasuries -benchtime 100000x -coins 3000000
func BenchmarkTreasuries(b *testing.B) {
	const cold = 100_000
	perEpoch, perCheckpoint := *benchPerEpoch, *benchPerCheckpoint
	cache := store.NewCache(64<<20, 1)
	defer cache.Close()
	folder := must(store.Open(b.TempDir(), store.Options{Cache: cache}))
	defer func() { check(folder.Close()) }()
	w, load, rng := fundedTreasuries(folder.State), treasurytest.NewLoad(1), rand.New(rand.NewPCG(1, 1))
	check(checkpoint.Index(folder.State))
	states := must(checkpoint.Open(folder.State))
	w.KV = states
	w.Reopen()
	var sealing time.Duration
	i := 0
	pay := func() {
		i++
		n := uint32(math.Pow(float64(*benchTreasuries+1), rng.Float64())) - 1
		amount := load.Next(func(amount bitcoin.Amount) { w.DepositTo(n, amount) })
		if w.Send(request.Withdrawal{Treasury: n, ID: strconv.Itoa(i), Script: treasurytest.Payee, Amount: amount}); i%perEpoch == 0 {
			in := w.Next()
			in[0].Answer = false // the world is slow to follow an undecided call
			if *benchTrial {
				w.Foresee(w.Epoch, in)
			}
			w.Run(in)
		}
		if i%perCheckpoint == 0 {
			sealing -= processTime()
			check(w.Flush(nil))
			states.Seal()
			check(states.Commit(1, []byte("a certificate"), new(store.Batch)))
			sealing += processTime()
		}
	}
	cpu := processTime()
	for range cold {
		pay()
	}
	coldCPU := processTime() - cpu
	cpu, written, confirmed := processTime(), bytesWritten(), w.Overview().Totals.Confirmed
	for sealing = 0; b.Loop(); {
		pay()
	}
	b.ReportMetric(float64(coldCPU.Microseconds())/cold, "cold-µs/op")
	b.ReportMetric(float64((processTime()-cpu-sealing).Microseconds())/float64(b.N), "plan-µs/op")
	b.ReportMetric(sealing.Seconds()*1000*float64(perCheckpoint)/float64(b.N), "checkpoint-ms")
	b.ReportMetric(float64(bytesWritten()-written)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(w.Overview().Totals.Confirmed-confirmed)/float64(b.N), "confirmed/op")
	b.ReportMetric(float64(states.Summary().ManifestSize>>10), "manifest-KiB")
	b.ReportMetric(float64(liveSize(folder.State)>>20), "live-MiB")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	check(w.Flush(nil))
	cpu = processTime()
	w.Reopen()
	b.ReportMetric((processTime()-cpu).Seconds()*1000, "open-ms")
}

func fundedTreasuries(kv store.KV) *treasurytest.World {
	w, next, coins := treasurytest.New(kv, treasurytest.Coins(0, 0)), amounts.Opening(1, 0), 0
	w.Create(*benchTreasuries-1, w.Policy())
	for n := range w.Treasuries() {
		share := math.Log(float64(n+2)/float64(n+1)) / math.Log(float64(*benchTreasuries+1))
		for range int(share*float64(*benchCoins)) + 1 {
			w.DepositTo(n, next())
			if coins++; coins%16_000 == 0 {
				w.Step()
				check(w.Flush(nil))
			}
		}
	}
	if *benchRekeyed {
		carryOut(w, amending(w.Group.NewWallet(0)))
		endsWith(w, allSeven...)
		w.Group = w.Group.WithNewWallet(0)
		restart(w)
		w.Settle(1000)
	}
	w.Settle(10)
	check(w.Flush(nil))
	return w
}
