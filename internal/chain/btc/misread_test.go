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

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// bury has the node mine a payment to some scripts, and returns its entry.
func (s *signer) bury(scripts ...[]byte) (found ledger.Entry) {
	tx, height := &wire.MsgTx{TxIn: s.deposit.TxIn}, uint64(len(s.node.blocks))
	for _, script := range scripts {
		tx.AddTxOut(wire.NewTxOut(int64(height), script))
	}
	s.node.mine(depth, tx)
	must(s.T, s.follow(func(u ledger.Update) bool {
		for _, found = range u.Entries {
		}
		return found.Height == height
	}))
	return found
}

func TestAnIndexWithoutItsMarkerStillFindsDeposits(t *testing.T) {
	s := newSigner(t)
	home := s.cfg.Charter.Wallet().Script()
	s.bury(home)
	s.Close()
	s.open() // which moves the addresses into a table
	s.bury(home)
	s.Close()
	markers, _ := filepath.Glob(filepath.Join(s.cfg.Dir, "marker.manifest.*"))
	must(t, os.Remove(markers[0]))
	s.open()
	s.recovers()
	if e := s.bury(home); len(e.Deposits) != 1 {
		t.Errorf("the entry is %+v", e)
	}
}

func TestAnIndexThatDiffersFromItsGroupIsDerivedAgainOnce(t *testing.T) {
	s := newSigner(t)
	e := s.bury(s.cfg.Charter.Wallet().Script())
	s.node.change(func() { s.node.fetched = 0 })
	var dispute string
	for range 2 {
		s.Compare([]ledger.Summary{{Point: e.Point()}})
		for _, err := s.Settle(t.Context()); errors.Is(err, ledger.ErrBehind); {
			_, err = s.Settle(t.Context())
		}
		must(t, s.follow(func(u ledger.Update) bool { dispute = u.Dispute; return u.Current }))
	}
	s.node.change(func() {
		if scans := s.node.fetched / int(e.Height); scans != 1 || !strings.Contains(dispute, "(height 12) the group counted 0 deposits") {
			t.Errorf("after %d scans it says %q", scans, dispute)
		}
	})
}

// Or a stranger could take every upgraded signer out of signing while older ones still outvote them.
func TestALookalikeThatTheGroupCountedIsNoDamage(t *testing.T) {
	s := newSigner(t)
	home := s.cfg.Charter.Wallet().Script()
	e := s.bury(append(slices.Clone(home[:33]), ^home[33]), home)
	counted := ledger.Entry{Position: e.Position, Hash: e.Hash, Deposits: slices.Concat(e.Lookalikes, e.Deposits)}
	s.node.change(func() { s.node.pruned = 12 })
	s.Compare([]ledger.Summary{e.Summary(), counted.Summary()})
	for range 2 {
		if _, err := s.Settle(t.Context()); err != nil || len(e.Deposits) != 1 || len(e.Lookalikes) != 1 {
			t.Fatalf("the entry is %+v (%v)", e, err)
		}
	}
}

func TestADamagedBlockIsNotScanned(t *testing.T) {
	for how, spoil := range map[string]func(*wire.MsgBlock){
		"an output":  func(b *wire.MsgBlock) { b.Transactions[2].TxOut[0].Value++ },
		"a witness":  func(b *wire.MsgBlock) { b.Transactions[1].TxIn[0].Witness = nil },
		"a repeat":   func(b *wire.MsgBlock) { b.Transactions = append(b.Transactions, b.Transactions[2]) },
		"everything": func(b *wire.MsgBlock) { b.Transactions = nil },
	} {
		t.Run(how, func(t *testing.T) {
			s := newSigner(t)
			s.node.mine(depth, s.spendOf(s.deposit), s.spendOf(s.spendOf(s.deposit)))
			sound := s.node.blocks[12].Copy()
			s.node.change(func() { spoil(s.node.blocks[12]) })
			if err := s.follow(scanned(12)); err == nil || !strings.Contains(err.Error(), "is not block") {
				t.Fatalf("got %v", err)
			}
			s.node.change(func() { s.node.blocks[12] = sound })
			must(t, s.follow(scanned(12)))
		})
	}
}

func TestABlockThatANodeLacksIsNotCalledPruned(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() {
		s.node.errors = map[string]*btcjson.RPCError{"getblock": {Code: -5, Message: "Block not found"}}
	})
	if err := s.follow(current); !errors.Is(err, ledger.ErrNoAnswer) || !strings.Contains(err.Error(), "share one url") {
		t.Errorf("got %v", err)
	}
}

// onTestnet returns a signer on a public network.
func onTestnet(t *testing.T, show func(*fake)) *signer {
	s := newSigner(t)
	s.cfg.Charter = chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain, c.Network = 5, s.cfg.Charter.Chain, bitcoin.Testnet }).Charter
	s.open()
	s.node.change(func() { s.node.chain = "testnet4"; show(s.node) })
	return s
}

func TestALevelNodeIsNotTakenForASyncingOne(t *testing.T) {
	for name, show := range map[string]func(*fake){
		"this host's clock is fast": func(f *fake) { f.likeBtcd, f.age, f.peers = true, 30*time.Hour, []fakePeer{{offset: -30 * time.Hour}} },
		"and the node is Core":      func(f *fake) { f.age, f.peers = 30*time.Hour, []fakePeer{{offset: -30 * time.Hour}} },
		"one peer lies": func(f *fake) {
			f.likeBtcd, f.peers = true, []fakePeer{{}, {ahead: 30, offset: 30 * time.Hour}, {ahead: -5}}
		},
		"strangers connect": func(f *fake) {
			f.likeBtcd, f.peers = true, []fakePeer{{}, {inbound: true, ahead: 30}, {inbound: true, ahead: 30}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := onTestnet(t, show).Settle(t.Context())
			must(t, err)
		})
	}
}

func TestASyncingNodeIsBehind(t *testing.T) {
	for sign, show := range map[string]func(*fake){
		"it says so":          func(f *fake) { f.initial = true },
		"it has headers":      func(f *fake) { f.missing = 30 },
		"btcd's tip is aged":  func(f *fake) { f.likeBtcd, f.age = true, 30*time.Hour },
		"btcd has no peer":    func(f *fake) { f.likeBtcd, f.peers = true, nil },
		"Core's tip is aged":  func(f *fake) { f.age = 30 * time.Hour },
		"Core's peer is mute": func(f *fake) { f.peers = []fakePeer{{mute: true}} },
		"Core has no peer":    func(f *fake) { f.peers = nil },
	} {
		t.Run(sign, func(t *testing.T) {
			s := onTestnet(t, show)
			if _, err := s.Settle(t.Context()); !errors.Is(err, ledger.ErrBehind) || !errors.Is(s.follow(current), ledger.ErrBehind) {
				t.Errorf("got %v", err)
			}
			s.node.change(func() { s.node.initial, s.node.missing, s.node.age, s.node.peers = false, 0, 0, []fakePeer{{}} })
			must(t, s.follow(current))
		})
	}
}

func TestABlockOnItsWayDelaysARefusalAndEndsNoStream(t *testing.T) {
	for sign, show := range map[string]func(*fake){
		"its header has come": func(f *fake) { f.missing = 1 },
		"the peers are ahead": func(f *fake) { f.likeBtcd, f.peers = true, []fakePeer{{}, {ahead: 30}} },
	} {
		t.Run(sign, func(t *testing.T) {
			s := newSigner(t)
			s.node.change(func() { show(s.node) })
			must(t, s.follow(current))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
			defer cancel()
			if _, err := s.Settle(ctx); !errors.Is(err, ledger.ErrNoAnswer) {
				t.Errorf("got %v", err)
			}
		})
	}
}
