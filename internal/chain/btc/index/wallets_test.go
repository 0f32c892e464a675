package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

// The group's two later wallets, and a rival of the first that never begins.
var (
	rotated = chartertest.New(5, 7).WithNewWallet(0, 1, 2, 3, 4, 5, 6).WithNewWallet(3).Committee.Wallet()
	later   = ledger.LaterWallets(rotated)
	rival   = chartertest.New(5, 7).WithNewWallet(6).Committee.Wallet()
)

func placeIn(wallet int, treasury, index uint32) bitcoin.Place {
	return bitcoin.Place{Treasury: treasury, Index: index}.In(wallet)
}

func payAt(at bitcoin.Place, amount int64) *wire.TxOut {
	return wire.NewTxOut(amount, rotated.Deriver().Script(at))
}

// spendAt spends a transaction's first output, which lies at a place.
func (c *chain) spendAt(funding *wire.MsgTx, at bitcoin.Place, outputs ...*wire.TxOut) *wire.MsgTx {
	tx := c.tx([]wire.OutPoint{{Hash: funding.TxHash()}}, outputs...)
	tx.TxIn[0].Witness[0] = rotated.Deriver().WitnessScripts([]bitcoin.Place{at})[0]
	return tx
}

func (s *signer) beginWallet(number int) {
	s.order.Add(ledger.Range{Wallet: later[number-1], From: s.order.Horizon})
	s.finish()
}

func (s *signer) listed() (all []string) {
	for _, e := range s.feed {
		for _, d := range e.Deposits {
			at := d.Place()
			all = append(all, fmt.Sprintf("%d at %d/%d in %d from %v", d.Coins[0].Amount, at.Treasury, at.Child(), at.Wallet(), d.From))
		}
	}
	return all
}

func (s *story) beginWallet() {
	if plan := s.plan(); len(plan.Wallets()) < len(later) {
		plan.Add(ledger.Range{Wallet: later[len(plan.Wallets())], From: plan.Horizon})
		s.plans = append(s.plans, plan)
	}
}

// playWallets adds to [story.play] payments to every wallet, and signers that each prepare whichever they like, or none.
func (s *story) playWallets(t *testing.T) {
	one, at := s.signers[s.IntN(len(s.signers))], placeIn(s.IntN(3), s.Uint32N(treasuries), s.Uint32N(addresses+1))
	if at.In(0) == (bitcoin.Place{Index: addresses}) {
		at = placeIn(at.Wallet(), 0, bitcoin.ChildZero)
	}
	switch n := s.IntN(800); {
	case n < 30:
		tx := s.tx(nil, payAt(at, 1000), wire.NewTxOut(500, rival.Deriver().Script(at.In(1))))
		s.paid[Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID(tx.TxHash())}, Owner: Owner{at.Treasury, at.Index}, Amount: 1000}]++
		s.mine(new(wire.TxOut), tx)
	case n == 30:
		s.beginWallet()
	case n < 100:
		_, err := one.Prepare([]string{later[0], later[1], string(rival.WitnessScript())}[s.IntN(3)])
		must(t, err)
	default:
		s.play(t)
	}
}

func TestAllSignersDeriveOneFeedWhateverWalletsTheyPrepare(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{Rand: rand.New(rand.NewPCG(seed, 1)), plans: []Order{{}}, paid: map[Coin]int{}}
			s.signers = []*signer{newSigner(t, &s.chain), newSigner(t, &s.chain), newSigner(t, &s.chain)}
			for range 2000 {
				s.playWallets(t)
			}
			s.beginWallet()
			for treasury := range uint32(treasuries) {
				s.widen(treasury, addresses)
			}
			s.beginWallet()
			for _, one := range append(s.signers, newSigner(t, &s.chain)) {
				one.order = s.plan()
				one.finish()
				require.Equal(t, s.signers[0].feed, one.feed)
				require.True(t, maps.Equal(one.deposits(), s.paid), "it has %d of %d payments", len(one.deposits()), len(s.paid))
			}
		})
	}
}

func TestAPreparedWalletBeginsInOneStep(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{Addresses: 2 * draftedInStep})
	for treasury := range uint32(draftedInStep + 5) {
		s.order.Add(ledger.Range{Treasury: treasury + 1})
	}
	gone := c.tx(nil, payAt(placeIn(1, 0, 7), 700))
	c.mine(new(wire.TxOut), gone, c.tx(nil, payAt(placeIn(1, draftedInStep+5, 0), 600)))
	s.finish()
	for steps, ready := 0, false; !ready; steps++ {
		var err error
		ready, err = s.Prepare(later[0])
		require.NoError(t, err)
		require.Less(t, steps, 5)
		require.NoError(t, s.Reopen())
	}
	c.mine(new(wire.TxOut), c.tx(nil, payAt(placeIn(1, 0, 2*draftedInStep), 800)), c.spendAt(gone, placeIn(1, 0, 7), new(wire.TxOut)))
	s.finish()
	require.Empty(t, s.listed())
	require.Empty(t, s.feed[1].Spends, "a wallet that has not begun is a stranger's")

	before := s.steps
	s.beginWallet(1)
	require.EqualValues(t, 1, s.steps-before)
	require.ElementsMatch(t, []string{"600 at 2053/0 in 1 from outside", "800 at 0/4096 in 1 from outside"}, s.listed())
}

func TestChangeIsAtAnyHomeUpToThatOfTheLastOutput(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{Addresses: 1}, ledger.Range{Treasury: 1})
	s.beginWallet(1)
	s.beginWallet(2)
	funding := c.tx(nil, payAt(placeIn(0, 1, 0), 9000))
	spend := c.spendAt(funding, placeIn(0, 1, 0),
		payAt(placeIn(0, 1, 0), 1000), payAt(placeIn(2, 1, 0), 2000), payAt(placeIn(1, 0, 0), 1500), payAt(placeIn(1, 1, 0), 4000))
	c.mine(new(wire.TxOut), funding, spend)
	s.finish()
	require.Equal(t, []string{"9000 at 1/0 in 0 from outside", "2000 at 1/0 in 2 from itself", "1500 at 0/0 in 1 from outside"}, s.listed())
	books, err := s.Books()
	require.NoError(t, err)
	require.Equal(t, ledger.Totals{Head: s.head.Position, Received: 11000, Unspent: 7000, Paid: 3500, Fees: 500, Coins: 3, Spends: 1}, books[1])

	homes, complete, err := s.Homes(6)
	require.True(t, complete, err)
	for _, home := range slices.Concat(ledger.HomesOf(rotated, 0, 2)...) {
		require.Contains(t, homes, []byte(home))
	}
}

func TestALaterWalletsKeysMakeASpendFromAnyAddress(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	s.order.Add(ledger.Range{})
	s.beginWallet(1)
	require.NoError(t, s.Reopen())
	funding, lookalike := c.tx(nil, payAt(placeIn(1, 4, 5), 9000)), payAt(placeIn(1, 0, 0), 777)
	lookalike.PkScript[33] ^= 1
	c.mine(new(wire.TxOut), funding, c.spendAt(funding, placeIn(1, 4, 5), lookalike))
	s.finish()
	require.Len(t, s.feed[0].Spends, 1)
	require.Empty(t, slices.Concat(s.feed[0].Deposits, s.feed[0].Lookalikes))
}

func TestAnIndexShowsNothingOfAnotherWalletThanThePlans(t *testing.T) {
	c := new(chain)
	s := newSigner(t, c)
	c.mine(new(wire.TxOut))
	s.beginWallet(1)
	other := Order{Horizon: 1}
	other.Add(ledger.Range{Wallet: string(rival.WitnessScript()), From: s.order.ranges[0].From})
	_, err := s.Entries(other, 0, s.head.Position)
	require.ErrorIs(t, err, ErrOtherOrder)
}
