package btc_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcjson"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

func TestWhatANodeSaysOfFees(t *testing.T) {
	for name, c := range map[string]struct {
		show        func(*fake)
		rate, floor bitcoin.Amount
	}{
		"no estimate":              {func(f *fake) { f.estimate, f.minFee = 0, 19.2 }, 0, 20},
		"an estimate of about 1":   {func(f *fake) { f.estimate = 1.01 }, 1, 1},
		"and a floor as high":      {func(f *fake) { f.estimate, f.minFee = 1.01, 1.01 }, 2, 2},
		"a tenth of a satoshi":     {func(f *fake) { f.estimate, f.minFee = 0.04, 0.01 }, 1, 1},
		"btcd with a high setting": {func(f *fake) { f.likeBtcd, f.minFee = true, 30 }, 30, 30},
		"estimates are turned off": {func(f *fake) { f.errors = map[string]*btcjson.RPCError{"estimatesmartfee": btcjson.ErrRPCInternal} }, 0, 1},
		"an estimate is forbidden": {func(f *fake) { f.minFee, f.statuses = 5, map[string]int{"estimatesmartfee": http.StatusForbidden} }, 0, 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSigner(t)
			s.node.change(func() { c.show(s.node) })
			must(t, s.follow(func(u ledger.Update) bool {
				if u.Current && (u.FeeRate != c.rate || u.FeeFloor != c.floor) {
					t.Errorf("the rate is %d, and the floor %d", u.FeeRate, u.FeeFloor)
				}
				return u.Current
			}))
		})
	}
}

func TestOnlyBtcdsDustLimitRisesWithItsFloor(t *testing.T) {
	for name, likeBtcd := range map[string]bool{"Core": false, "btcd": true} {
		t.Run(name, func(t *testing.T) {
			s := newSigner(t)
			found := s.check(func(f *fake) { f.likeBtcd, f.minFee = likeBtcd, 5 })
			require.Equal(t, likeBtcd, strings.Contains(fmt.Sprint(found), "dust limit is 5 times"), found)
			var told ledger.Update
			must(t, s.follow(func(u ledger.Update) bool { told = u; return u.Current && u.FeeFloor == 5 }))
			require.Equal(t, likeBtcd, told.DustRises)
		})
	}
}

func TestFeesAreFollowedBetweenBlocks(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(scanned(10)))
	s.node.change(func() { s.node.minFee = 30 })
	must(t, s.follow(func(u ledger.Update) bool { return u.FeeRate == 30 }))
}

func TestAnEstimateThatHangsHoldsUpNoBlock(t *testing.T) {
	s := newSigner(t)
	must(t, s.follow(current))
	s.node.change(func() { s.node.hung = map[string]bool{"estimatesmartfee": true} })
	s.node.mine(depth)
	must(t, s.follow(func(u ledger.Update) bool {
		if u.FeeRate == 0 {
			t.Error("the stream waited until the call was given up")
		}
		return scanned(12)(u)
	}))
}
