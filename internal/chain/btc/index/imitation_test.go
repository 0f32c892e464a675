package index

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

// imitate pays a script that differs from an address in one byte of its hash.
func imitate(of Owner, at int) *wire.TxOut {
	out := pay(of, 777)
	out.PkScript[2+at] ^= 1
	return out
}

func TestOnlyAWholeScriptMakesACoin(t *testing.T) {
	var imitations []*wire.TxOut
	for at := range sha256.Size {
		imitations = append(imitations, imitate(Owner{}, at), imitate(Owner{0, 1}, at), imitate(Owner{0, 2}, at), imitate(Owner{1, 0}, at))
	}
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{Addresses: 1})
	funding := c.tx(nil, pay(Owner{0, 1}, 500_000))
	withdrawal := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, append(imitations, pay(Owner{}, 1000))...)
	c.mine(imitate(Owner{}, 31), funding, c.tx(nil, imitations...), withdrawal)
	for range maturesAfter {
		c.mine(new(wire.TxOut))
	}
	s.finish()
	s.order.Add(ledger.Range{Addresses: 2, From: s.order.Horizon}, ledger.Range{Treasury: 1, From: s.order.Horizon})
	s.finish()
	books, err := s.Books()
	if must(t, err); len(s.deposits()) != 1 || len(books) != 1 || books[0].Received != 500_000 || books[0].Unspent != 1000 {
		t.Errorf("there are %d deposits, and the books are %+v", len(s.deposits()), books)
	}
	for _, out := range imitations {
		if owner, found, err := s.OwnerOf(out.PkScript); found || err != nil {
			t.Fatalf("%x belongs to %v (%v)", out.PkScript, owner, err)
		}
	}
}

// Groups have ordered these positions and hashes, and a signer that derives others halts.
func TestLookalikesKeepThePositionsAndHashesOfFormat2(t *testing.T) {
	const ofFormat2 = "7 da30d5263c3d4b10a2f0dca50fbf5b567c955b833ed70bb575c54575a9f91d33"
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{Addresses: 1})
	mixed := []*wire.TxOut{pay(Owner{0, 1}, 600), imitate(Owner{0, 1}, 20), imitate(Owner{0, 1}, 19), pay(Owner{0, 3}, 700), imitate(Owner{0, 3}, 31)}
	c.mine(new(wire.TxOut), c.tx(nil, imitate(Owner{0, 2}, 25)), c.tx(nil, slices.Repeat(mixed, 700)...))
	s.finish()
	for _, addresses := range []uint32{2, 3} {
		s.order.Add(ledger.Range{Addresses: addresses, From: s.order.Horizon})
		c.mine(new(wire.TxOut))
		s.finish()
	}
	var points []byte
	for _, e := range s.feed {
		points = fmt.Appendln(points, e.Position, e.Hash)
	}
	if got := fmt.Sprintf("%d %x", len(s.feed), sha256.Sum256(points)); got != ofFormat2 {
		t.Errorf("got %s", got)
	}
}

func TestFewerKeysThanTheThresholdMakeNoSpend(t *testing.T) {
	own, _ := btcec.PrivKeyFromBytes([]byte("a member's own"))
	_, keys, _ := bitcoin.ParseMultisig(witnessOf(Owner{0, 5}))
	marker, members := keys[0], make([]*btcec.PrivateKey, len(keys)-1)
	for _, k := range chartertest.New(5, 7).Keys {
		secret, public := btcec.PrivKeyFromBytes(k.Wallet[:])
		members[slices.Index(keys, bitcoin.PublicKey(public.SerializeCompressed()))-1] = secret
	}
	for name, test := range map[string]struct {
		first   []byte
		signers []*btcec.PrivateKey
		spends  int
	}{
		"a key of its own":     {own.PubKey().SerializeCompressed(), append([]*btcec.PrivateKey{own}, members[:4]...), 0},
		"a member's key twice": {keys[1][:], append(members[:1:1], members[:4]...), 0},
		"five members":         {marker[:], members[:5], 1},
	} {
		for _, hashType := range []txscript.SigHashType{txscript.SigHashAll, txscript.SigHashSingle | txscript.SigHashAnyOneCanPay, 0x44} {
			t.Run(fmt.Sprint(name, " ", hashType), func(t *testing.T) {
				c := new(chain)
				s := newSigner(t, c)
				s.order.Add(ledger.Range{})
				script := slices.Clone(witnessOf(Owner{0, 5}))
				copy(script[2:], test.first)
				funding := c.tx(nil, wire.NewTxOut(9000, bitcoin.P2WSH(script)))
				spend := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, wire.NewTxOut(8000, nil))
				sign(t, spend, funding.TxOut[0], script, hashType, test.signers)
				c.mine(new(wire.TxOut), funding, spend)
				if s.finish(); len(s.feed[0].Spends) != test.spends {
					t.Errorf("the feed has %d spends", len(s.feed[0].Spends))
				}
			})
		}
	}
}

// sign gives a transaction's one input a witness that the rules of consensus accept.
func sign(t *testing.T, tx *wire.MsgTx, coin *wire.TxOut, script []byte, hashType txscript.SigHashType, signers []*btcec.PrivateKey) {
	coins := txscript.NewCannedPrevOutputFetcher(coin.PkScript, coin.Value)
	hashes, witness := txscript.NewTxSigHashes(tx, coins), wire.TxWitness{nil}
	for _, key := range signers {
		signature, err := txscript.RawTxInWitnessSignature(tx, hashes, 0, coin.Value, script, hashType, key)
		must(t, err)
		witness = append(witness, signature)
	}
	tx.TxIn[0].Witness = append(witness, script)
	engine, err := txscript.NewEngine(coin.PkScript, tx, 0, txscript.ScriptBip16|txscript.ScriptVerifyWitness, nil, hashes, coin.Value, coins)
	must(t, err)
	must(t, engine.Execute())
}
