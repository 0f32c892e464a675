package node

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

func TestARestartFindsTheSameCoins(t *testing.T) {
	disk, tr, rng := memstore.New(), newTreasury(t, 1), rand.New(rand.NewPCG(1, 1))
	r := runOn(t, Config{Delay: 10 * time.Millisecond, KeepWitnesses: true}, disk.State)
	pool := r.fund(t, tr, 16*pageSlots-500)
	for round := range 3 {
		for range 7 {
			i := len(pool) - 1 - rng.IntN(20)
			template := tr.pay(payee, 5000, pool[i])
			r.expect(t, tr, ledger.Accepted, tr.sign(template))
			pool[i] = change(template)
		}
		amounts := slices.Repeat([]bitcoin.Amount{testCoin}, 1005)
		must(t, r.client.Mint(t.Context(), tr.Script(), fmt.Sprint(round), amounts))
		pool = append(pool, ledger.Minted(tr.Script(), fmt.Sprint(round), amounts)...)
	}
	head := r.settle(t, tr).Head
	before := r.coins(t, tr, head)
	r.halt()

	after := runOn(t, Config{}, disk.State).coins(t, tr, head)
	want := map[bitcoin.Coin]bool{}
	for _, c := range pool {
		want[c] = true
	}
	if !slices.Equal(before, after) || len(after) != len(want) || slices.ContainsFunc(after, func(c bitcoin.Coin) bool { return !want[c] }) {
		t.Errorf("%d coins before the restart and %d after it, want %d", len(before), len(after), len(want))
	}
}

func TestAHistoryThatLacksSomethingIsDamage(t *testing.T) {
	whole, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{}, whole.State)
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, r.fund(t, tr, 1)[0])))
	r.settle(t, tr)
	r.mint(t, tr, "last")
	r.halt()
	old := whole.Clone()
	makeOld(t, old)
	for from, keys := range map[*memstore.Disk][][]byte{
		old:   {positionKey(entrySpace, 1, 1), positionKey(bodySpace, 1, 2), positionKey(entrySpace, 1, 3)},
		whole: {partKey(1, 0, 0), partKey(1, 0, 1), positionKey(spendSpace, 1, 2), positionKey(hashSpace, 1, 3)},
	} {
		for _, key := range keys {
			disk := from.Clone()
			var batch store.Batch
			batch.Delete(key)
			must(t, disk.State.Write(&batch))
			if _, err := start(Config{}, disk.State); !errors.Is(err, store.ErrCorrupt) {
				t.Errorf("without %q: %v", key, err)
			}
		}
	}
}

func TestADepositCanStraddleEntries(t *testing.T) {
	disk, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{}, disk.State)
	coins := make([]bitcoin.Coin, ledger.MaxEntryEvents+2)
	for i := range coins {
		coins[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: uint32(3 * i)}, Amount: testCoin + bitcoin.Amount(i)}
	}
	must(t, r.client.Deposit(t.Context(), tr.Script(), protocol.Faucet, coins))
	r.halt()

	r = runOn(t, Config{}, disk.State)
	between := coins[1]
	between.Index++
	r.expect(t, tr, ledger.MissingInput, tr.sign(tr.pay(payee, 5000, between)))
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, coins[1], coins[len(coins)-1])))
}

func TestCoinsCanDifferInOnlyTheHighBitsOfTheirIndexes(t *testing.T) {
	disk, tr := memstore.New(), newTreasury(t, 1)
	r := runOn(t, Config{}, disk.State)
	coin := func(high uint32) bitcoin.Coin {
		return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: high<<indexBits | lowIndex}, Amount: testCoin + bitcoin.Amount(high)}
	}
	first, second, last := coin(0), coin(1), coin(math.MaxUint32>>indexBits)
	must(t, r.client.Deposit(t.Context(), tr.Script(), protocol.Faucet, []bitcoin.Coin{first, second, last}))
	r.halt()
	makeOld(t, disk)

	r = runOn(t, Config{}, disk.State)
	r.expect(t, tr, ledger.MissingInput, tr.sign(tr.pay(payee, 5000, coin(2))))
	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 5000, second)))
	r.settle(t, tr)
	if left := r.coins(t, tr, 1); !slices.Equal(left, []bitcoin.Coin{first, last}) {
		t.Errorf("unspent: %+v", left)
	}
}
