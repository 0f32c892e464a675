package btc_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/core/ledger"
)

func TestAMempoolThatMayLackSpendsIsNotTakenForWhole(t *testing.T) {
	for words, hide := range map[string]func(*fake){
		"still loading its mempool": func(f *fake) { f.loading = true },
		"getmempoolinfo: -32603":    func(f *fake) { f.errors = map[string]*btcjson.RPCError{"getmempoolinfo": btcjson.ErrRPCInternal} },
		"getrawmempool: it gave":    func(f *fake) { f.blank = "getrawmempool" },
		"getmempoolinfo: it gave":   func(f *fake) { f.blank = "getmempoolinfo" },
	} {
		t.Run(words, func(t *testing.T) {
			s := newSigner(t)
			s.node.change(func() { hide(s.node) })
			if err := s.follow(current); err == nil || !strings.Contains(err.Error(), words) {
				t.Fatalf("got %v", err)
			}
			if s.at.Position == 0 {
				t.Error("the deposit was not reported meanwhile")
			}
			forgotten := s.spendOf(s.deposit)
			s.node.change(func() {
				s.node.loading, s.node.errors, s.node.blank, s.node.mempool = false, nil, "", []*wire.MsgTx{forgotten}
			})
			s.mustListFirst(forgotten)
		})
	}
}

func TestANodeThatBeginsToLoadEndsTheStream(t *testing.T) {
	s := newSigner(t)
	err := s.follow(func(u ledger.Update) bool {
		s.node.change(func() { s.node.loading = s.node.loading || u.Current })
		return false
	})
	if !errors.Is(err, ledger.ErrBehind) {
		t.Errorf("got %v", err)
	}
}

var noFloor = map[string]*btcjson.RPCError{"getinfo": btcjson.ErrRPCInternal}

func TestAFailedCallLeavesTheFloorAsItWas(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.likeBtcd, s.node.minFee, s.node.estimate = true, 20, 25 })
	must(t, s.follow(current))
	s.node.change(func() { s.node.errors, s.node.estimate = noFloor, 3 })
	must(t, s.follow(func(u ledger.Update) bool {
		if u.FeeFloor != 20 || u.FeeRate < 20 {
			t.Errorf("the rate is %d, and the floor %d", u.FeeRate, u.FeeFloor)
		}
		return u.FeeRate != 25
	}))
}

func TestANodeThatHasNeverToldItsFloorHasNoSayOnFees(t *testing.T) {
	s := newSigner(t)
	s.node.change(func() { s.node.likeBtcd, s.node.errors = true, noFloor })
	err := s.follow(func(u ledger.Update) bool {
		if u.FeeFloor != 0 || u.FeeRate != 0 {
			t.Errorf("the rate is %d, and the floor %d", u.FeeRate, u.FeeFloor)
		}
		return u.Current
	})
	if err == nil || !strings.Contains(err.Error(), "getinfo") {
		t.Errorf("got %v", err)
	}
}
