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
	"quorate/internal/lab/knownbug"
)

// anyFees lifts the bound on fees.
func anyFees(c *charter.Charter) { c.Policy.MaxFee = charter.MaxFeeCeiling }

// smallCoins has 2,000 coins of 60,000 satoshis and any others, at a fee rate.
func smallCoins(rate bitcoin.Amount, others ...bitcoin.Amount) *treasurytest.World {
	w := treasurytest.New(memstore.New().State, slices.Values(slices.AppendSeq(others, treasurytest.Coins(2000, 60_000))))
	w.FeeRate = rate
	w.Step()
	return w
}

func wantFees(t *testing.T, w *treasurytest.World, least, most bitcoin.Amount) {
	t.Helper()
	wantAllPaid(t, w)
	if fees := w.Summary().Totals.Fees; fees < least || fees > most {
		t.Fatalf("the fees are %d, and not from %d to %d", fees, least, most)
	}
}

func TestADearRequestIsLeftOpen(t *testing.T) {
	for name, cure := range map[string]func(*treasurytest.World){
		"a lower rate": func(w *treasurytest.World) { w.FeeRate = 20 },
		"a large coin": func(w *treasurytest.World) { w.Deposit(5e6) },
		"a higher bound": func(w *treasurytest.World) {
			w.FeeRate = 280
			setPolicy(w, func(p *charter.Policy) { p.MaxFee = 1e6 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := smallCoins(2)
			for _, w.FeeRate = range []bitcoin.Amount{30, 280, 300, 500} { // from 300 on, no coin is worth spending
				if a := answer(w, "a", 1e6); code(a) != request.CodeFeeLimit || a.Err.Final() || w.Requests() != 0 {
					t.Fatalf("at a rate of %d: %+v", w.FeeRate, a)
				}
			}
			cure(w)
			answer(w, "a", 1e6)
			wantAllPaid(t, w)
			wantStatus(t, w, "a", request.Confirmed)
		})
	}
}

// Only an amount that the balance can't cover with its allowance may use up its id.
func TestCoinsTooDearToSpendUseUpNoID(t *testing.T) {
	for _, rate := range []bitcoin.Amount{300, 500} {
		w := smallCoins(rate)
		for amount := bitcoin.Amount(1000); amount < 1e8; amount *= 2 {
			if a := answer(w, "a", amount); code(a) != request.CodeFeeLimit || w.Requests() != 0 {
				t.Fatalf("%d satoshis at a rate of %d: %+v", amount, rate, a)
			}
		}
		if a := answer(w, "a", 2e8); code(a) != request.CodeInsufficientFunds {
			t.Fatalf("more than the balance: %+v", a)
		}
	}
}

func TestAnyRequestMayHaveFourInputs(t *testing.T) {
	w := smallCoins(100) // an input costs a third of a coin
	if a := answer(w, "five", 170_000); code(a) != request.CodeFeeLimit {
		t.Fatalf("%+v", a)
	}
	for i := range 50 {
		w.Withdraw(fmt.Sprint(i), 130_000)
	}
	w.Step()
	wantFees(t, w, 50*100*860, 50*100*860)
}

func TestTwoRequestsCannotCountOnOneCoin(t *testing.T) {
	w := smallCoins(280, 1_500_000)
	items := slices.Repeat([]request.Withdrawal{{Script: treasurytest.Payee, Amount: 1e6}}, 2)
	expected, later := must(w.First().Estimate("", items, treasury.Earlier{}, w.Time())), must(w.First().Estimate("", items[1:], treasury.Earlier{Requests: 1, Amount: 1e6}, w.Time()))
	w.Withdraw("first", 1e6)
	w.Withdraw("second", 1e6)
	if got := w.Step().Answers[0]; code(got[0]) != "" || !undecided(got[1]) || code(answer(w, "second", 1e6)) != request.CodeFeeLimit {
		t.Fatalf("%+v", got)
	}
	if !expected[0].Allowed || expected[1].Allowed || expected[1] != later[0] {
		t.Errorf("the estimates were %+v", expected)
	}
	wantFees(t, w, expected[0].Fee, expected[0].Fee)
}

func TestARequestThatWaitsPaysWhatItsBoundAllows(t *testing.T) {
	for name, rise := range map[string]func(*treasurytest.World){
		"the advice": func(w *treasurytest.World) { w.FeeRate = 250 },
		"the policy": func(w *treasurytest.World) { setPolicy(w, func(p *charter.Policy) { p.MinFeeRate = 250 }) },
	} {
		t.Run(name+", shared", func(t *testing.T) {
			w := smallCoins(2)
			setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 10, time.Second })
			answer(w, "a", 1e6)
			answer(w, "b", 2e6)
			rise(w)
			if wantFees(t, w, 270_000, 300_000); w.Summary().Totals.Templates != 1 {
				t.Errorf("they didn't share: %+v", w.Summary())
			}
		})
		t.Run(name+", with consolidations", func(t *testing.T) {
			w := treasurytest.New(memstore.New().State, treasurytest.Coins(60_000, 60_000))
			answer(w, "a", 4e8)
			rise(w)
			wantFees(t, w, 3e7, 4e7)
		})
	}
}

func TestALoweredRateIsOneRequestsOwn(t *testing.T) {
	w := gatheringWorld()
	answer(w, "small", 5000)
	w.FeeRate = 200
	answer(w, "large", 5e7)
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	wantFees(t, w, (6+200)*278, (6+200)*278)
}

func TestARequestFromBeforeTheBoundIsExempt(t *testing.T) {
	w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(2000, 60_000))
	w.Speaks, w.FeeRate = 4, 280
	w.Settle(10)
	answer(w, "old", 1e6)
	w.Speaks = treasury.Version
	wantFees(t, w, 1e7, 2e7)
}

func TestARequestForEverythingLeavesTheGoodCoinsToEarlierOnes(t *testing.T) {
	w := treasurytest.New(memstore.New().State, slices.Values(slices.AppendSeq([]bitcoin.Amount{1e8}, treasurytest.Coins(100, 1000))))
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 100, time.Second })
	answer(w, "small", 20_000)
	w.Send(request.Withdrawal{ID: "all", Script: append([]byte{0x60, 40}, make([]byte, 40)...), Amount: w.Summary().Spendable}) // it is tried first
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		if r, _ := w.Payment(n, 0); r.ID == "small" && len(tx.Inputs) > 4 {
			t.Errorf("it has %d inputs", len(tx.Inputs))
		}
	}
	wantAllPaid(t, w)
	wantStatus(t, w, "all", request.Confirmed)
}

// Payments leave remains of a fan-out's pieces, and the last requests would have to gather those.
func TestABacklogThatClaimsEverythingStaysWithinItsBounds(t *testing.T) {
	for seed := range uint64(*seeds * 4) {
		rng := rand.New(rand.NewPCG(seed, 9))
		rate, requests, usual := spread(rng, 1, 4), spread(rng, 20, 1500), spread(rng, 600, 300_000)
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, requests*(usual+400*rate)), func(c *charter.Charter) {
			c.Policy.MaxFee = []charter.BasisPoints{0, 0, 100}[seed%3]
		})
		w.FeeRate = rate
		w.Step()
		w.Planned = func(n uint64, tx *bitcoin.Template) {
			var fee bitcoin.Amount
			for _, in := range tx.Inputs {
				fee += in.Amount
			}
			for _, out := range tx.Outputs {
				fee -= out.Amount
			}
			if r, pays := w.Payment(n, 0); pays && fee > feeBound(w.Group.Charter, rate, r.Script, r.Amount) {
				t.Errorf("seed %d: %d satoshis cost %d, for %d inputs", seed, r.Amount, fee, len(tx.Inputs))
			}
		}
		for i := range 2 * requests {
			amount := usual
			if seed%2 == 0 {
				amount = spread(rng, usual/2+100, 2*usual)
			}
			w.Withdraw(fmt.Sprint(i), amount)
		}
		if wantAllPaid(t, w); seed%2 == 1 && w.Requests() < uint64(requests)/2 {
			t.Errorf("seed %d: only %d requests of %d were admitted", seed, w.Requests(), requests)
		}
	}
}

func TestARequestThatFourCoinsBarelyPayIsAdmitted(t *testing.T) {
	w := smallCoins(100)
	if a := answer(w, "a", 4*60_000-100*860-1000); code(a) != "" {
		t.Fatalf("it got %s", code(a))
	}
	wantFees(t, w, 100*850, feeBound(w.Group.Charter, 100, treasurytest.Payee, 0))
}

func TestARequestThatFourUnconfirmedCoinsBarelyPayIsAdmitted(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10, 1_000_000), latestPlan)
	w.FeeRate = 100
	w.Step()
	for i := range 10 {
		w.Withdraw(fmt.Sprint(i), 907_500)
	}
	runFor(w, 10)
	s := w.Summary()
	if a := answer(w, "a", 4*s.Pending/10-100*860-1000); code(a) != "" || s.Available > 0 {
		t.Fatalf("it got %q, with %d confirmed", code(a), s.Available)
	}
	wantFees(t, w, s.Totals.Fees+100*850, s.Totals.Fees+feeBound(w.Group.Charter, 100, treasurytest.Payee, 0))
}

// Its 246 coins would cost less than the 5 percent that it may pay. By their shelf, they seem to be over 270.
func TestARequestThatManyCoinsBarelyPayIsAdmitted(t *testing.T) {
	knownbug.Expect(t, "it got fee_limit")
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(2000, 4600), latestPlan, func(c *charter.Charter) { c.Policy.MaxFee = 500 })
	w.FeeRate = 1
	w.Step()
	if a := answer(w, "a", 1_080_000); code(a) != "" {
		t.Fatalf("it got %s", code(a))
	}
}
