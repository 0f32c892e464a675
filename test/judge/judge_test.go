// Package judge has code that is not ours judge the transactions that a running cluster makes:
// btcd's script engine, and a real btcd node.
package judge

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/local"
	"quorate/internal/lab/testbin"
)

var (
	regtest = &chaincfg.RegressionNetParams
	binary  string // the quorate program
)

func TestMain(m *testing.M) { testbin.Main(m, &binary) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patience only turns a hang into a failure.
func patience(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// group is seven signer processes and their ledger.
type group struct {
	*local.Cluster
	client *client.Client
	ledger *remote.Client
	script []byte
}

func startGroup(t *testing.T, opening []bitcoin.Amount) *group {
	dir := t.TempDir()
	cluster, err := local.Start(patience(t), dir, local.Options{
		Binary: binary, KeepWitnesses: true,
		Fund: func(_ int, node *remote.Client, script []byte) error {
			_, err := node.Fund(t.Context(), script, slices.Values(opening))
			return err
		},
	})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Stop()) })
	treasury := cluster.Directory().Treasuries[0]
	g := &group{Cluster: cluster, ledger: remote.New(treasury.Ledger.Address, treasury.Ledger.Key), script: treasury.Charter.Wallet().Script()}
	t.Cleanup(g.ledger.Close)
	g.client, err = client.Open(filepath.Join(dir, directory.FileName), "", cluster.Requester())
	must(t, err)
	t.Cleanup(g.client.Close)
	return g
}

// payment is a confirmed withdrawal.
type payment struct {
	to     address.Address
	amount int64
	txid   string
}

// pay withdraws each amount, to addresses of every type in turn. btcd writes the addresses.
func (g *group) pay(t *testing.T, name string, amounts ...int64) []payment {
	payments := make([]payment, len(amounts))
	paying, ctx := errgroup.WithContext(patience(t))
	for i, amount := range amounts {
		p := &payments[i]
		*p = payment{to: someAddress(t, i), amount: amount}
		paying.Go(func() error {
			result, err := g.client.Withdraw(ctx, client.Withdrawal{ID: fmt.Sprint(name, i), Address: p.to.EncodeAddress(), Amount: amount}, client.Confirmed)
			p.txid = result.TxID
			return err
		})
	}
	must(t, paying.Wait())
	return payments
}

func someAddress(t *testing.T, i int) (a address.Address) {
	hash := bytes.Repeat([]byte{byte(i + 1)}, 32)
	var err error
	switch i % 5 {
	case 0:
		a, err = address.NewAddressPubKeyHash(hash[:20], regtest)
	case 1:
		a, err = address.NewAddressScriptHashFromHash(hash[:20], regtest)
	case 2:
		a, err = address.NewAddressWitnessPubKeyHash(hash[:20], regtest)
	case 3:
		a, err = address.NewAddressWitnessScriptHash(hash, regtest)
	default:
		a, err = address.NewAddressTaproot(hash, regtest)
	}
	must(t, err)
	return a
}

// transactions returns all that the group has spent, in wire format, parents first.
func (g *group) transactions(t *testing.T) (txs [][]byte) {
	must(t, g.ledger.Transactions(patience(t), g.script, 0, math.MaxUint64, func(tx ledger.Transaction) error {
		txs = append(txs, tx.Raw)
		return nil
	}))
	return txs
}

func TestScriptEngineAcceptsWhatTheGroupSigns(t *testing.T) {
	opening := slices.Repeat([]bitcoin.Amount{100_000}, 600)
	g := startGroup(t, opening)
	coins := map[wire.OutPoint]*wire.TxOut{}
	for _, c := range slices.Concat(slices.Collect(ledger.Opening(g.script, slices.Values(opening)))...) {
		coins[wire.OutPoint{Hash: [32]byte(c.TxID), Index: c.Index}] = wire.NewTxOut(int64(c.Amount), g.script)
	}
	// One coin, several, and so many that they must be joined first; then with two signers dead.
	amounts := append(slices.Repeat([]int64{600, 20_000, 99_000, 450_000}, 5), 16_000_000)
	payments := g.pay(t, "seven", amounts...)
	must(t, g.Signer(0).Kill())
	must(t, g.Signer(4).Kill())
	payments = append(payments, g.pay(t, "five", amounts[:10]...)...)

	byID := map[string]*wire.MsgTx{}
	for _, raw := range g.transactions(t) {
		tx := new(wire.MsgTx)
		must(t, tx.Deserialize(bytes.NewReader(raw)))
		spendAll(t, tx, coins)
		byID[tx.TxHash().String()] = tx
	}
	for _, p := range payments {
		script, err := txscript.PayToAddrScript(p.to)
		must(t, err)
		tx := byID[p.txid]
		if tx == nil || !slices.ContainsFunc(tx.TxOut, func(o *wire.TxOut) bool { return o.Value == p.amount && bytes.Equal(o.PkScript, script) }) {
			t.Errorf("%s does not pay %d to %s", p.txid, p.amount, p.to)
		}
	}
	t.Logf("%d transactions for %d payments", len(byID), len(payments))
}

// spendAll runs the script of each of tx's inputs, and replaces those coins with its outputs.
func spendAll(t *testing.T, tx *wire.MsgTx, coins map[wire.OutPoint]*wire.TxOut) {
	id, fetcher := tx.TxHash(), txscript.NewMultiPrevOutFetcher(coins)
	hashes := txscript.NewTxSigHashes(tx, fetcher)
	for i, in := range tx.TxIn {
		coin := coins[in.PreviousOutPoint]
		if coin == nil {
			t.Fatalf("%s spends %s, which is not unspent", id, in.PreviousOutPoint)
		}
		engine, err := txscript.NewEngine(coin.PkScript, tx, i, txscript.StandardVerifyFlags, nil, hashes, coin.Value, fetcher)
		must(t, err)
		must(t, engine.Execute())
		delete(coins, in.PreviousOutPoint)
	}
	for i, out := range tx.TxOut {
		coins[wire.OutPoint{Hash: id, Index: uint32(i)}] = out
	}
}
