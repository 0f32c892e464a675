package node

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/ledger"
)

// These benchmarks want a fixed count, such as -benchtime 100000x.

func openOnDisk(b *testing.B, dir string) *running {
	n, err := Open(Config{Dir: dir})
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

// BenchmarkSpend is the whole path of a one-input transaction, with seven submitters and seven
// followers in this same process. The coins are picked at random from a million.
func BenchmarkSpend(b *testing.B) {
	const call = 32
	r, tr := openOnDisk(b, b.TempDir()), newTreasury(b, 1)
	coins := r.fund(b, tr, max(b.N+wideWarmUp, 1_000_000))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(coins), func(i, j int) { coins[i], coins[j] = coins[j], coins[i] })
	txs := make([][]byte, b.N+wideWarmUp)
	procs := runtime.GOMAXPROCS(4)
	inParallel(4, func(worker int) {
		for i := worker; i < len(txs); i += 4 {
			template := tr.pay(payee, 5000, coins[i])
			txs[i] = tr.Assemble(template, tr.signatures(template, i/call))
		}
	})
	runtime.GOMAXPROCS(procs)
	r.expect(b, tr, ledger.Accepted, txs[b.N:]...)
	head, l := r.settle(b, tr).Head, r.client.Treasury(tr.Script())
	time.Sleep(time.Second) // for the tables

	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	for range 7 {
		go func() { _ = l.Follow(ctx, head, func(ledger.Update) error { return nil }) }()
	}
	calls := slices.Collect(slices.Chunk(txs[:b.N], call))
	defer meter(b)()
	inParallel(7, func(worker int) {
		for i := worker; i < len(calls); i += 7 {
			_, _ = l.Submit(ctx, calls[i]) // the totals will tell
		}
	})
	if totals := r.settle(b, tr); totals.Spends != uint64(len(txs)) {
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
	r, rng := openOnDisk(b, b.TempDir()), rand.New(rand.NewPCG(1, 1))
	defer meter(b)()
	_, err := r.client.Fund(b.Context(), newTreasury(b, 1).Script(), func(yield func(bitcoin.Amount) bool) {
		for i := 0; i < b.N && yield(bitcoin.Amount(1+rng.IntN(1e7))); i++ {
		}
	})
	must(b, err)
}

// BenchmarkHistory spends coins of a pool of a million at random, and then restarts. It skips the
// signatures, which would take hours to make for a long history.
func BenchmarkHistory(b *testing.B) {
	const call = 500
	dir, tr, rng := b.TempDir(), newTreasury(b, 1), rand.New(rand.NewPCG(1, 1))
	r := openOnDisk(b, dir)
	pool, a := r.fund(b, tr, 1_000_000), r.find(tr.Script())
	report := meter(b)
	for done := 0; done < b.N; done += call {
		for a.state().Mempool > 10*call {
			time.Sleep(time.Millisecond)
		}
		for range min(call, b.N-done) {
			coin := &pool[rng.IntN(len(pool))]
			template := tr.pay(payee, 1000, *coin)
			*coin = change(template)
			c := candidate{spend: new(spend), result: new(ledger.Result)}
			r.inspect(a, &c, template.AppendUnsigned(nil))
			must(b, r.resolve(a, &c))
			a.mu.Lock()
			a.admit(&c, time.Time{})
			a.mu.Unlock()
		}
		r.schedule(a)
	}
	totals := r.settle(b, tr)
	report()
	r.halt()
	start := time.Now()
	if again := openOnDisk(b, dir).settle(b, tr); again != totals || totals.Spends != uint64(b.N) {
		b.Fatalf("%+v became %+v", totals, again)
	}
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
}
