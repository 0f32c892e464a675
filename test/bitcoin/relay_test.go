package bitcoin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

// largestCluster counts the most transactions of a block that hang together.
func largestCluster(block *wire.MsgBlock) (most int) {
	clusters := map[[32]byte]*int{}
	for _, tx := range block.Transactions {
		size := clusters[tx.TxIn[0].PreviousOutPoint.Hash] // only a first input is ever unmined
		if size == nil {
			size = new(int)
		}
		*size++
		clusters[tx.TxHash()], most = size, max(most, *size)
	}
	return most
}

func TestABurstDrainsFromOneRefillWithinTheLimits(t *testing.T) {
	w := start(t)
	w.deposit(wire.NewTxOut(400*coin, w.Script(0, 1)))
	w.must(w.AwaitBalance(w.ctx, 410*coin))
	asked := regtest.Withdrawals("burst", 80)
	for i := range asked {
		asked[i].Amount += coin
	}
	_, err := w.Withdraw(w.ctx, asked, client.Received)
	w.must(err)
	w.must(regtest.Await(w.ctx, func() error {
		w.mine(1)
		return w.has(func(b client.Balance) bool { return b.Waiting+b.InFlight == 0 })
	}))
	results, err := w.Withdraw(w.ctx, asked, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, results))
	for height, block := range w.blocks() {
		if n := largestCluster(block); n > charter.DefaultClusterCount {
			t.Errorf("block %d has a cluster of %d", height+1, n)
		}
	}
	w.as(0, "audit")
}

func TestAPaymentThatBlocksPassOverGetsAChild(t *testing.T) { wantChildren(t, false, 50) }

func TestASecondRiseOfFeesBringsASecondChild(t *testing.T) { wantChildren(t, false, 20, 100) }

func TestAPaymentFromBeforeANewWalletGetsItsChildren(t *testing.T) { wantChildren(t, true, 20, 100) }

// wantChildren wants one for each rate. btcd has no fee market, so blocks are forged without the payment, and the operators raise the rate.
func wantChildren(t *testing.T, newWallet bool, rates ...int64) {
	w := start(t)
	asked := regtest.Withdrawals("stuck", 1)
	before, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	var version uint64
	if newWallet {
		w.rotate(w.Charter.Wallet(), 0, 1, 2, 3, 4, 5, 6)
		version++ // it voids the votes that wait
	}
	for i, rate := range rates {
		policy := w.Charter.Policy
		policy.MinFeeRate = bitcoin.Amount(rate)
		w.enact(charter.Change{Action: charter.SetPolicy, Version: version + uint64(i), Policy: &policy})
		for range 2 {
			_, err := w.miner.Forge(w.ctx, w.tip(), wire.NewTxOut(0, []byte{0x51}))
			w.must(err)
		}
		var held []bitcoin.TxID
		w.must(regtest.Await(w.ctx, func() error {
			held, err = w.miner.Mempool(w.ctx)
			return w.has(func(b client.Balance) bool { return err == nil && len(held) == 2+i && int(b.InFlight) == 2+i })
		}))
		txs, err := w.miner.Transactions(w.ctx, held)
		w.must(err)
		var weight int64
		for _, tx := range txs {
			weight += int64(3*tx.SerializeSizeStripped() + tx.SerializeSize())
		}
		w.must(w.has(func(b client.Balance) bool { return 10*coin-asked[0].Amount-b.Balance >= rate*weight/4 }))
	}
	w.mine(depth)
	after, err := w.Withdraw(w.ctx, asked, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, append(before, after...)))
	if out := w.as(0, "audit"); !strings.Contains(out, fmt.Sprintf("1 payments in 1, and %d internal", len(rates))) {
		t.Error(out)
	}
}

func TestAnOutputThatNodesDoNotRelayIsRefused(t *testing.T) {
	w := start(t)
	future := client.Withdrawal{ID: "v2", Amount: 100_000, Address: bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0x52, 32}, make([]byte, 32)...))}
	if r, _ := w.Client.Withdraw(w.ctx, future, client.Received); r.Status != client.Refused {
		t.Errorf("got %+v", r)
	}
}
