package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// Requests are as large as their bound allows, the coins lie in a few heaps of like value, and the rate leaps.
func TestRequestsAtTheEdgeOfTheirBound(t *testing.T) {
	for seed := range uint64(*seeds * 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := newEdge(t, seed)
			for range 60 {
				e.act()
				e.step()
			}
			for s := e.Summary(); s.Waiting+s.InFlight > 0; s = e.Summary() {
				if e.step(); e.Epoch > 5000 {
					t.Fatalf("it has stalled, since %s: %+v", e.First().Holdup(), s)
				}
			}
			if s, limit := e.Summary().Totals, e.Policy().VolumeLimit; limit > 0 && s.Paid+s.Fees > limit {
				t.Fatalf("%d left, against a limit of %d", s.Paid+s.Fees, limit)
			}
		})
	}
}

type edge struct {
	*treasurytest.World
	t    *testing.T
	rng  *rand.Rand
	left map[uint64]bitcoin.Amount // of each waiting request's allowance
}

func newEdge(t *testing.T, seed uint64) *edge {
	rng := rand.New(rand.NewPCG(seed, 36))
	var coins []bitcoin.Amount
	var funds bitcoin.Amount
	for range 1 + rng.IntN(4) {
		count, value := spread(rng, 1, 2000), spread(rng, 400, 200_000)
		coins, funds = slices.AppendSeq(coins, treasurytest.Coins(int(count), value)), funds+count*value
	}
	w := treasurytest.New(memstore.New().State, slices.Values(coins), func(c *charter.Charter) {
		c.Policy.MaxFee = []charter.BasisPoints{0, 0, 0, 1, 100, 5000}[rng.IntN(6)]
		if rng.IntN(3) == 0 {
			c.Policy.ShareUpTo, c.Policy.ShareWait = 2+rng.IntN(20), time.Duration(rng.IntN(3))*50*time.Millisecond
		}
		if rng.IntN(4) == 0 {
			limitTo(spread(rng, funds/8+1000, funds+2000), time.Hour)(c)
		}
	})
	w.FeeRate, w.SubmitAfter, w.ConfirmAfter = spread(rng, 1, 6), 1+rng.Uint64N(8), 10+rng.Uint64N(30)
	w.Step()
	return &edge{w, t, rng, map[uint64]bitcoin.Amount{}}
}

func (e *edge) act() {
	switch e.rng.IntN(12) {
	case 0:
		e.FeeRate = spread(e.rng, 1, 500)
	case 1:
		e.FeeRate = spread(e.rng, 1, 3)
	case 2, 3, 4:
		var sum bitcoin.Amount
		for i := range uint64(spread(e.rng, 1, 30)) {
			sum += e.withdrawUpTo(spread(e.rng, 400, max(e.Summary().Admissible-sum, 500)), i, sum)
		}
	case 5:
		e.withdrawUpTo(max(e.Summary().Admissible>>e.rng.IntN(3), 500), 0, 0)
	}
}

// withdrawUpTo sends as much of an amount as the bound allows, after so many requests for so much.
func (e *edge) withdrawUpTo(amount bitcoin.Amount, requests uint64, sum bitcoin.Amount) bitcoin.Amount {
	for amount > 500 && !must(e.First().Estimate("", []request.Withdrawal{{Script: treasurytest.Payee, Amount: amount}}, treasury.Earlier{Requests: int(requests), Amount: sum}, e.Time()))[0].Allowed {
		amount -= amount / 100
	}
	e.Withdraw(fmt.Sprint(e.Epoch, "-", requests), amount)
	return amount
}

func (e *edge) step() {
	out := e.Step()
	for _, a := range slices.Concat(out.Answers...) {
		if code(a) == "" {
			e.left[a.Number] = feeBound(e.Group.Charter, e.Summary().FeeRate, a.Script, a.Amount)
		}
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		tx, _ := e.Template(n)
		var fee, allowed bitcoin.Amount
		for _, in := range tx.Inputs {
			fee += in.Amount
		}
		for _, o := range tx.Outputs {
			fee -= o.Amount
		}
		for _, number := range e.Pays(n) {
			allowed += e.left[number]
			delete(e.left, number)
		}
		if allowed > 0 && fee > allowed {
			e.t.Fatalf("template %d pays a fee of %d for %d inputs, and its requests have %d left; pct %v", n, fee, len(tx.Inputs), allowed, e.Policy().FeeBound())
		}
	}
	for number := range e.left {
		e.left[number] = e.Allowance(number)
	}
}
