package treasury_test

import (
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// sweeper retires treasuries to places in their own group, and brings each sweep there once it is confirmed.
type sweeper struct {
	*treasurytest.World
	places  map[string]bitcoin.Place
	planned map[uint64]func()
	sweeps  int
}

func newSweeper(treasuries int) *sweeper {
	s := &sweeper{World: worldOf(treasuries, func(p *charter.Policy) { p.Addresses = 9 }), places: map[string]bitcoin.Place{}, planned: map[uint64]func(){}}
	s.Planned = func(n uint64, t *bitcoin.Template) {
		txid, _ := s.TemplateID(n)
		to, amount := s.places[string(t.Outputs[0].Script)], t.Outputs[0].Amount
		s.sweeps++
		s.planned[n] = func() {
			s.Deliver(to.Treasury, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: txid}, Amount: amount, Address: to.Index})
		}
	}
	return s
}

func (s *sweeper) retire(n, to uint32) (address string) {
	place := bitcoin.Place{Treasury: to, Index: 5}
	script := s.Group.Charter.Deriver().Script(place)
	s.places[string(script)], address = place, bitcoin.FormatAddress(s.Group.Charter.Network, script)
	s.Carry(charter.Change{Action: charter.Retire, Treasury: n, Successor: address})
	for range 200 {
		s.Step()
		restart(s.World)
		for n := range uint64(s.sweeps) {
			if deliver := s.planned[n]; deliver != nil && s.Confirmed(n) {
				deliver()
				delete(s.planned, n)
			}
		}
	}
	return address
}

func TestSweepsDontGoRoundACircle(t *testing.T) {
	for length := uint32(1); length <= 3; length++ {
		open, feeder := length+1, length+2
		s := newSweeper(int(feeder) + 1)
		var last string
		for n := uint32(1); n <= length; n++ {
			last = s.retire(n, n%length+1)
		}
		s.retire(feeder, 1)
		if most := 2 * int(length); s.sweeps > most || !must(must(s.Account(1)).Circular()) || must(must(s.Account(feeder)).Circular()) {
			t.Fatalf("a circle of %d made %d sweeps, want at most %d, or is not known as one", length, s.sweeps, most)
		}

		s.retire(length, open) // which frees the others too
		for n := uint32(1); n <= feeder; n++ {
			if balance := must(s.Account(n)).Summary().Balance; n != open && balance > 0 || n == open && balance < bitcoin.Amount(feeder)*990_000 {
				t.Errorf("after a circle of %d, treasury %d has %d satoshis", length, n, balance)
			}
		}
		if former := must(s.Account(length)).Rules().Former; !slices.Equal(former, []string{last}) {
			t.Errorf("the former addresses are %v, want %s", former, last)
		}
	}
}
