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

// callSize is how many transactions the benchmarks submit at once.
const callSize = 32

// warmNode returns a node with a million coins whose wallet has earned its tables, and b.N
// transactions that each spend one coin, picked at random.
func warmNode(b *testing.B) (*running, *treasury, [][]byte) {
	r, tr := openOnDisk(b, b.TempDir()), newTreasury(b, 1)
	coins := r.fund(b, tr, max(b.N+wideWarmUp, 1_000_000))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(coins), func(i, j int) { coins[i], coins[j] = coins[j], coins[i] })
	txs := make([][]byte, b.N+wideWarmUp)
	procs := runtime.GOMAXPROCS(4)
	inParallel(4, func(worker int) {
		for i := worker; i < len(txs); i += 4 {
			template := tr.pay(payee, 5000, coins[i])
			txs[i] = tr.Assemble(template, tr.signatures(template, i/callSize))
		}
	})
	runtime.GOMAXPROCS(procs)
	r.expect(b, tr, ledger.Accepted, txs[b.N:]...)
	time.Sleep(time.Second) // for the tables
	return r, tr, txs[:b.N]
}

// BenchmarkWait offers 20,000 transactions a second on a fixed schedule, and reports the time
// from when each was due until a follower saw it confirmed.
func BenchmarkWait(b *testing.B) {
	const gap = callSize * time.Second / 20_000
	r, tr, txs := warmNode(b)
	head, l := r.settle(b, tr).Head, r.client.Treasury(tr.Script())
	due := map[bitcoin.TxID]time.Duration{}
	for i, raw := range txs {
		tx, err := bitcoin.ParseTx(raw)
		must(b, err)
		due[tx.TxID] = time.Duration(i/callSize) * gap
	}
	start := time.Now()
	go func() {
		for i, call := range slices.Collect(slices.Chunk(txs, callSize)) {
			time.Sleep(time.Duration(i)*gap - time.Since(start))
			go func() { _, _ = l.Submit(b.Context(), call) }()
		}
	}()
	var waits []float64
	ctx, cancel := context.WithTimeout(b.Context(), time.Duration(b.N)*gap+testLimit)
	defer cancel()
	err := l.Follow(ctx, ledger.Point{Position: head}, func(u ledger.Update) error {
		for _, e := range u.Entries {
			for _, id := range e.Spends {
				waits = append(waits, (time.Since(start)-due[id]).Seconds()*1000)
			}
		}
		if len(waits) == b.N {
			return errEnough
		}
		return nil
	})
	if err != errEnough {
		b.Fatal(err)
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[b.N/2], "p50-ms")
	b.ReportMetric(waits[b.N*99/100], "p99-ms")
	b.ReportMetric(waits[b.N-1], "max-ms")
}

// BenchmarkSpend is the whole path of a one-input transaction, with seven submitters and seven
// followers in this same process.
func BenchmarkSpend(b *testing.B) {
	r, tr, txs := warmNode(b)
	head, l := r.settle(b, tr).Head, r.client.Treasury(tr.Script())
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
