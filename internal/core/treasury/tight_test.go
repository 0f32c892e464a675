package treasury_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// withdrawAll has one batch of these amounts admitted.
func withdrawAll(t *testing.T, w *treasurytest.World, amounts ...bitcoin.Amount) {
	t.Helper()
	for i, amount := range amounts {
		w.Withdraw(fmt.Sprint(i), amount)
	}
	for i, a := range w.Step().Answers[0] {
		if code(a) != "" {
			t.Fatalf("request %d: %+v", i, a)
		}
	}
}

// claimAll has a backlog claim all of one coin. It stops when the ledger has yet to get the fan-out.
func claimAll(t *testing.T, found founder, rate, reserve bitcoin.Amount) *treasurytest.World {
	t.Helper()
	const small, count = 100_000, 40
	w := found(memstore.New().State, treasurytest.Coins(1, 1e9))
	w.FeeRate, w.SubmitAfter, w.ConfirmAfter = rate, 50, 60
	for range 10 {
		w.Step()
	}
	withdrawAll(t, w, append(slices.Repeat([]bitcoin.Amount{small}, count), w.Summary().Spendable-count*(small+reserve))...)
	return w
}

func TestATightBacklogThatIsHeldIsReleasedWhole(t *testing.T) {
	underEveryPlan(t, func(t *testing.T, found founder) {
		w := claimAll(t, found, 2, 712)
		decide(w, charter.Pause)
		listKeys(w, spare)
		if w.Summary().Owed != 0 {
			t.Fatal("the backlog is not held")
		}
		listKeys(w, stolen)
		decide(w, charter.Resume)
		wantAllPaid(t, w)
	})
}

func TestATightBacklogFollowsALowerLimitOnTheFeeRate(t *testing.T) {
	underEveryPlan(t, func(t *testing.T, found founder) {
		w := claimAll(t, found, 100, 35_500)
		setPolicy(w, func(p *charter.Policy) { p.MaxFeeRate = 99 })
		w.Step()
		if s := w.Summary(); s.FeeRate != 99 || s.Owed == 0 {
			t.Errorf("the rate is %d, while %d is owed", s.FeeRate, s.Owed)
		}
		wantAllPaid(t, w)
	})
}

// The bound on what a backlog can cost may rise as it is paid, which is no sign of a lowered limit.
func TestFanOutsKeepToAVolumeLimitThatWasNeverLowered(t *testing.T) {
	const limit = 335_350_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 353_000_000), limitTo(limit, 24*time.Hour))
	w.SubmitAfter, w.ConfirmAfter = 1, 20
	withdrawAll(t, w, append(slices.Repeat([]bitcoin.Amount{39_000}, 590), 311_641_990)...)
	if wantAllPaid(t, w); outflow(w) > limit {
		t.Errorf("%d more than the limit has left", outflow(w)-limit)
	}
}

// tripsFromTheLargestDown returns how many trips to the ledger one coin takes to pay requests that claim nearly all
// of it. Their amounts fall evenly, on a logarithmic scale, to 5,000.
func tripsFromTheLargestDown(t *testing.T, count int, largest float64) uint64 {
	t.Helper()
	amounts, funds := make([]bitcoin.Amount, count), bitcoin.Amount(100_000)
	for i := range amounts {
		amounts[i] = bitcoin.Amount(largest * math.Pow(5000/largest, float64(i)/float64(count-1)))
		funds += amounts[i] + 712
	}
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, funds))
	w.SubmitAfter, w.ConfirmAfter = 4, 5
	start := w.Epoch
	withdrawAll(t, w, amounts...)
	wantAllPaid(t, w)
	return (w.Epoch - start) / w.ConfirmAfter
}

func TestABacklogWithItsLargestFirstIsNotPaidOneAtATime(t *testing.T) {
	for _, count := range []int{200, 1000} {
		for _, largest := range []float64{1e7, 1e10} {
			if trips := tripsFromTheLargestDown(t, count, largest); trips > 15 {
				t.Errorf("%d requests from %.0f down take %d trips", count, largest, trips)
			}
		}
	}
}

func TestABacklogWithItsLargestFirstIsPaidAsQuickly(t *testing.T) {
	if trips := tripsFromTheLargestDown(t, 200, 1e7); trips > 15 {
		t.Errorf("it takes %d trips to the ledger", trips)
	}
}

func TestAClosedGroupDoesNotCallAHeldRequestLostWhileItMayPayIt(t *testing.T) {
	for _, votes := range []bool{false, true} {
		t.Run(fmt.Sprint("votes=", votes), func(t *testing.T) { heldThroughARiseOfFees(t, votes) })
	}
}

func heldThroughARiseOfFees(t *testing.T, votes bool) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(4, 1e6))
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Requesters = 500, time.Hour, keysOf(stolen, spare)
	})
	w.Group.Requester = chartertest.Key(spare)
	answer(w, "other", 1e6)
	w.Group.Requester = chartertest.Key(stolen)
	answer(w, "held", w.Summary().Spendable-2000)
	decide(w, charter.Pause)
	decide(w, charter.Close)
	listKeys(w, spare)
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow, p.Requesters = 0, 0, 3_500_000, time.Second, keysOf(stolen, spare)
	})
	decide(w, charter.Resume)
	after := func(rate bitcoin.Amount, epochs int) (request.Status, string) {
		w.FeeRate = rate
		for range epochs {
			w.Step()
		}
		got := must(w.Lookup(requester, "held"))
		return got.Status, got.Waiting
	}
	after(2, 50)
	if status, why := after(20, 20*perSecond); status != request.Received || !strings.Contains(why, "may yet pay it") {
		t.Errorf("while the funds don't cover the fee, it is %v: %s", status, why)
	}
	if votes {
		setPolicy(w, func(p *charter.Policy) { p.VolumeLimit *= 2 })
		if _, why := after(20, 10); !strings.Contains(why, "may yet pay it") {
			t.Errorf("after a change of policy: %s", why)
		}
		decide(w, charter.Pause)
		if _, why := after(20, 1); !strings.Contains(why, "may yet pay it") {
			t.Errorf("in a pause: %s", why)
		}
		after(2, 10)
		decide(w, charter.Resume)
	}
	if status, why := after(2, 20*perSecond); status != request.Confirmed {
		t.Errorf("once they do, it is %v: %s", status, why)
	}
}

// heldBehindABacklog has 300 small requests and some large ones held, and listed again under a volume limit that the
// small ones fill first. The ledger's advice is then the given rate. It fails unless all are paid.
func heldBehindABacklog(t *testing.T, limit, rate bitcoin.Amount, large func(left bitcoin.Amount) []bitcoin.Amount) {
	t.Helper()
	for _, closed := range []bool{false, true} {
		const small, count = 10_000, 300
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
		setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 500, time.Hour })
		withdrawAll(t, w, append(slices.Repeat([]bitcoin.Amount{small}, count), large(w.Summary().Spendable-count*(small+712))...)...)
		if decide(w, charter.Pause); closed {
			decide(w, charter.Close)
		}
		listKeys(w, spare)
		setPolicy(w, func(p *charter.Policy) {
			p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow, p.Requesters = 0, 0, limit, time.Second, keysOf(stolen)
		})
		w.FeeRate, w.SubmitAfter, w.ConfirmAfter = rate, 4, 5
		restart(w)
		w.Step()
		decide(w, charter.Resume)
		for epoch := range 20 * perSecond {
			if w.Step(); epoch < 20 {
				restart(w)
			}
		}
		if got := must(w.Request(w.Requests())); w.Summary().Totals.Confirmed != w.Requests() {
			t.Errorf("closed: %t; %d of %d are paid, and the last is %v: %s", closed, w.Summary().Totals.Confirmed, w.Requests(), got.Status, got.Waiting)
		}
	}
}

func TestFanOutsLeaveTheFundsOfHeldRequestsThatOnlyAwaitTheWindow(t *testing.T) {
	heldBehindABacklog(t, 98e6, 2, func(left bitcoin.Amount) []bitcoin.Amount { return []bitcoin.Amount{left - 80_000} })
	heldBehindABacklog(t, 49e6, 2, func(left bitcoin.Amount) []bitcoin.Amount { return []bitcoin.Amount{left/2 - 39_000, left/2 - 41_000} })
}

func TestFanOutsDoNotSplitAHeldRequestsCoinUntilItsFeesPassTheLimit(t *testing.T) {
	heldBehindABacklog(t, 50e6, 2, func(bitcoin.Amount) []bitcoin.Amount { return []bitcoin.Amount{50e6 - 5000} })
}

func TestAHeldRequestDoesNotLackFundsBecauseTheLimitHoldsTheRateDown(t *testing.T) {
	heldBehindABacklog(t, 3_400_000, 3, func(bitcoin.Amount) []bitcoin.Amount { return []bitcoin.Amount{1e6} })
}

func TestABacklogIsPaidAsQuicklyWhereverALimitIsSet(t *testing.T) {
	for limit := bitcoin.Amount(1_900_000); limit <= 2_200_000; limit += 50_000 {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e10))
		w.SubmitAfter, w.ConfirmAfter = 4, 5
		setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 500, time.Second })
		withdrawAll(t, w, slices.Repeat([]bitcoin.Amount{10_000}, 200)...)
		decide(w, charter.Pause)
		setPolicy(w, func(p *charter.Policy) {
			p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow = 0, 0, limit, time.Hour
		})
		restart(w)
		decide(w, charter.Resume)
		start := w.Epoch
		if wantAllPaid(t, w); (w.Epoch-start)/5 > 15 {
			t.Errorf("under a limit of %d it takes %d trips to the ledger", limit, (w.Epoch-start)/5)
		}
	}
}

// heldBesideABacklog has some large requests held, and then so many small ones admitted under another key, which wait
// to share a transaction. It lists the first key again under a volume limit that the small ones fill first.
func heldBesideABacklog(t *testing.T, count int, limit bitcoin.Amount, large ...bitcoin.Amount) *treasurytest.World {
	t.Helper()
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 500, time.Hour })
	for i, amount := range large {
		listKeys(w, fmt.Sprint(i))
		if a := answer(w, fmt.Sprint("large-", i), amount); code(a) != "" {
			t.Fatalf("%+v", a)
		}
		followRunbook(w)
	}
	withdrawAll(t, w, slices.Repeat([]bitcoin.Amount{10_000}, count)...)
	setPolicy(w, func(p *charter.Policy) {
		p.VolumeLimit, p.VolumeWindow, p.Requesters = limit, time.Second, keysOf("0", "1", spare)
	})
	w.SubmitAfter, w.ConfirmAfter = 4, 5
	return w
}

func TestFanOutsLeaveAHeldRequestTheFundsThatADepositBrought(t *testing.T) {
	const count, large = 300, 98_000_000
	w := heldBesideABacklog(t, count, large+1e6, large)
	w.SubmitAfter, w.ConfirmAfter = 40, 50
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	// It comes after the last review, and before most fan-outs.
	w.Deposit(large - w.Summary().Spendable + 50_000)
	for range 40 * perSecond {
		w.Step()
	}
	if got := must(w.Request(1)); got.Status != request.Confirmed {
		t.Errorf("it is %v: %s", got.Status, got.Waiting)
	}
}

func TestHeldRequestsThatCannotAllBePaidDoNotStopFanOuts(t *testing.T) {
	const count = 200
	w := heldBesideABacklog(t, count, 61e6, 60e6, 60e6)
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	for range 15 * w.ConfirmAfter {
		w.Step()
	}
	if paid := w.Summary().Totals.Confirmed; paid < count {
		t.Errorf("%d are paid in 15 trips to the ledger", paid)
	}
}

func TestFanOutsLeaveSeveralHeldRequestsTheFundsThatADepositBrought(t *testing.T) {
	const large = 49_000_000
	w := heldBesideABacklog(t, 300, large+1e6, large, large)
	w.SubmitAfter, w.ConfirmAfter = 40, 50
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	w.Deposit(2*large - w.Summary().Spendable + 50_000)
	for range 40 * perSecond {
		w.Step()
	}
	for number := range uint64(2) {
		if got := must(w.Request(number + 1)); got.Status != request.Confirmed {
			t.Errorf("it is %v: %s", got.Status, got.Waiting)
		}
	}
}
