package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func depositCoins(w *treasurytest.World, n uint32, coins int, each bitcoin.Amount) {
	for range coins {
		w.DepositTo(n, each)
	}
	w.Settle(100)
}

func sendCold(w *treasurytest.World, id string, amount bitcoin.Amount) request.Answer {
	return sendAs(w, requester, request.Withdrawal{ID: id, Script: coldScript, Amount: amount})
}

func wantHeldFor(t *testing.T, a request.Answer, lack request.Code) {
	t.Helper()
	if !strings.HasPrefix(a.Waiting, treasury.HeldPrefix) || !strings.Contains(a.Waiting, string(lack)) {
		t.Fatalf("the request is not held for %s: %+v", lack, a)
	}
}

func TestNoRequesterApprovesItselfWithAnotherKey(t *testing.T) {
	for name, approver := range map[string]charter.Approver{
		"its name":       {Name: requester, Key: publicOf("own")},
		"its former key": {Name: "alias", Key: publicOf(requester)},
	} {
		t.Run(name, func(t *testing.T) {
			fromEitherPlan(t, func(t *testing.T, plan int) {
				w := groupUnder(plan, 1, reviewing(time.Hour), func(c *charter.Charter) { c.Policy.Approvers[2] = approver })
				own := map[string]string{requester: "own", "alias": requester}[approver.Name]
				listKeys(w, "rotated")
				answer(w, "a", 50_000)
				sendAs(w, own, approval("a", 50_000))
				switchPlan(w)
				wantAnswer(t, sendAs(w, "ann", approval("a", 50_000)), request.Pending, "")
				wantAnswer(t, sendAs(w, own, approval("a", 50_000)), request.Unknown, request.CodeForbidden)
				wantAnswer(t, sendAs(w, "bob", approval("a", 50_000)), request.Received, "")
			})
		})
	}
}

func TestARequestForMostOfTheFundsKeepsItsPlaceAsTheLast(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1, reviewing(time.Hour), exempting, func(c *charter.Charter) { c.Policy.ReviewAbove = 400_000 })
		w.FeeRate, w.SubmitAfter, w.ConfirmAfter = 1, 30, 40
		w.Deposit(3_400_000)
		depositCoins(w, 0, 3000, 710)
		answer(w, "plain", 400_000)
		sendApproved(w, 0, "approved", 450_000)
		switchPlan(w)
		wantAnswer(t, sendCold(w, "cold", 3_075_000), request.Received, "")
		w.Planned = func(_ uint64, tx *bitcoin.Template) {
			if fees := feeIn(tx) + w.Charged(2); tx.Outputs[0].Amount == 450_000 && fees > 45_000 {
				t.Errorf("the approved request costs %d", fees)
			}
		}
		wantAllPaid(t, w)
	})
}

func TestFanOutsForExemptPaymentsKeepTheVolumeLimit(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		const limit, cold = 5_000_000, 15_000_000
		w := groupUnder(plan, 1, exempting, limitTo(limit, time.Hour))
		w.FeeRate, w.ConfirmAfter = 50, 100
		w.Deposit(1e10)
		depositCoins(w, 0, 200, 600_000)
		for i := range 40 {
			w.Withdraw(fmt.Sprint(i), 100_000)
		}
		w.Step()
		answer(w, "last", w.Summary().Admissible-70_000)
		switchPlan(w)
		for _, id := range []string{"cold", "colder"} {
			w.Send(request.Withdrawal{ID: id, Script: coldScript, Amount: cold})
		}
		if wantAllPaid(t, w); w.Refusals() > 0 || outflow(w)-2*cold > limit {
			t.Fatalf("%d has left, and %d requests are refused", outflow(w)-2*cold, w.Refusals())
		}
	})
}

func TestAHigherBoundOnFeesReleasesAHeldRequest(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1, reviewing(time.Hour), func(c *charter.Charter) { c.Policy.MaxFee = 100 })
		depositCoins(w, 0, 400, 10_000)
		wantHeldFor(t, sendApproved(w, 0, "a", 1e6), request.CodeFeeLimit)
		switchPlan(w)
		higher := *w.Policy()
		higher.MaxFee = 2000
		carryOut(w, charter.Change{Action: charter.SetPolicy, Policy: &higher})
		if w.Policy().MaxFee == higher.MaxFee {
			t.Fatal("the policy need not say what it releases")
		}
		setPolicy(w, func(p *charter.Policy) { *p = higher })
		wantFees(t, w, 10_000, 200_000)
	})
}

// The neighbours stand before it in the list of those that time could help.
func TestAnApprovedRequestWaitsForFeesToFallAndNoLonger(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		const last = 399
		w := groupUnder(plan, last+1, reviewing(time.Hour), func(c *charter.Charter) { c.Policy.MaxFee = 100 })
		w.FeeRate = 50
		for n := range uint32(last) {
			sendApproved(w, n, "unfunded", 1e6)
		}
		depositCoins(w, last, 200, 30_000)
		switchPlan(w)
		wantHeldFor(t, sendApproved(w, last, "a", 1e6), request.CodeFeeLimit)
		w.Settle(100)
		w.FeeRate = 1
		for w.Step(); w.Busy(); w.Step() {
			restart(w)
		}
		if r := must(w.Lookup(request.Qualify(last, requester), "a")); r.Status != request.Committed {
			t.Fatalf("the group is idle, and the request is %+v", r)
		}
	})
}

func TestAHeldRequestBarsNoExemptPayment(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1, reviewing(time.Hour), exempting, limitTo(1e7, time.Hour))
		depositCoins(w, 0, 10, 1e8)
		sendApproved(w, 0, "first", 4e6)
		wantHeldFor(t, sendApproved(w, 0, "large", 7e6), request.CodeVolumeLimit)
		switchPlan(w)
		wantAnswer(t, sendCold(w, "cold", 5e8), request.Received, "")
		wantAnswer(t, answer(w, "small", 5000), request.Unknown, request.CodeShortOfVolume)
	})
}

// Treasuries 1 and 2 differ only in that the second reviews every request.
func TestNewHeldAndEstimatedRequestsAreJudgedAlike(t *testing.T) {
	seen := map[request.Code]bool{}
	for seed := range uint64(*seeds * 3) {
		rng := rand.New(rand.NewPCG(seed, 49))
		w := groupUnder(6, 2, limitTo(spread(rng, 1e5, 1e8), time.Hour), func(c *charter.Charter) { c.Policy.MaxFee = 10 << rng.IntN(9) })
		reviewed := charter.Charter{Policy: *w.Policy()}
		reviewing(time.Hour)(&reviewed)
		w.Create(1, &reviewed.Policy)
		w.FeeRate = spread(rng, 1, 100)
		coins, each := 1+rng.IntN(200), spread(rng, 2000, 1e6)
		depositCoins(w, 1, coins, each)
		depositCoins(w, 2, coins, each)

		item := request.Withdrawal{Treasury: 1, ID: "a", Script: treasurytest.Payee, Amount: 10_000 + spread(rng, each, 3*each*bitcoin.Amount(coins))}
		e := must(must(w.Account(1)).Estimate(requester, []request.Withdrawal{item}, treasury.Earlier{}, w.Time()))[0]
		lack, held := code(sendAs(w, requester, item)), sendApproved(w, 2, "a", item.Amount)
		seen[lack] = true
		expected := []bool{!e.Allowed && e.Refusal == "", e.Refusal != "", e.Allowed && e.Short}
		if !slices.Equal(expected, []bool{lack == request.CodeFeeLimit, lack == request.CodeVolumeLimit, lack == request.CodeInsufficientFunds}) ||
			strings.HasPrefix(held.Waiting, treasury.HeldPrefix) != (lack != "") || !strings.Contains(held.Waiting, string(lack)) && item.Amount <= w.Policy().VolumeLimit {
			t.Errorf("seed %d: a new request gets %q, an approved one %q, and the estimate is %+v", seed, lack, held.Waiting, e)
		}
	}
	if len(seen) != 4 {
		t.Errorf("the answers were only %v", seen)
	}
}

func TestABatchIsJudgedInOrderThoughAnItemNeedsASecondLook(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 2)
		depositCoins(w, 0, 1, 600_000)
		depositCoins(w, 1, 1, 600_000)
		switchPlan(w)
		ask := func() []request.Code {
			w.Withdraw("first", 1_000_000)
			return askEach(w, "second", 0, 1)
		}
		wantCodes(t, ask(), request.CodeUndecided, request.CodeUndecided, "")
		w.Deposit(500_000)
		wantCodes(t, ask(), "", request.CodeInsufficientFunds, "")
	})
}

func TestMergesLeaveAHeldRequestItsVolume(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1, reviewing(time.Hour), limitTo(1e6, time.Second), func(c *charter.Charter) {
			c.Policy.Level = charter.Level{MaxCoins: 64, MergeFeeRate: 10}
		})
		w.Deposit(1e7)
		trickle := func(epochs int) {
			for range epochs {
				w.Deposit(20_000)
				w.Step()
			}
		}
		trickle(2 * perSecond)
		wantHeldFor(t, sendApproved(w, 0, "a", 980_000), request.CodeVolumeLimit)
		switchPlan(w)
		trickle(2 * perSecond)
		wantStatus(t, w, "a", request.Confirmed)
	})
}

func TestARequestThatOnlyItsFeesTakePastTheLimitIsPromisedNothing(t *testing.T) {
	w := groupUnder(6, 1, reviewing(time.Hour), limitTo(1e6, time.Second))
	w.Deposit(1e7)
	a := sendApproved(w, 0, "a", 1e6)
	if wantHeldFor(t, a, request.CodeVolumeLimit); strings.HasPrefix(a.Waiting, treasury.ReturningPrefix) {
		t.Fatal(a.Waiting)
	}
}

func TestAnEstimatesUnfundedItemTakesNothingFromThoseBehindIt(t *testing.T) {
	w := groupUnder(6, 1, limitTo(5_100_000, time.Hour))
	depositCoins(w, 0, 2, 1e6)
	var items []request.Withdrawal
	for _, amount := range []bitcoin.Amount{5e6, 50_000, 200_000} {
		items = append(items, request.Withdrawal{Script: treasurytest.Payee, Amount: amount})
	}
	for i, e := range must(w.First().Estimate(requester, items, treasury.Earlier{}, w.Time())) {
		if !e.Allowed || e.Short != (i == 0) {
			t.Errorf("item %d has %+v", i, e)
		}
	}
}

func TestAnEstimateOnBitcoinHasTheSecondOutputOfChange(t *testing.T) {
	for _, coins := range []int{1, 40} {
		w := groupUnder(6, 1, func(c *charter.Charter) {
			c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: 25, ClusterVSize: testClusterVSize}
		})
		depositCoins(w, 0, coins, 1e8)
		e := must(w.First().Estimate(requester, []request.Withdrawal{{Script: treasurytest.Payee, Amount: 1e5}}, treasury.Earlier{}, w.Time()))[0]
		if answer(w, "a", 1e5); w.Summary().Totals.Fees != e.Fee {
			t.Errorf("with %d coins, the estimate is %d and the fee %d", coins, e.Fee, w.Summary().Totals.Fees)
		}
	}
}

func TestACancelFreesItsCoinsForARequestThatIsHeldForFees(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), exempting, func(c *charter.Charter) {
		c.Policy.MaxFee, c.Policy.ShareUpTo, c.Policy.ShareWait = 100, 50, time.Second
	})
	w.Deposit(1_000_000)
	depositCoins(w, 0, 300, 3000)
	sendCold(w, "a", 950_000)
	wantHeldFor(t, sendApproved(w, 0, "b", 200_000), request.CodeFeeLimit)
	wantAnswer(t, sendAs(w, requester, request.Withdrawal{ID: "a", Cancel: true}), request.Refused, request.CodeCancelled)
	if w.Settle(1000); w.Summary().HeldRequests > 0 {
		t.Fatal("the request is still held")
	}
}

func TestABatchIsJudgedInOrderThoughAnItemAwaitsCoins(t *testing.T) {
	w := groupUnder(treasury.Version, 1, limitTo(900_000, time.Hour), func(c *charter.Charter) { c.Policy.MinFeeRate, c.Policy.MaxFeeRate = 100, 100 })
	w.Deposit(524_288)
	depositCoins(w, 0, 100, 60_000)
	for range 3 {
		for i, amount := range append([]bitcoin.Amount{10_000, 590_000}, slices.Repeat([]bitcoin.Amount{20_000}, 8)...) {
			w.Withdraw(fmt.Sprint(i), amount)
		}
		w.Settle(1000)
	}
	wantStatus(t, w, "1", request.Confirmed)
}

func TestExemptPaymentsLeaveAHeldRequestItsVolume(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), exempting, limitTo(1e6, 3*time.Second), func(c *charter.Charter) { c.Policy.ReviewAbove = 500_000 })
	w.FeeRate, w.ConfirmAfter = 50, 10
	depositCoins(w, 0, 100, 5e6)
	answer(w, "first", 300_000)
	wantHeldFor(t, sendApproved(w, 0, "large", 930_000), request.CodeVolumeLimit)
	for i := range 40 { // four windows
		sendCold(w, fmt.Sprint("cold", i), 1e6)
		for range 60 {
			w.Step()
		}
	}
	wantStatus(t, w, "large", request.Confirmed)
	wantAnswer(t, sendCold(w, "afterwards", 1e6), request.Received, "")
}

// The backlog keeps the treasury at its rate throughout.
func TestARequestIsReleasedOnceASpikeOfFeesIsOver(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), exempting, sharing(50, time.Minute), func(c *charter.Charter) { c.Policy.MaxFee = 200 })
	w.FeeRate = 1
	depositCoins(w, 0, 200, 30_000)
	wantAnswer(t, sendCold(w, "a", 3_000_000), request.Received, "")
	w.FeeRate = 100
	if sendApproved(w, 0, "b", 500_000); w.Summary().HeldRequests != 1 || w.Summary().FeeRate != 1 {
		t.Fatalf("in the spike: %+v", w.Summary())
	}
	w.FeeRate = 1
	if runFor(w, 5); w.Summary().HeldRequests > 0 {
		t.Fatal("the request is still held")
	}
}

func TestAPolicyThatEndsTheWaitToShareSaysWhatItReleases(t *testing.T) {
	w := groupUnder(treasury.Version, 1, reviewing(time.Hour), sharing(50, time.Second))
	w.FeeRate = 1
	depositCoins(w, 0, 200, 2800)
	wantHeldFor(t, sendApproved(w, 0, "a", 4*2800-900), request.CodeFeeLimit)
	next := *w.Policy()
	next.ShareWait = 0
	if carryOut(w, charter.Change{Action: charter.SetPolicy, Policy: &next}); w.Summary().HeldRequests == 0 {
		t.Fatal("the policy need not say what it releases")
	}
	setPolicy(w, func(p *charter.Policy) { *p = next })
	wantAllPaid(t, w)
}
