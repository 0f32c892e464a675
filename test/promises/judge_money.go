package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// executeEvery is the share of transactions whose scripts are run: each input takes a millisecond.
const executeEvery = 50

const minRelaySize = 65

// addTransaction takes a spend of the treasury's coins. They come last, in the ledger's order.
func (j *judge) addTransaction(t *transaction) {
	var tx wire.MsgTx
	if err := tx.Deserialize(bytes.NewReader(t.Raw)); err != nil {
		j.violate(strayPayment, "the transaction at position %d can't be read: %v", t.Position, err)
		return
	}
	id := tx.TxHash()
	if j.events.fees[id.String()] == t.Fee {
		delete(j.events.fees, id.String())
	}
	if size := tx.SerializeSizeStripped(); size < minRelaySize {
		j.violate(tooShort, "%v has %d bytes without its witness", id, size)
	}
	total := t.Fee
	var paid []*request
	j.outflow += t.Fee
	for i, out := range tx.TxOut {
		total += out.Value
		if j.isHome(out) {
			j.coins[wire.OutPoint{Hash: id, Index: uint32(i)}] = out.Value
			continue
		}
		j.outflow += out.Value
		it, ok := j.Tag.paid(out.PkScript, out.Value)
		if !ok || it.N >= len(j.requests) || !j.requests[it.N].wasSent(it.Form) {
			j.violate(strayPayment, "%v pays %d satoshis to %x, which is not the payment of a request", id, out.Value, out.PkScript)
			continue
		}
		r := j.requests[it.N]
		if r.payments++; r.payments > 1 {
			j.violate(paidTwice, "%s was paid by %s and by %v", j.Tag.id(it.N), r.paidTxID, id)
			continue
		}
		r.paidForm, r.paidTxID, r.paidVout, r.paidAt, r.fee = it.Form, id.String(), uint32(i), t.Position, t.Fee
		paid = append(paid, r)
		if it.Form == refilled {
			j.tally.refills++
		}
	}
	j.noteSharing(&tx, paid)
	if len(paid) == 0 {
		j.internal = append(j.internal, transaction{Position: t.Position, Fee: t.Fee})
	}
	values, scripts := j.spend(&tx, total), j.trackWallets(&tx, paid)
	if tx.HasWitness() && values != nil && j.tally.transactions%executeEvery == 0 {
		j.tally.executed++
		if err := j.execute(&tx, values, scripts); err != nil {
			j.violate(badWitness, "%v: %v", id, err)
		}
	}
	j.tally.transactions++
}

// spend marks the inputs as spent, and returns their values. Coins from before the run have no
// known value, but that of a single one follows from the total; with more, it returns nil.
func (j *judge) spend(tx *wire.MsgTx, total int64) []int64 {
	values := make([]int64, len(tx.TxIn))
	var older []int
	for i, in := range tx.TxIn {
		coin := in.PreviousOutPoint
		if j.spent[coin] {
			j.violate(coinSpentTwice, "%v, the second time by %v", coin, tx.TxHash())
		}
		j.spent[coin] = true
		if values[i] = j.coins[coin]; values[i] == 0 {
			older = append(older, i)
		}
		delete(j.coins, coin)
		total -= values[i]
	}
	switch {
	case len(older) > 1:
		return nil
	case len(older) == 1:
		values[older[0]] = total
	case total != 0:
		j.violate(wrongBalance, "the outputs and fee of %v differ from its coins by %d", tx.TxHash(), total)
	}
	return values
}

func (j *judge) execute(tx *wire.MsgTx, values []int64, scripts [][]byte) error {
	coins := txscript.NewMultiPrevOutFetcher(nil)
	for i, in := range tx.TxIn {
		coins.AddPrevOut(in.PreviousOutPoint, wire.NewTxOut(values[i], scripts[i]))
	}
	hashes := txscript.NewTxSigHashes(tx, coins)
	for i, in := range tx.TxIn {
		if signatures := len(in.Witness) - 2; signatures != j.Threshold {
			return fmt.Errorf("input %d has %d signatures", i, signatures)
		}
		engine, err := txscript.NewEngine(scripts[i], tx, i, txscript.StandardVerifyFlags, nil, hashes, values[i], coins)
		if err == nil {
			err = engine.Execute()
		}
		if err != nil {
			return fmt.Errorf("input %d: %w", i, err)
		}
	}
	return nil
}

// checkBalances checks that the balances add up, and are points of one history, read in order.
func (j *judge) checkBalances() {
	byEpoch := map[uint64]balance{}
	for _, e := range j.balances {
		b := e.Balances[0]
		if b.Balance != b.Available+b.Pending-b.Owed || b.Balance < 0 {
			j.violate(wrongBalance, "signer %d at %v: %+v", e.Signer, e.Return, b)
		}
		if other, ok := byEpoch[b.Epoch]; ok && other != b {
			j.violate(wrongBalance, "signer %d at %v: %+v, and before: %+v", e.Signer, e.Return, b, other)
		}
		byEpoch[b.Epoch] = b
	}
	slices.SortFunc(j.balances, func(a, b entry) int { return cmp.Compare(b.Balances[0].Epoch, a.Balances[0].Epoch) })
	var first *entry // the first to return, of those with this epoch or a later one
	for i := range j.balances {
		e := &j.balances[i]
		if first != nil && e.Call > first.Return && e.Balances[0].Cursor < first.Balances[0].Cursor {
			j.violate(wrongBalance, "signer %d had %+v by %v, and signer %d %+v to a call begun at %v", first.Signer, first.Balances[0], first.Return, e.Signer, e.Balances[0], e.Call)
		}
		if first == nil || e.Return < first.Return {
			first = e
		}
	}
}

// checkMoney checks the closing figures of the ledger, each signer and each stream against the
// opening ones, the deposits and the transactions.
func (j *judge) checkMoney() {
	want := j.Opening.Unspent + j.minted - j.outflow
	if j.end.Totals.Unspent != want {
		j.violate(wrongBalance, "the ledger ends with %d satoshis, not %d", j.end.Totals.Unspent, want)
	}
	for signer, b := range j.end.Balances {
		if b.Balance != want || b.Coins != j.end.Totals.Coins {
			j.violate(wrongBalance, "signer %d ends with %+v, not %d satoshis in %d coins", signer, b, want, j.end.Totals.Coins)
		}
	}
	for stream, coins := range j.deposits {
		var sum, want int64
		for _, amount := range coins {
			sum += amount
		}
		if stream != confirmedOnly {
			want = j.minted
		}
		if sum != want {
			j.violate(wrongStream, "stream %d showed deposits of %d satoshis, not %d", stream, sum, want)
		}
	}
}
