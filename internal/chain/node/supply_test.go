package node

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Releases up to 0.3.0 gave an address so much.
func TestAnAddressWithMoreThanAllBitcoinCanPay(t *testing.T) {
	const million = bitcoin.MaxAmount / 21
	tr, disk := newTreasury(t, 1), memstore.New()
	coins := ledger.Minted(tr.Script(), "old", []bitcoin.Amount{15 * million, 15 * million})
	var batch store.Batch
	batch.Set([]byte{formatSpace}, []byte(formatWithoutHashes))
	batch.Set(accountKey(tr.Script()), protocol.AppendTotals(nil, 1, ledger.Totals{Head: 1, Coins: 2, Minted: 30 * million, Unspent: 30 * million}))
	setOldDeposit(&batch, coins...)
	must(t, errors.Join(disk.State.Write(&batch), disk.State.Sync()))
	r := runOn(t, Config{}, disk.State)

	paid := bitcoin.Output{Script: payee, Amount: 11 * million}
	kept := bitcoin.Output{Script: tr.Script(), Amount: bitcoin.MaxAmount}
	for _, c := range []struct {
		outputs []bitcoin.Output
		reason  string
	}{
		{[]bitcoin.Output{paid, paid}, "add up to more"},
		{[]bitcoin.Output{paid, kept}, "fee"},
		{slices.Repeat([]bitcoin.Output{kept}, 1001), "add up to more"},
	} {
		got := r.submit(t, tr, tr.sign(&bitcoin.Template{Inputs: coins, Outputs: c.outputs}))[0]
		if got.Verdict != ledger.Rejected || !strings.Contains(got.Reason, c.reason) {
			t.Errorf("got %v (%s), want a rejection with %q", got.Verdict, got.Reason, c.reason)
		}
	}

	r.expect(t, tr, ledger.Accepted, tr.sign(tr.pay(payee, 20*million, coins...)))
	if totals := r.settle(t, tr); totals.Paid != 20*million || totals.Unspent != 10*million-2*testFee {
		t.Errorf("totals: %+v", totals)
	}
}
