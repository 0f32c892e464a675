package bitcoin

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/lab/regtest"
)

// BenchmarkUntilANodeHoldsIt sends 50 withdrawals a second, and times each from when it was due until it is seen in
// some node's mempool. The mempools are listed every 10 ms or so, which the times include. Run it with -benchtime 1500x.
func BenchmarkUntilANodeHoldsIt(b *testing.B) {
	b.Run("between blocks", func(b *testing.B) { timePayments(b, b.N) })
	b.Run("a block every 5 s", func(b *testing.B) { timePayments(b, 250) })
}

func timePayments(b *testing.B, inBlock int) {
	const gap, coins = 20 * time.Millisecond, 400
	w := startOn(b, [7]int{1, 1, 1, 1, 2, 2, 2}) // the miner takes no transaction while it builds a block
	w.deposit(slices.Repeat([]*wire.TxOut{wire.NewTxOut(coin, w.Charter.Wallet().Script())}, coins)...)
	w.must(w.AwaitBalance(w.ctx, (10+coins)*coin))
	asked, began := regtest.Withdrawals("timed", b.N), time.Now()
	due := func(i int) time.Time { return began.Add(time.Duration(i) * gap) }
	b.ResetTimer()
	go func() {
		for i, one := range asked {
			time.Sleep(time.Until(due(i)))
			w.Client.Send(w.ctx, one, func(client.Result, error) {})
		}
	}()
	mining := make(chan error)
	go func() {
		var err error
		for i := inBlock; i < b.N && err == nil; i += inBlock {
			time.Sleep(time.Until(due(i)))
			err = w.miner.Mine(w.ctx, 1)
		}
		mining <- err
	}()
	seen := w.watchMempools(due(b.N).Add(2 * time.Second))
	w.must(<-mining)
	b.StopTimer()
	results, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.mine(depth)
	w.must(w.miner.CheckPaidOnce(w.ctx, results))
	waits := make([]time.Duration, b.N)
	for i, r := range results {
		id, _ := bitcoin.ParseTxID(r.TxID)
		if waits[i] = seen[id].Sub(due(i)); seen[id].IsZero() {
			b.Fatalf("no node held %s within two seconds of the last request", r.ID)
		}
	}
	slices.Sort(waits)
	for unit, rank := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
		b.ReportMetric(waits[rank].Seconds()*1000, unit)
	}
}

// watchMempools returns when each transaction was first seen.
func (w *world) watchMempools(until time.Time) map[bitcoin.TxID]time.Time {
	seen := map[bitcoin.TxID]time.Time{}
	for ; time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
		for _, node := range w.chain.Nodes {
			held, err := node.Mempool(w.ctx)
			w.must(err)
			for _, id := range held {
				if seen[id].IsZero() {
					seen[id] = time.Now()
				}
			}
		}
	}
	return seen
}
