package btc_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// nextWallet has none of the charter's keys. Treasury 0's home has no marker, so it is the same under any charter.
var (
	nextWallet  = chartertest.New(5, 7).WithNewWallet(0, 1, 2, 3, 4, 5, 6).Committee.Wallet()
	nextWitness = string(nextWallet.WitnessScript())
)

// payNextWallet buries a deposit, and returns a spend of it.
func (s *signer) payNextWallet() *wire.MsgTx {
	deposit := &wire.MsgTx{TxIn: s.deposit.TxIn, TxOut: []*wire.TxOut{{Value: 7000, PkScript: nextWallet.Script()}}}
	s.node.mine(depth, deposit)
	spend := s.spendOf(deposit)
	spend.TxIn[0].Witness = wire.TxWitness{nextWallet.WitnessScript()}
	return spend
}

func (s *signer) reopenAt(horizon uint64, ranges ...ledger.Range) {
	s.Close()
	var err error
	s.Node, err = btc.Open(s.cfg)
	must(s.T, err)
	s.Cleanup(s.Close)
	s.Ordered(horizon, func(int) []ledger.Range { return ranges })
}

func TestBlocksAreScannedWhileAWalletIsPrepared(t *testing.T) {
	s := newSigner(t)
	s.reopenAt(math.MaxInt32, ledger.Range{Addresses: 100_000})
	must(t, s.follow(func(u ledger.Update) bool {
		if u.Current {
			s.node.change(func() { s.Expect(nextWitness); s.node.extend(1) })
		}
		return u.Current
	}, func(u ledger.Update) bool {
		require.Empty(t, u.Prepared)
		return scanned(11)(u)
	}, func(u ledger.Update) bool { return u.Prepared == nextWitness }))
	s.Expect("")
	must(t, s.follow(func(u ledger.Update) bool { return u.Current && u.Prepared == "" }))
}

func TestASignerThatHearsOfAWalletLateFindsItsSpends(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newSigner(t)
			mined := s.payNextWallet()
			s.node.mine(1, mined)
			unmined := s.spendOf(mined)
			unmined.TxIn[0].Witness = mined.TxIn[0].Witness
			s.node.change(func() { s.node.mempool, s.node.crowd = []*wire.MsgTx{unmined}, crowd() })
			s.reopenAt(14)
			s.mustListFirst()
			if begins := []ledger.Range{{Wallet: nextWitness, From: 14}}; restart {
				s.reopenAt(14, begins...)
			} else {
				s.Ordered(14, func(int) []ledger.Range { return begins })
			}
			s.mustListFirst(mined, unmined)
		})
	}
}

func TestACommandsIndexIsDerivedAgainForANewWallet(t *testing.T) {
	s := newSigner(t)
	s.node.mine(depth, s.payNextWallet())
	s.cfg.Paced, s.cfg.Dir = false, t.TempDir()
	for _, wallets := range [][]string{nil, {nextWitness}, {nextWitness}, nil} {
		s.cfg.Wallets = wallets
		s.reopenAt(0)
		totals, err := s.Totals(t.Context(), s.cfg.Charter.Wallet().Script())
		require.NoError(t, err)
		require.EqualValues(t, len(wallets), totals.Spends)
		require.Equal(t, 9000+6500*bitcoin.Amount(len(wallets)), totals.Unspent)
	}
}

// BenchmarkNewWallet times how long a block waits: at worst while a wallet is prepared, and then behind the wallet's range.
// The addresses are spread over 10,000 treasuries. Run it with -benchtime 1x.
func BenchmarkNewWallet(b *testing.B) {
	const treasuries = 10_000
	for _, prepared := range []bool{true, false} {
		b.Run(fmt.Sprint("prepared=", prepared), func(b *testing.B) {
			f := newFake(b)
			chain, err := charter.ParseChain("1:"+f.blocks[1].BlockHash().String(), 1)
			must(b, err)
			c := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain = 5, chain }).Charter
			node, err := btc.Open(btc.Config{Charter: c, Endpoint: f.endpoint, Dir: b.TempDir(), Paced: true})
			must(b, err)
			defer node.Close()
			horizon := uint64(len(f.blocks))
			block := func(ranges ...ledger.Range) time.Duration {
				f.mine(1)
				horizon++
				began := time.Now()
				node.Ordered(horizon, func(int) []ledger.Range { return ranges })
				must(b, node.Reach(b.Context(), horizon-1, func() {}))
				return time.Since(began)
			}
			extent := ledger.Extent(slices.Repeat([]uint32{uint32(*addresses / treasuries)}, treasuries))
			block(extent.Ranges()...)
			var worst time.Duration
			if began := time.Now(); prepared {
				node.Expect(nextWitness)
				err := node.Follow(b.Context(), ledger.Point{}, func(u ledger.Update) error {
					if u.Prepared != "" {
						return errEnough
					} else if u.Entries != nil {
						time.Sleep(100 * time.Millisecond)
						worst = max(worst, block())
					}
					return nil
				})
				require.ErrorIs(b, err, errEnough)
				b.ReportMetric(time.Since(began).Seconds(), "s-to-prepare")
			}
			b.ReportMetric(worst.Seconds()*1000, "ms-worst-meanwhile")
			b.ReportMetric(block(ledger.Range{Wallet: nextWitness, From: horizon}).Seconds()*1000, "ms-at-beginning")
		})
	}
}
