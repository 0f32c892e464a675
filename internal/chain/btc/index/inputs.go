package index

import (
	"bytes"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// inputKind says what an input spends.
type inputKind uint8

const (
	unknown       inputKind = iota // nothing that the index has
	strangers                      // an unclaimed output
	unwatchedCoin                  // one that the group's keys alone have unlocked. A reader that lacks some ranges still finds every spend.
	watchedCoin
)

// lookUp returns what an input spends. The node has checked the input, so if that is a P2WSH output, its witness ends
// with the script.
func (g *group) lookUp(from pebble.Reader, s *Spender, input int) (Coin, inputKind, error) {
	in := s.Tx.TxIn[input]
	c := heldCoin{Coin: Coin{Outpoint: OutpointOf(in)}}
	if len(in.Witness) == 0 {
		return c.Coin, unknown, nil
	}
	if found, err := get(from, coinKey(c.Outpoint), c.read); found || err != nil {
		return c.Coin, watchedCoin, err
	}
	if found, err := get(from, unclaimedKey(scriptIn(in).start, c.Outpoint), new(scriptRest).after(c.readValue)); !found || err != nil {
		return c.Coin, unknown, err
	}
	wallet := unlocked(in, g.scripts)
	if wallet < 0 || scriptIn(in) != hashIn(g.scripts[wallet]) && s.firstKeySigned(input, c.Amount) {
		return c.Coin, strangers, nil
	}
	c.Owner = Owner{ledger.NoTreasury, bitcoin.Place{}.In(wallet).Index}
	return c.Coin, unwatchedCoin, nil
}

func scriptIn(in *wire.TxIn) scriptHash { return hashIn(bitcoin.P2WSH(in.Witness[len(in.Witness)-1])) }

// unlocked returns of which of some wallets a witness unlocks an address, or -1. They are named by their scripts with no marker.
func unlocked(in *wire.TxIn, wallets [][]byte) int {
	if len(in.Witness) == 0 {
		return -1
	}
	script := in.Witness[len(in.Witness)-1]
	bare, unmarked := bitcoin.P2WSH(script), bitcoin.GroupScript(script)
	return slices.IndexFunc(wallets, func(wallet []byte) bool { return bytes.Equal(bare, wallet) || bytes.Equal(unmarked, wallet) })
}

// Spender is a transaction whose inputs are being looked up.
type Spender struct {
	Tx     *wire.MsgTx
	hashes *txscript.TxSigHashes // made once, or the work would grow with the square of the inputs
}

// firstKeySigned reports whether the first key of an input's multisig script has signed it. That key is then no marker,
// whose secret nobody knows, and the input needed one fewer of the group's keys than the threshold.
//
// The node has checked that the signatures match keys in their order. So only the first can be that key's.
func (s *Spender) firstKeySigned(input int, amount bitcoin.Amount) bool {
	witness := s.Tx.TxIn[input].Witness // a dummy, the signatures and the script
	if len(witness) < 3 || len(witness[1]) == 0 {
		return false
	}
	script, last := witness[len(witness)-1], len(witness[1])-1
	if s.hashes == nil {
		s.hashes = txscript.NewTxSigHashes(s.Tx, txscript.NewCannedPrevOutputFetcher(bitcoin.P2WSH(script), int64(amount)))
	}
	_, keys, _ := bitcoin.ParseMultisig(script)
	key, keyErr := btcec.ParsePubKey(keys[0][:])
	signature, signatureErr := ecdsa.ParseDERSignature(witness[1][:last])
	digest, digestErr := txscript.CalcWitnessSigHash(script, s.hashes, txscript.SigHashType(witness[1][last]), s.Tx, input, int64(amount))
	return errors.Join(keyErr, signatureErr, digestErr) == nil && signature.Verify(digest, key)
}
