package node

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// signAsWallet has btcd sign a payment from one coin, after edit has changed it.
func (tr *treasury) signAsWallet(t *testing.T, coin bitcoin.Coin, edit func(*wire.MsgTx)) []byte {
	return edited(t, tr.sign(tr.pay(payee, 5000, coin)), func(tx *wire.MsgTx) {
		edit(tx)
		witness := tx.TxIn[0].Witness
		script := witness[len(witness)-1]
		_, keys, _ := bitcoin.ParseMultisig(script)
		parts := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(tr.Script(), int64(coin.Amount)))
		secrets := map[bitcoin.PublicKey]*btcec.PrivateKey{}
		for _, key := range tr.keys {
			secrets[key.Public()], _ = btcec.PrivKeyFromBytes(key[:])
		}
		for i, key := range keys[:5] {
			var err error
			witness[1+i], err = txscript.RawTxInWitnessSignature(tx, parts, 0, int64(coin.Amount), script, txscript.SigHashAll, secrets[key])
			must(t, err)
		}
	})
}

func TestAnOrdinaryWalletsSpendsConfirmAndAreAudited(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	coins, now := r.fund(t, tr, 5), uint32(time.Now().Unix())
	for reason, edit := range map[string]func(*wire.MsgTx){
		"locked until": func(tx *wire.MsgTx) { tx.TxIn[0].Sequence, tx.LockTime = 0xfffffffd, now+3600 },
		"has a script": func(tx *wire.MsgTx) { tx.TxIn[0].SignatureScript = []byte{txscript.OP_1} },
	} {
		if got := r.submit(t, tr, tr.signAsWallet(t, coins[0], edit))[0]; got.Verdict != ledger.Rejected || !strings.Contains(got.Reason, reason) {
			t.Errorf("got %+v, want %q", got, reason)
		}
	}
	for i, edit := range []func(*wire.MsgTx){
		func(tx *wire.MsgTx) { tx.TxIn[0].Sequence, tx.LockTime = 0xfffffffd, 900_000 },
		func(tx *wire.MsgTx) { tx.TxIn[0].Sequence, tx.LockTime = 0xfffffffe, now-3600 },
		func(tx *wire.MsgTx) { tx.Version = 1 },
		func(tx *wire.MsgTx) { tx.Version, tx.TxIn[0].Sequence = 3, 0 },
		func(tx *wire.MsgTx) { tx.AddTxOut(wire.NewTxOut(0, []byte{txscript.OP_RETURN, 2, 'h', 'i'})) },
	} {
		raw := tr.signAsWallet(t, coins[i], edit)
		r.expect(t, tr, ledger.Accepted, raw)
		r.settle(t, tr)
		r.expect(t, tr, ledger.Accepted, raw)
		edited(t, raw, func(tx *wire.MsgTx) {
			_, err := r.client.Transaction(t.Context(), tr.Script(), bitcoin.TxID(tx.TxHash()))
			must(t, err)
		})
	}
	books := audit.New(t.TempDir())
	defer books.Close()
	totals, err := audit.Books(t.Context(), r.client, tr.Script())
	must(t, err)
	must(t, books.ReadGroup(t.Context(), r.client, tr.Script(), nil, totals, func(uint32) (audit.Account, bool) {
		return audit.Account{Homes: ledger.Homes{string(tr.Script())}}, true
	}))
	if report, err := books.Finish(); err != nil || report.Payments != 5 || report.Paid != 25_000 {
		t.Errorf("the audit found %+v: %v", report, err)
	}
}
