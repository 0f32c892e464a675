package node

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

var (
	benchTreasuries = flag.Uint("treasuries", 1000, "for BenchmarkManyAddresses")
	benchAddresses  = flag.Uint("addresses", 1000, "of each treasury, with three coins on each")
)

// BenchmarkManyAddresses times the steps of a large group's life on a real disk, once.
func BenchmarkManyAddresses(b *testing.B) {
	const spends = 16_000
	var r *running
	dir, g, treasuries, each := b.TempDir(), newGroup(b, 1), uint32(*benchTreasuries), uint32(*benchAddresses)
	timed := func(unit string, per time.Duration, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(float64(time.Since(start))/float64(per), unit)
	}
	open := func() {
		n, err := Open(Config{Dir: dir})
		must(b, err)
		r = serve(b, n, "127.0.0.1:0")
	}
	open()
	r.fund(b, g.treasury, 2*spends)
	coins := r.arrivals(b, g.Script())
	var ranges []ledger.Range
	for treasury := range treasuries {
		ranges = append(ranges, ledger.Range{Treasury: treasury, Addresses: each})
	}
	timed("s/watch", time.Second, func() { r.widen(b, g, ranges...) })
	total := 3 * int(treasuries*each)
	placeOf := func(coin int) bitcoin.Place {
		return bitcoin.Place{Treasury: uint32(coin/3) / each, Index: 1 + uint32(coin/3)%each}
	}
	timed("s/fund", time.Second, func() { must(b, r.grantAll(b, g, total, placeOf)) })
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
	r.halt()
	r.accounts, r.addresses.slots = nil, nil // the clean-up keeps the node
	runtime.GC()
	timed("s/start", time.Second, open)

	for from := 0; from < total; from += ledger.MaxDeposit {
		for i, c := range ledger.Minted(g.Script(), fmt.Sprint("\x00grants ", from), slices.Repeat([]bitcoin.Amount{testCoin}, min(total-from, ledger.MaxDeposit))) {
			if (from+i)%(total/spends) == 0 {
				coins = append(coins, arrival{Coin: c, at: placeOf(from + i)})
			}
		}
	}
	for i, unit := range []string{"us/cold-spend", "us/plain-spend", "us/marked-spend"} {
		var txs [][]byte
		for _, c := range coins[i*spends:][:spends] {
			txs = append(txs, g.spend(paying(payee), c))
		}
		timed(unit, spends*time.Microsecond, func() { r.expect(b, g.treasury, ledger.Accepted, txs...) })
	}
}

func (r *running) grantAll(b *testing.B, g *group, coins int, placeOf func(int) bitcoin.Place) error {
	var minting errgroup.Group
	minting.SetLimit(4)
	for from := 0; from < coins; from += ledger.MaxDeposit {
		minting.Go(func() error {
			grants := make([]ledger.Grant, min(coins-from, ledger.MaxDeposit))
			for i := range grants {
				at := placeOf(from + i)
				grants[i] = ledger.Grant{Treasury: at.Treasury, Index: at.Index, Amount: testCoin}
			}
			return r.client.MintAt(b.Context(), g.Script(), fmt.Sprint(from), grants)
		})
	}
	return minting.Wait()
}
