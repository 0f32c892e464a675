package bitcoin

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
)

// outsider is another wallet program. It has only what the commands print, and btcd's libraries.
type outsider struct {
	*world
	ranged  []string // treasury 0's descriptors, by wallet
	secrets map[string]*btcec.PrivateKey
	payee   []byte
}

func (w *world) outsider(charterFile ...string) outsider {
	o := outsider{world: w, secrets: map[string]*btcec.PrivateKey{}, payee: append([]byte{0, 20}, make([]byte, 20)...)}
	o.ranged = slices.DeleteFunc(strings.Fields(w.run(append([]string{"charter", "descriptors"}, charterFile...)...)), func(d string) bool { return !strings.Contains(d, "*") })
	for operator := range 5 {
		revealed := w.run(append([]string{"charter", "reveal-key", "--key", w.File(operator, "signer.key")}, charterFile...)...)
		for _, word := range regexp.MustCompile(`\w+`).FindAllString(revealed, -1) {
			if wif, err := btcutil.DecodeWIF(word); err == nil {
				o.secrets[hex.EncodeToString(wif.SerializePubKey())] = wif.PrivKey
			}
		}
	}
	return o
}

// script returns the witness script of a deposit address, and the secrets that it has of its keys.
func (o outsider) script(wallet int, child uint32) (script []byte, secrets []*btcec.PrivateKey) {
	parts := regexp.MustCompile(`^wsh\(multi\(5,(\w+)/0/\*,([\w,]+)\)\)#`).FindStringSubmatch(o.ranged[wallet])
	marker, err := hdkeychain.NewKeyFromString(parts[1])
	for _, step := range []uint32{0, child} {
		o.must(err)
		marker, err = marker.Derive(step)
	}
	o.must(err)
	public, err := marker.ECPubKey()
	o.must(err)
	builder := txscript.NewScriptBuilder().AddInt64(5).AddData(public.SerializeCompressed())
	for text := range strings.SplitSeq(parts[2], ",") {
		key, err := hex.DecodeString(text)
		o.must(err)
		builder.AddData(key)
		if secret := o.secrets[text]; secret != nil {
			secrets = append(secrets, secret)
		}
	}
	script, err = builder.AddInt64(8).AddOp(txscript.OP_CHECKMULTISIG).Script()
	o.must(err)
	return script, secrets
}

// take spends a transaction's output to a deposit address, and returns once the miner has accepted that.
func (o outsider) take(deposit *wire.MsgTx, wallet int, child uint32) *wire.MsgTx {
	script, secrets := o.script(wallet, child)
	output := slices.IndexFunc(deposit.TxOut, func(out *wire.TxOut) bool { return bytes.Equal(out.PkScript, bitcoin.P2WSH(script)) })
	require.GreaterOrEqual(o, output, 0, "the descriptor of wallet %d gives another address", wallet)
	tx := wire.NewMsgTx(2)
	tx.AddTxIn(wire.NewTxIn(&wire.OutPoint{Hash: deposit.TxHash(), Index: uint32(output)}, nil, wire.TxWitness{nil}))
	tx.AddTxOut(wire.NewTxOut(coin-5000, o.payee))
	hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(bitcoin.P2WSH(script), coin))
	for _, secret := range secrets {
		signature, err := txscript.RawTxInWitnessSignature(tx, hashes, 0, coin, script, txscript.SigHashAll, secret)
		o.must(err)
		tx.TxIn[0].Witness = append(tx.TxIn[0].Witness, signature)
	}
	tx.TxIn[0].Witness = append(tx.TxIn[0].Witness, script)
	o.must(o.miner.Call(o.ctx, nil, "sendrawtransaction", hex.EncodeToString(index.Serialize(tx))))
	return tx
}

func TestAnOutsideWalletSpendsFromEveryWalletAndTheGroupHalts(t *testing.T) {
	w := startFew(t)
	first := w.Charter.Wallet()
	second := w.rotate(first, 3)
	third := w.rotate(second, 0, 1, 2, 3, 4, 5, 6)
	w.stop() // or the group could merge the coins first
	deposit, err := w.chain.Pay(w.ctx, coinIn(first, 0, 40), coinIn(second, 0, 41), coinIn(third, 0, 42))
	w.must(err)
	w.mine(depth)

	o := w.outsider()
	theft := o.take(deposit, 2, 42)
	for _, signer := range w.Signers {
		w.must(signer.Restart())
	}
	w.awaitStall(0, "halted", theft.TxID())
	o.take(deposit, 0, 40)
	o.take(deposit, 1, 41)
}
