package main

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"
)

// addHeld takes what the signers and the ledger showed of a removed key's requests: first while they
// were to be held, and then once the key was listed again.
func (j *judge) addHeld(e *entry) {
	want, payments := received, 0
	switch e.Kind {
	case kindCancelled:
		want = refused
	case kindReleased:
		want, payments = confirmed, 1
		j.rules.released += len(e.Items)
	}
	for _, res := range e.Results {
		if res.Status != want.String() || want == received && res.Waiting == "" {
			j.violate(wrongHold, "while %s, a removed key's request is %+v", e.Kind, res)
		}
	}
	for _, b := range e.Balances {
		if b.Owed != 0 {
			j.violate(wrongHold, "while %s, with nothing else open, a balance is %+v", e.Kind, b)
		}
	}
	_, paid := j.readPayments(e)
	for _, it := range e.Items {
		if paid[it] != payments {
			j.violate(wrongHold, "while %s, the ledger paid %s %d times", e.Kind, j.Tag.id(it.N), paid[it])
		}
	}
}

// readPayments returns an entry's transactions, and how often they pay each item.
func (j *judge) readPayments(e *entry) (txs []wire.MsgTx, paid map[item]int) {
	paid = map[item]int{}
	for _, t := range e.Txs {
		var tx wire.MsgTx
		if err := tx.Deserialize(bytes.NewReader(t.Raw)); err != nil {
			j.violate(strayPayment, "the transaction at position %d can't be read: %v", t.Position, err)
		}
		txs = append(txs, tx)
		for _, out := range tx.TxOut {
			if it, ok := j.Tag.paid(out.PkScript, out.Value); ok {
				paid[it]++
			}
		}
	}
	return txs, paid
}
