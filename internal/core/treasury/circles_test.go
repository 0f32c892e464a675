package treasury_test

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// sweeper retires treasuries to places in their own group, and brings each sweep there once it is confirmed.
type sweeper struct {
	*treasurytest.World
	places    map[string]bitcoin.Place
	planned   map[uint64]func()
	sweeps    int
	forwarded bool // each sweep comes by way of another wallet
}

func newSweeper(plan, treasuries int) *sweeper {
	w := groupUnder(plan, treasuries, func(c *charter.Charter) { c.Policy.Addresses = 9 })
	for n := range w.Treasuries() {
		w.DepositTo(n, 1_000_000)
	}
	w.Settle(10)
	s := &sweeper{World: w, places: map[string]bitcoin.Place{}, planned: map[uint64]func(){}}
	s.Planned = func(n uint64, t *bitcoin.Template) {
		txid, _ := s.TemplateID(n)
		to, amount := s.places[string(t.Outputs[0].Script)], t.Outputs[0].Amount
		s.sweeps++
		d := ledger.Deposit{Treasury: to.Treasury, Index: to.Index, Hops: ledger.HopsOf(t.Sequence)}
		if s.forwarded {
			txid[0]++
			d.Hops = 0
		} else if to.Treasury == t.Treasury {
			d.From = ledger.Itself
		} else {
			txid[0]++ // as unknown to the receiver as another group's
		}
		d.Coins = []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: txid}, Amount: amount}}
		s.planned[n] = func() { s.Deliver(d) }
	}
	return s
}

func (s *sweeper) retire(n, to uint32) (address string) {
	place := bitcoin.Place{Treasury: to, Index: 5}
	script := s.Group.Charter.Deriver().Script(place)
	s.places[string(script)], address = place, bitcoin.FormatAddress(s.Group.Charter.Network, script)
	s.Carry(charter.Change{Action: charter.Retire, Treasury: n, Successor: address})
	s.run()
	return address
}

func (s *sweeper) run() {
	for range 800 {
		s.Step()
		restart(s.World)
		for n := range uint64(s.sweeps) {
			if deliver := s.planned[n]; deliver != nil && s.Confirmed(n) {
				deliver()
				delete(s.planned, n)
			}
		}
	}
}

func (s *sweeper) circular(n uint32) bool { return must(must(s.Account(n)).Circular()) }

func (s *sweeper) balance(n uint32) bitcoin.Amount { return must(s.Account(n)).Summary().Balance }

func TestSweepsDontGoRoundACircle(t *testing.T) { underEachPlan(t, sweepRoundCircles) }

func underEachPlan(t *testing.T, test func(t *testing.T, plan int)) {
	for plan := 5; plan <= treasury.Version; plan++ {
		t.Run(fmt.Sprint("plan ", plan), func(t *testing.T) { test(t, plan) })
	}
}

func sweepRoundCircles(t *testing.T, plan int) {
	for length := uint32(1); length <= 3; length++ {
		open, feeder := length+1, length+2
		s := newSweeper(plan, int(feeder)+1)
		first := map[uint32]string{}
		for n := uint32(1); n <= length; n++ {
			first[n] = s.retire(n, n%length+1)
		}
		s.retire(feeder, 1)
		most := 2*int(ledger.MaxHops) + int(length) - 1 // the circle's money and the feeder's, and what closed the circle
		if length == 1 {
			most = 3
		}
		if plan > 5 { // each member sweeps each of the two sums 16 times, once it has come together
			most = 2*16*int(length) + 2*int(length) - 1
		}
		if s.sweeps > most || s.circular(feeder) {
			t.Fatalf("a circle of %d made %d sweeps, want at most %d, or its feeder is taken for part of it", length, s.sweeps, most)
		}

		for n := uint32(1); n <= length; n++ {
			if s.circular(n) != (s.balance(n) > 0) {
				t.Errorf("in a circle of %d, treasury %d keeps %d satoshis, and says so: %t", length, n, s.balance(n), s.circular(n))
			}
			s.retire(n, open)
			if former := must(s.Account(n)).Rules().Former; !slices.Equal(former, []string{first[n]}) {
				t.Errorf("the former addresses are %v, want %s", former, first[n])
			}
		}
		for n := uint32(1); n <= feeder; n++ {
			if balance := s.balance(n); n != open && balance > 0 || n == open && balance < bitcoin.Amount(feeder)*990_000 {
				t.Errorf("after a circle of %d, treasury %d has %d satoshis", length, n, balance)
			}
		}
	}
}

func TestASmallDepositThatClaimsManyHopsStopsNoSweep(t *testing.T) { underEachPlan(t, claimManyHops) }

func claimManyHops(t *testing.T, plan int) {
	s := newSweeper(plan, 3)
	s.retire(1, 2)
	for i, hops := range []ledger.Hops{ledger.MaxHops, 0, ledger.MaxHops} {
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{7, byte(i)}}, Amount: 5_000}
		if hops == 0 {
			coin.Amount = 50_000
		}
		s.Deliver(ledger.Deposit{Treasury: 1, Hops: hops, Coins: []bitcoin.Coin{coin}})
	}
	for range 50 {
		s.Step()
	}
	if s.sweeps < 2 || s.balance(1) > 5_000 {
		t.Errorf("after %d sweeps the treasury keeps %d satoshis", s.sweeps, s.balance(1))
	}
}

func TestAVoteForTheSameAddressSweepsOn(t *testing.T) { underEachPlan(t, voteForTheSameAddress) }

func voteForTheSameAddress(t *testing.T, plan int) {
	s := newSweeper(plan, 4)
	s.retire(1, 2)
	s.retire(2, 1)
	kept, other := uint32(1), uint32(2)
	if s.circular(other) {
		kept, other = other, kept
	}
	s.retire(other, 3)
	if !s.circular(kept) {
		t.Fatal("no treasury keeps the money")
	}
	s.retire(kept, other)
	if former := must(s.Account(kept)).Rules().Former; s.balance(kept)+s.balance(other) > 0 || former != nil {
		t.Errorf("the treasury keeps %d satoshis, and its former addresses are %v", s.balance(kept), former)
	}
}
