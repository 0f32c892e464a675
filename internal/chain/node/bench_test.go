package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// These benchmarks want a fixed count, such as -benchtime 100000x.

func openOnDisk(b *testing.B, c Config) *running {
	n, err := Open(c)
	must(b, err)
	return serve(b, n, "127.0.0.1:0")
}

// meter reports the whole process's CPU time for each operation, from now until it is called.
func meter(b *testing.B) func() {
	used := func() time.Duration {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := used()
	b.ResetTimer()
	return func() {
		b.StopTimer()
		b.ReportMetric(float64(b.N)/(used()-start).Seconds(), "ops/cpu-s")
	}
}

// warmNode returns a node with a million coins whose wallet has earned its tables, and b.N
// transactions that each spend one coin, picked at random. Each call's have other signers.
func warmNode(b *testing.B, delay time.Duration, callSize int) (*running, *treasury, [][]byte) {
	r, tr := openOnDisk(b, Config{Dir: b.TempDir(), Delay: delay}), newTreasury(b, 1)
	coins := r.fund(b, tr, max(b.N+wideWarmUp, 1_000_000))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(coins), func(i, j int) { coins[i], coins[j] = coins[j], coins[i] })
	txs := make([][]byte, b.N+wideWarmUp)
	procs := runtime.GOMAXPROCS(runtime.NumCPU())
	inParallel(runtime.NumCPU(), func(worker int) {
		for i := worker; i < len(txs); i += runtime.NumCPU() {
			template := tr.pay(payee, 5000, coins[i])
			txs[i] = tr.Assemble(template, tr.signatures(template, i/callSize))
		}
	})
	runtime.GOMAXPROCS(procs)
	r.expect(b, tr, ledger.Accepted, txs[b.N:]...)
	time.Sleep(time.Second) // for the tables
	return r, tr, txs[:b.N]
}

// BenchmarkWait offers transactions on a fixed schedule to a node with a delay of a second. It
// reports how long a call takes, and the whole time until a follower sees the confirmation, less the delay.
func BenchmarkWait(b *testing.B) {
	for _, load := range []struct{ rate, call int }{{2000, 12}, {20_000, 64}, {100_000, 64}} {
		b.Run(fmt.Sprint(load.rate), func(b *testing.B) { benchmarkWait(b, load.rate, load.call) })
	}
}

func benchmarkWait(b *testing.B, rate, callSize int) {
	gap := time.Duration(callSize) * time.Second / time.Duration(rate)
	r, tr, txs := warmNode(b, time.Second, callSize)
	head, l := r.settle(b, tr).Head, r.client.Watch(tr.Script())
	calls, callOf := slices.Collect(slices.Chunk(txs, callSize)), map[bitcoin.TxID]int{}
	for i, raw := range txs {
		tx, err := bitcoin.ParseTx(raw)
		must(b, err)
		callOf[tx.TxID] = i / callSize
	}
	sent, took := make([]atomic.Int64, len(calls)), make([]time.Duration, len(calls))
	defer meter(b)()
	start := time.Now()
	var calling sync.WaitGroup
	calling.Go(func() {
		for i, call := range calls {
			time.Sleep(time.Duration(i)*gap - time.Since(start))
			sent[i].Store(int64(time.Since(start)))
			calling.Go(func() {
				_, _ = l.Submit(b.Context(), call) // the follower will tell
				took[i] = time.Since(start) - time.Duration(sent[i].Load())
			})
		}
	})
	var waits []time.Duration
	ctx, cancel := context.WithTimeout(b.Context(), time.Duration(len(calls))*gap+testLimit)
	defer cancel()
	err := l.Follow(ctx, ledger.Point{Position: head}, func(u ledger.Update) error {
		now := time.Since(start)
		for _, e := range u.Entries {
			for _, id := range e.Spends {
				waits = append(waits, now-time.Duration(sent[callOf[id]].Load())-r.Delay)
			}
		}
		if len(waits) == b.N {
			return errEnough
		}
		return nil
	})
	if calling.Wait(); err != errEnough {
		b.Fatal(err)
	}
	reportTimes(b, "call", took)
	reportTimes(b, "wait", waits)
}

// BenchmarkSpend is the whole path of a one-input transaction, with seven submitters and seven
// followers in this same process.
func BenchmarkSpend(b *testing.B) {
	const callSize = 32
	r, tr, txs := warmNode(b, time.Second, callSize)
	head, l := r.settle(b, tr).Head, r.client.Watch(tr.Script())
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	for range 7 {
		go func() { _ = l.Follow(ctx, ledger.Point{Position: head}, func(ledger.Update) error { return nil }) }()
	}
	calls := slices.Collect(slices.Chunk(txs, callSize))
	defer meter(b)()
	inParallel(7, func(worker int) {
		for i := worker; i < len(calls); i += 7 {
			_, _ = l.Submit(ctx, calls[i]) // the totals will tell
		}
	})
	if totals := r.settle(b, tr); totals.Spends != uint64(b.N+wideWarmUp) {
		b.Fatalf("totals: %+v", totals)
	}
}

// wideWarmUp is enough transactions to earn the widest tables.
const wideWarmUp = 16_000

func inParallel(n int, work func(worker int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { work(i) })
	}
	wg.Wait()
}

func BenchmarkFund(b *testing.B) {
	r, rng := openOnDisk(b, Config{Dir: b.TempDir()}), rand.New(rand.NewPCG(1, 1))
	defer meter(b)()
	_, err := r.client.Fund(b.Context(), newTreasury(b, 1).Script(), func(yield func(bitcoin.Amount) bool) {
		for i := 0; i < b.N && yield(bitcoin.Amount(1+rng.IntN(1e7))); i++ {
		}
	})
	must(b, err)
}

// BenchmarkHistory spends 100,000 coins a second of a pool, at random, and then restarts. It skips
// the signatures, which would take hours to make for a long history.
func BenchmarkHistory(b *testing.B) {
	for _, millions := range []int{1, 30} {
		b.Run(fmt.Sprint(millions, "M"), func(b *testing.B) { benchmarkHistory(b, millions*1_000_000) })
	}
}

// liveHeap returns the MiB that the process holds after a collection.
func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

func benchmarkHistory(b *testing.B, coins int) {
	const call, gap = 500, 5 * time.Millisecond
	c, tr, rng := Config{Dir: b.TempDir(), Delay: time.Second}, newTreasury(b, 1), rand.New(rand.NewPCG(1, 1))
	r := openOnDisk(b, c)
	pool, a := r.fund(b, tr, coins), r.find(tr.Script())
	funded := ledger.Point{Position: a.state().Head}
	var samples []*bitcoin.Template
	report, start := meter(b), time.Now()
	waits := make([]time.Duration, 0, b.N)
	var following sync.WaitGroup
	following.Go(func() {
		_ = r.client.Watch(tr.Script()).Follow(b.Context(), funded, func(u ledger.Update) error {
			for _, e := range u.Entries {
				for range e.Spends {
					if waits = append(waits, time.Since(start)-time.Duration(len(waits)/call)*gap-c.Delay); len(waits) == b.N {
						return errEnough
					}
				}
			}
			return nil
		})
	})
	for done := 0; done < b.N; done += call {
		templates := make([]*bitcoin.Template, min(call, b.N-done))
		for i := range templates {
			coin := &pool[rng.IntN(len(pool))]
			templates[i] = tr.pay(payee, 1000, *coin)
			*coin = change(templates[i])
		}
		samples = append(samples, templates[0])
		time.Sleep(time.Duration(done/call)*gap - time.Since(start))
		_, err := r.unsigned(a, templates)
		must(b, err)
	}
	following.Wait()
	totals := r.settle(b, tr)
	report()
	reportTimes(b, "wait", waits)
	waits = nil // so that the heap is the node's
	b.ReportMetric(liveHeap(), "heap-MiB")
	r.halt()
	benchmarkRestart(b, c, tr, totals, samples)
}

// benchmarkRestart also submits confirmed transactions again.
func benchmarkRestart(b *testing.B, c Config, tr *treasury, totals ledger.Totals, confirmed []*bitcoin.Template) {
	start := time.Now()
	r := openOnDisk(b, c)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	start = time.Now()
	for chunk := range slices.Chunk(confirmed, 64) {
		results, err := r.unsigned(r.find(tr.Script()), chunk)
		if err != nil || slices.ContainsFunc(results, func(r ledger.Result) bool { return r.Verdict != ledger.Accepted }) {
			b.Fatalf("%+v, %v", results, err)
		}
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/float64(len(confirmed)), "repeat-µs")
	if again := r.settle(b, tr); again != totals || totals.Spends != uint64(b.N) {
		b.Fatalf("%+v became %+v", totals, again)
	}
}

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	for label, i := range map[string]int{"p50": len(times) / 2, "p99": len(times) * 99 / 100, "max": len(times) - 1} {
		b.ReportMetric(times[i].Seconds()*1000, name+"-"+label+"-ms")
	}
}
