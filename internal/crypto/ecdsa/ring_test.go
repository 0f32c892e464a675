package ecdsa_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/charter/chartertest"
)

func TestBtcdAcceptsTransactionsThatMixWallets(t *testing.T) {
	g := chartertest.New(5, 7).WithNewWallet(0, 1, 2, 3, 4, 5, 6).WithNewWallet(2, 5)
	wallet, rng := g.Committee.Wallet(), rand.New(rand.NewPCG(1, 1))
	templates := make([]*bitcoin.Template, 12)
	for i := range templates {
		tx := &bitcoin.Template{Treasury: uint32(i % 2), Outputs: []bitcoin.Output{{Script: wallet.Script(), Amount: 1000}}}
		for vout := range 1 + rng.Uint32N(5) {
			at := bitcoin.Place{Index: []uint32{0, 9, bitcoin.ChildZero * (1 - tx.Treasury)}[rng.IntN(3)]}.In(rng.IntN(3))
			tx.Inputs = append(tx.Inputs, bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: vout}, Address: at.Index, Amount: 5000})
		}
		templates[i] = tx
	}
	signed := make([][][]bitcoin.Signature, len(g.Keys))
	for _, member := range []int{0, 2, 3, 5, 6} {
		ring := ecdsa.NewRing(member%2 == 0, new(ecdsa.Alarm))
		ring.Add(g.Keys[member].WalletKeys()...)
		signed[member] = signInSteps(ring.Begin(wallet, member, templates), 1+member)
	}
	raws := wallet.AssembleAll(templates, func(i int) (byMember [][]bitcoin.Signature) {
		byMember = make([][]bitcoin.Signature, len(signed))
		for member, all := range signed {
			if all != nil {
				require.True(t, wallet.Verify(member, templates[i], all[i]))
				byMember[member] = all[i]
			}
		}
		return byMember
	})
	for i, raw := range raws {
		var tx wire.MsgTx
		require.NoError(t, tx.Deserialize(bytes.NewReader(raw)))
		for n, in := range templates[i].Inputs {
			// As if that wallet were a group's only one.
			alone, err := bitcoin.NewDeriver(wallet.At(in.Wallet()).WitnessScript(), g.Charter.ChainCode())
			require.NoError(t, err)
			script := alone.Script(bitcoin.Place{Treasury: templates[i].Treasury, Index: in.Address}.In(0))
			coins := txscript.NewCannedPrevOutputFetcher(script, int64(in.Amount))
			engine, err := txscript.NewEngine(script, &tx, n, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(&tx, coins), int64(in.Amount), coins)
			require.NoError(t, err)
			require.NoError(t, engine.Execute())
		}
	}
}

func TestARingSignsOnlyWhatItHasEveryKeyFor(t *testing.T) {
	g := chartertest.New(5, 7).WithNewWallet(0)
	old, fresh := bitcoin.Coin{}, bitcoin.Coin{Address: bitcoin.Place{}.In(1).Index}
	templates := []*bitcoin.Template{{Inputs: []bitcoin.Coin{fresh, old}}, {Inputs: []bitcoin.Coin{fresh}}}
	ring := ecdsa.NewRing(false, new(ecdsa.Alarm))
	ring.Add(g.Keys[0].Wallet)
	signed := signInSteps(ring.Begin(g.Committee.Wallet(), 0, templates), 32)
	require.Nil(t, signed[0])
	require.True(t, g.Committee.Wallet().Verify(0, templates[1], signed[1]))
	ring.Add(g.Keys[0].Older...)
	require.True(t, g.Committee.Wallet().Verify(0, templates[0], signInSteps(ring.Begin(g.Committee.Wallet(), 0, templates), 32)[0]))
}

func signInSteps(w *ecdsa.Work, signatures int) [][]bitcoin.Signature {
	for done := false; !done; {
		done = w.Step(signatures)
	}
	return w.Signatures
}
