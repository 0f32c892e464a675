package node

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

func TestFollowersSeeOneFeedWheneverTheyJoin(t *testing.T) {
	r, tr := run(t, Config{Delay: 5 * time.Millisecond}), newTreasury(t, 1)
	coins := r.fund(t, tr, 2500)[:60]
	views := make([]*view, 6)
	var wg sync.WaitGroup
	for i, coin := range coins {
		if i%10 == 0 {
			wg.Go(func() {
				var err error
				views[i/10], err = watch(t.Context(), r.client.Watch(tr.Script()), 0, func(v *view) bool { return len(v.confirmed) == len(coins) })
				if err != nil {
					t.Error(err)
				}
			})
			must(t, r.client.Mint(t.Context(), tr.Script(), fmt.Sprint(i), []bitcoin.Amount{1, 2}))
		}
		r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coin)))
	}
	wg.Wait()
	want := r.now(t, tr).entries
	for i, v := range views {
		if !reflect.DeepEqual(v.entries, want) || len(v.mempool) > 0 {
			t.Errorf("follower %d saw %d entries of %d, and has %d left in the mempool", i, len(v.entries), len(want), len(v.mempool))
		}
	}
	resumed, err := watch(t.Context(), r.client.Watch(tr.Script()), 4, func(v *view) bool { return v.current })
	if err != nil || !reflect.DeepEqual(resumed.entries, want[4:]) {
		t.Errorf("resuming after 4: %d entries, %v", len(resumed.entries), err)
	}
	if _, err := watch(t.Context(), r.client.Watch(tr.Script()), 1000, nil); err == nil || !strings.Contains(err.Error(), "beyond its head") {
		t.Errorf("resuming in the future: %v", err)
	}
}

func TestMempoolIsShownLiveAndOnJoining(t *testing.T) {
	r, tr := run(t, Config{Delay: time.Hour}), newTreasury(t, 1)
	coins := r.fund(t, tr, 2)
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coins[0])))
	second := sync.OnceFunc(func() { r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coins[1]))) })
	v, err := watch(t.Context(), r.client.Watch(tr.Script()), 0, func(v *view) bool {
		if v.current {
			if len(v.mempool) == 0 {
				t.Error("Current came before the mempool")
			}
			second()
		}
		return len(v.mempool) == 2
	})
	if err != nil || len(v.confirmed) > 0 {
		t.Errorf("%+v, %v", v, err)
	}
}

func TestAStuckFollowerIsDroppedAndHoldsUpNobody(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	a, err := r.hold(tr.Script())
	must(t, err)
	stuck, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	block := sync.OnceFunc(func() { close(stuck); <-resume })
	go func() {
		ended <- r.follow(t.Context(), a, 0, r.callers.share(func() {}), func([]byte) error { block(); return nil })
	}()
	<-stuck
	const entries = 3800 // more than nearHead, and more bytes than maxBacklog
	r.fund(t, tr, entries*ledger.MaxEntryEvents)
	if v := r.now(t, tr); len(v.entries) != entries {
		t.Errorf("another follower saw %d entries", len(v.entries))
	}
	close(resume)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "behind") {
		t.Errorf("the stuck follower's stream ended with %v", err)
	}
}

func TestAnIdleNodeOnlySendsHeartbeats(t *testing.T) {
	disk := memstore.New()
	var writes atomic.Int64
	disk.Hook = func(op string) error {
		if op == "state.write" || op == "state.sync" {
			writes.Add(1)
		}
		return nil
	}
	r, tr := runOn(t, Config{FeeRate: 7}, disk.State), newTreasury(t, 1)
	r.fund(t, tr, 1)
	before, current := writes.Load(), 0
	err := r.client.Watch(tr.Script()).Follow(t.Context(), ledger.Point{}, func(u ledger.Update) error {
		if u.Current {
			current++
		}
		if current == 2 || u.FeeRate != 7 {
			return errEnough
		}
		return nil
	})
	if err != errEnough || current != 2 || writes.Load() != before {
		t.Errorf("%v, after %d current updates and %d writes", err, current, writes.Load()-before)
	}
}

func TestOpeningIsKnownInAdvanceAndResumes(t *testing.T) {
	r, tr := run(t, Config{Delay: time.Hour}), newTreasury(t, 1)
	amounts := make([]bitcoin.Amount, ledger.MaxDeposit+2345)
	for i := range amounts {
		amounts[i] = bitcoin.Amount(10_000 + i)
	}
	want := slices.Collect(ledger.Opening(tr.Script(), slices.Values(amounts)))
	for _, n := range []int{3000, len(amounts), len(amounts)} { // cut short, resumed, repeated
		position, err := r.client.Fund(t.Context(), tr.Script(), slices.Values(amounts[:n]))
		must(t, err)
		if totals := r.settle(t, tr); totals.Head != position || totals.Coins != uint64(n) {
			t.Fatalf("%d coins up to position %d: %+v", n, position, totals)
		}
	}
	for i, e := range r.now(t, tr).entries {
		if !slices.Equal(e.Deposits, want[i]) {
			t.Fatalf("entry %d is not as Opening says", e.Position)
		}
	}
	if !slices.Equal(r.coins(t, tr, uint64(len(want))), slices.Concat(want...)) || !slices.Equal(r.coins(t, tr, 1), want[0]) {
		t.Error("the listing is not as Opening says")
	}
}

func TestMintingTwiceMintsOnce(t *testing.T) {
	r, tr := run(t, Config{Delay: time.Millisecond}), newTreasury(t, 1)
	var wg sync.WaitGroup
	for i := range 20 {
		wg.Go(func() {
			if err := r.client.Mint(t.Context(), tr.Script(), fmt.Sprint(i%2), slices.Repeat([]bitcoin.Amount{testCoin}, 70)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	coin := ledger.Minted(tr.Script(), "0", []bitcoin.Amount{testCoin})[0]
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coin)))
	r.settle(t, tr)
	must(t, r.client.Mint(t.Context(), tr.Script(), "0", slices.Repeat([]bitcoin.Amount{testCoin}, 70)))
	totals := r.settle(t, tr)
	if totals.Minted != 140*testCoin || slices.Contains(r.coins(t, tr, totals.Head), coin) {
		t.Errorf("totals: %+v", totals)
	}
}

func TestBadDepositsAreRefused(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	coin := func(id byte, index uint32, amount bitcoin.Amount) bitcoin.Coin {
		return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{id}, Index: index}, Amount: amount}
	}
	for _, coins := range [][]bitcoin.Coin{
		{coin(1, 0, 0)}, {coin(1, 0, -1)}, {coin(1, 0, 5), coin(1, 0, 5)}, {coin(1, 0, 5), coin(2, 0, 5), coin(1, 1, 5)},
		ledger.Minted(nil, "", slices.Repeat([]bitcoin.Amount{bitcoin.MaxAmount}, 1001)),
	} {
		if err := r.client.Deposit(t.Context(), tr.Script(), protocol.Faucet, coins); err == nil || !strings.Contains(err.Error(), "400") {
			t.Errorf("%+v: %v", coins[0], err)
		}
	}
	if err := r.client.Mint(context.Background(), payee, "", []bitcoin.Amount{5}); err == nil || !strings.Contains(err.Error(), "P2WSH") {
		t.Errorf("minting to a key hash: %v", err)
	}
	if totals := r.settle(t, tr); totals.Head != 0 {
		t.Errorf("totals: %+v", totals)
	}
}
