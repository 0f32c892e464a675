package btc_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

const depth = 2

var errEnough = errors.New("enough")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// signer is an adapter on a fake node, whose chain has one buried deposit, and a plan that applies each entry at once.
type signer struct {
	*testing.T
	*btc.Node
	cfg     btc.Config
	node    *fake
	deposit *wire.MsgTx
	at      ledger.Point
}

func newSigner(t *testing.T) *signer {
	t.Parallel()
	s := &signer{T: t, node: newFake(t)}
	chain, err := charter.ParseChain("1:"+s.node.blocks[1].BlockHash().String(), depth)
	must(t, err)
	c := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain = 5, chain }).Charter
	s.cfg = btc.Config{Charter: c, Endpoint: s.node.endpoint, Dir: t.TempDir(), Paced: true}
	s.deposit = &wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{{Value: 9000, PkScript: c.Wallet().Script()}}}
	s.node.mine(10, s.deposit)
	s.open()
	return s
}

func (s *signer) open() {
	var err error
	s.Node, err = btc.Open(s.cfg)
	must(s.T, err)
	s.Cleanup(s.Close)
	s.apply(s.at)
}

func (s *signer) apply(at ledger.Point) {
	s.at = at
	s.Ordered(at.Position, func(int) []ledger.Range { return nil })
}

// follow reads one stream until each of the conditions has held for an update, in turn.
func (s *signer) follow(until ...func(ledger.Update) bool) error {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	err := s.Follow(ctx, s.at, func(u ledger.Update) error {
		for _, e := range u.Entries {
			s.apply(e.Point())
		}
		if until[0](u) {
			if until = until[1:]; len(until) == 0 {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func scanned(height uint64) func(ledger.Update) bool {
	return func(u ledger.Update) bool {
		return slices.ContainsFunc(u.Entries, func(e ledger.Entry) bool { return e.Height == height })
	}
}

func current(u ledger.Update) bool { return u.Current }

// spendOf has a witness like the group's.
func (s *signer) spendOf(parent *wire.MsgTx) *wire.MsgTx {
	in := &wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: parent.TxHash()}, Witness: wire.TxWitness{s.cfg.Charter.Members[0].Wallet[:]}}
	return &wire.MsgTx{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{{Value: parent.TxOut[0].Value - 500, PkScript: parent.TxOut[0].PkScript}}}
}

func TestAnUnfitNodeIsNamedAndGetsNothing(t *testing.T) {
	for words, spoil := range map[string]func(*fake){
		"mainnet, which this release refuses": func(f *fake) { f.chain = "main" },
		`on the network "testnet"`:            func(f *fake) { f.chain = "testnet4" },
		"has pruned block 1,":                 func(f *fake) { f.pruned = 2 },
		"refuses the credentials":             func(f *fake) { f.password = "second" },
		"is on another chain":                 func(f *fake) { f.blocks = f.blocks[:1:1]; f.extend(20) },
	} {
		t.Run(words, func(t *testing.T) {
			s := newSigner(t)
			f, blocks := s.node, s.node.blocks
			f.change(func() { spoil(f) })
			_, submitErr := s.Submit(t.Context(), [][]byte{index.Serialize(s.spendOf(s.deposit))})
			for _, err := range []error{s.follow(current), submitErr} {
				if !errors.Is(err, ledger.ErrUnfit) || !strings.Contains(err.Error(), words) {
					t.Errorf("got %v", err)
				}
			}
			f.change(func() {
				if f.chain, f.pruned, f.password, f.blocks = "regtest", 0, "first", blocks; f.mempool != nil {
					t.Error("the node was sent a transaction")
				}
			})
			must(t, s.follow(scanned(10)))
		})
	}
}

func TestARestartReadsOnlyTheUnburiedBlocks(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.Close()
	s.node.change(func() { s.node.pruned, s.node.password = 11, "second" })
	must(t, os.WriteFile(s.cfg.Endpoint.CookieFile, []byte("__cookie__:second"), 0o600))
	s.open()
	must(t, s.follow(func(u ledger.Update) bool { return u.Current && u.FeeRate == 13 }))
}

func TestADamagedIndexIsDerivedAgain(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.Close()
	s.open() // which moves the log into a table
	must(t, s.follow(current))
	s.Close()
	tables, _ := filepath.Glob(filepath.Join(s.cfg.Dir, "*.sst"))
	table, err := os.ReadFile(tables[0])
	must(t, err)
	table[40]++
	must(t, os.WriteFile(tables[0], table, 0o600))
	s.node.change(func() { s.node.fetched = 0 })
	s.open()
	_, err = s.Settle(t.Context())
	must(t, errors.Join(err, s.follow(current)))
	s.node.change(func() {
		if s.node.fetched < 10 {
			t.Errorf("%d blocks were read again", s.node.fetched)
		}
	})
}

func TestEvictedSpendsAreReportedAndSentAgainInOrder(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	family := []*wire.MsgTx{s.spendOf(s.deposit)}
	for i := range 9 {
		family = append(family, s.spendOf(family[i]))
	}
	s.node.change(func() { s.node.mempool = family })
	once := func(count func(ledger.Update) []bitcoin.TxID, then func()) func(ledger.Update) bool {
		return func(u ledger.Update) bool {
			if len(count(u)) == len(family) {
				s.node.change(then)
			}
			return len(count(u)) == len(family)
		}
	}
	listed, evicted := func(u ledger.Update) []bitcoin.TxID { return u.Mempool }, func(u ledger.Update) []bitcoin.TxID { return u.Evicted }
	must(t, s.follow(
		once(listed, func() { s.node.mempool, s.node.refusal = nil, "mempool min fee not met" }),
		once(evicted, func() { s.node.refusal = "" }),
		once(listed, func() {
			if !slices.EqualFunc(s.node.mempool, family, func(a, b *wire.MsgTx) bool { return a.TxID() == b.TxID() }) {
				t.Error("a child was sent before its parent")
			}
		}),
	))
}

func TestAnImitatedWitnessIsNoSpend(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.node.change(func() { s.node.mempool = []*wire.MsgTx{s.spendOf(&wire.MsgTx{TxOut: []*wire.TxOut{{Value: 9000}}})} })
	noSpend := func(until func(ledger.Update) bool) func(ledger.Update) bool {
		return func(u ledger.Update) bool {
			if len(u.Mempool) > 0 || slices.ContainsFunc(u.Entries, func(e ledger.Entry) bool { return e.Events() > 0 }) {
				t.Errorf("got %+v", u)
			}
			return until(u)
		}
	}
	must(t, s.follow(noSpend(current)))
	s.node.mine(depth)
	must(t, s.follow(noSpend(scanned(12))))
}
