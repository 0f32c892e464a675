package main

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
)

func TestChangeThatEqualsAPaymentToTheHomeIsNoSecondPayment(t *testing.T) {
	home, outside := wire.NewTxOut(50_365, []byte("home")), wire.NewTxOut(57_552, []byte("outside"))
	r, toHome := newJudge(terms{}).replayLedger(), new(claim)
	r.places["home"] = deposit{}
	r.payees[payee{0, "home", home.Value}], r.payees[payee{0, "outside", outside.Value}] = toHome, new(claim)
	for i, step := range []struct {
		outputs  []*wire.TxOut
		payments int
	}{{[]*wire.TxOut{home}, 1}, {[]*wire.TxOut{outside, home}, 1}, {[]*wire.TxOut{outside, home, home}, 2}, {[]*wire.TxOut{home}, 3}} {
		r.apply(&wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: step.outputs}, 1)
		if toHome.payments != step.payments {
			t.Fatalf("after transaction %d it has %d payments, want %d", i, toHome.payments, step.payments)
		}
	}
}
