package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
)

// A block is written, and its address logged, before it is shown. The collector reads the log in between.
func TestADepositArrivesIfItsAddressIsWatchedDuringTheDelay(t *testing.T) {
	t.Parallel()
	const count = 8
	r, g := run(t, Config{Delay: time.Second}), newGroup(t, 1)
	var paying sync.WaitGroup
	for index := range uint32(count) {
		paying.Go(func() {
			if err := r.client.Mint(t.Context(), g.at(0, index+1), "", []bitcoin.Amount{testCoin}); err != nil {
				t.Error(err)
			}
		})
		eventually(t, "the payment waits", func() bool { return r.find(g.at(0, index+1)) != nil })
	}
	r.widen(t, g, ledger.Range{Addresses: count})
	paying.Wait()
	r.widen(t, g, ledger.Range{Addresses: count})
	if got := r.arrivals(t, g.Script()); len(got) != count {
		t.Errorf("%d of %d deposits arrived: %v", len(got), count, got)
	}
}

// carelessKeeper answers a claim without giving anything up, as a node of 0.6.0 did for a coin that it had yet to show.
type carelessKeeper struct{ keeper }

func (carelessKeeper) Claim(context.Context, []byte, []string) error { return nil }

func TestAStartBringsBackCoinsThatTheCollectorsHavePassed(t *testing.T) {
	t.Parallel()
	rng, home, other := rand.New(rand.NewPCG(1, 1)), newMachine(t), newMachine(t)
	g, neighbour := newGroup(t, 1), newGroup(t, 2)
	d := place(t, []*treasury{g.treasury, neighbour.treasury}, home.address(), other.address())
	home.boot(t, rng, d)
	other.boot(t, rng, d)
	for _, c := range []*collector{home.collector, home.routes.Load().nodes[other.address()].collector} {
		c.turn <- struct{}{}
		c.from = carelessKeeper{c.from}
		<-c.turn
	}
	home.fund(t, g.treasury, 1)
	must(t, home.client.Mint(t.Context(), g.at(0, 1), "", []bitcoin.Amount{7001}))
	must(t, other.client.Mint(t.Context(), g.at(0, 2), "", []bitcoin.Amount{7002, 7003}))
	settled := func() []arrival {
		home.widen(t, g, ledger.Range{Addresses: 2})
		return home.arrivals(t, g.Script())[1:]
	}
	wantArrivals(t, settled())
	for index, m := range []*machine{home, other} {
		script := g.at(0, uint32(index+1))
		if strays := m.strays(t); !slices.Equal(strays, []string{string(script)}) {
			t.Errorf("node %d lists %x", index, strays)
		}
		if coins, err := m.client.StrayCoins(t.Context(), script); err != nil || len(coins) != index+1 {
			t.Errorf("node %d keeps %v: %v", index, coins, err)
		}
	}

	must(t, home.kv.Sync()) // which keeps how far the collectors have come
	home.boot(t, rng, d)
	wantArrivals(t, settled(), "7001 at 0/1 from outside")
	other.boot(t, rng, d)
	wantArrivals(t, settled(), "7001 at 0/1 from outside", "7002 at 0/2 from outside", "7003 at 0/2 from outside")
	if left := slices.Concat(home.strays(t), other.strays(t)); len(left) > 0 {
		t.Errorf("strays are left: %x", left)
	}
}

func (r *running) strays(t *testing.T) (all []string) {
	t.Helper()
	must(t, r.client.Strays(t.Context(), func(scripts []string) error {
		all = append(all, scripts...)
		return nil
	}))
	return all
}

func TestManyStraysAreListedAndNoStartGrowsTheLog(t *testing.T) {
	t.Parallel()
	rng, m, d := rand.New(rand.NewPCG(1, 1)), newMachine(t), place(t, nil)
	m.boot(t, rng, d)
	var paying sync.WaitGroup
	for i := range logPart + 1 {
		paying.Go(func() {
			if err := m.deposit(t.Context(), &deposit{script: madeUp(i), coins: ledger.Minted(madeUp(i), "", []bitcoin.Amount{1})}); err != nil {
				t.Error(err)
			}
		})
	}
	paying.Wait()
	var logged [3]int
	for i := range logged {
		m.boot(t, rng, d)
		logged[i] = loggedBytes(t, m.kv)
	}
	if listed := len(m.strays(t)); listed != logPart+1 || logged[2] != logged[0] {
		t.Errorf("%d strays are listed, and the log had %v bytes", listed, logged)
	}
}

func loggedBytes(t *testing.T, kv store.Reader) (size int) {
	must(t, scan(kv, []byte{unclaimedSpace}, []byte{unclaimedSpace + 1}, func(_, value []byte) error {
		size += len(value)
		return nil
	}))
	return size
}
