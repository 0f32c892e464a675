package regtest

import (
	"slices"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// wallet is a customer's: one key, which every mined block pays.
type wallet struct {
	key    *btcec.PrivateKey
	script []byte
	spent  int64 // the coinbases up to this height
}

func newWallet() *wallet {
	key, public := btcec.PrivKeyFromBytes([]byte("a regtest key that is no secret"))
	return &wallet{key: key, script: append([]byte{txscript.OP_0, txscript.OP_DATA_20}, address.Hash160(public.SerializeCompressed())...)}
}

// spend pays outputs from a coinbase, with the change last.
func (w *wallet) spend(coinbase *wire.MsgTx, outputs []*wire.TxOut, extraFee int64) (_ *wire.MsgTx, err error) {
	const feeRate, restSize = 5, 60 // in vbytes, of the witness and the change
	in := &wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: coinbase.TxHash()}, Sequence: wire.MaxTxInSequenceNum - 2}
	tx, funds := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{in}, TxOut: slices.Clone(outputs)}, coinbase.TxOut[0].Value
	change := funds - extraFee - feeRate*int64(tx.SerializeSize()+restSize)
	for _, out := range outputs {
		change -= out.Value
	}
	tx.AddTxOut(wire.NewTxOut(change, w.script))
	hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(w.script, funds))
	in.Witness, err = txscript.WitnessSignature(tx, hashes, 0, funds, w.script, txscript.SigHashAll, w.key, true)
	return tx, err
}
