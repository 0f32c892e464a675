package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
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

// epochsToDrain has one coin pay 160 requests. The last asks for this much less than the most that is admitted.
func epochsToDrain(t *testing.T, spare bitcoin.Amount) uint64 {
	const requests, funds = 160, 1e8
	send := func(rest bitcoin.Amount) (w *treasurytest.World, start uint64, admitted bool) {
		w = treasurytest.New(memstore.New().State, treasurytest.Coins(1, funds))
		rng := rand.New(rand.NewPCG(1, 0))
		w.SubmitAfter, w.ConfirmAfter, start = 4, 5, w.Epoch
		for i := range requests - 1 {
			w.Withdraw(fmt.Sprint(i), bitcoin.Amount(1000+rng.IntN(99_000)))
		}
		w.Withdraw("the rest", rest)
		return w, start, w.Step().Answers[0][requests-1].Status == request.Received
	}
	most := sort.Search(funds, func(below int) bool {
		_, _, admitted := send(bitcoin.Amount(below + 1))
		return !admitted
	})
	// Each request holds a reserve. Nothing more may be kept back.
	w, _, _ := send(bitcoin.Amount(most))
	const reserve = 750
	if s := w.Summary(); funds-s.Owed-s.Totals.Paid > requests*reserve {
		t.Fatalf("only %d of %.0f is admitted", s.Owed+s.Totals.Paid, funds)
	}
	w, start, _ := send(bitcoin.Amount(most) - spare)
	wantAllPaid(t, w)
	if paid := w.Summary().Totals.Confirmed; paid != requests {
		t.Fatalf("only %d were admitted", paid)
	}
	return w.Epoch - start
}

func TestABacklogThatClaimsAllTheFundsIsPaidAsQuickly(t *testing.T) {
	roomy := epochsToDrain(t, 1e6)
	for _, spare := range []bitcoin.Amount{0, 10_000, 100_000} {
		if tight := epochsToDrain(t, spare); tight > 2*roomy {
			t.Errorf("it takes %d epochs with %d satoshis to spare, and %d with a million", tight, spare, roomy)
		}
	}
}

func TestOneSlowClockInABareQuorumDoesNotKeepARequestHeld(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Hour} {
		w := robbedWorld(limitTo(2e8, time.Second))
		followRunbook(w)
		answer(w, "honest", 1e8)
		listKeys(w, stolen, spare)
		if got := must(w.Lookup(requester, "loot")); !strings.Contains(got.Waiting, string(request.CodeVolumeLimit)) {
			t.Fatalf("it doesn't wait for volume: %+v", got)
		}
		for range 30 * perSecond {
			must(step(w, func(member int, p *treasury.Payload) bool {
				if member == 0 {
					p.Clock -= lag.Milliseconds()
				}
				return member < 5
			}))
		}
		if got := must(w.Lookup(requester, "loot")); got.Status == request.Received {
			t.Errorf("with one clock %v slow, after 30 windows: %s", lag, got.Waiting)
		}
	}
}

// The clock is slow all along, and so when the amount is dated too.
func TestASlowClockNeitherShutsNorOpensTheWindow(t *testing.T) {
	w := newWorld(limitTo(550_000, 2*time.Second))
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	run := func(epochs int, id string) (a request.Answer) {
		for range epochs {
			w.Withdraw(id, 500_000)
			a = must(step(w, func(member int, p *treasury.Payload) bool {
				if member > 0 {
					p.Clock += time.Hour.Milliseconds()
				}
				return member < 5
			})).Answers[0][0]
			restart(w)
		}
		return a
	}
	run(2*perSecond-10, "first")
	var told []request.Code
	for range 5 {
		told = append(told, code(run(1, "too soon")))
	}
	if !slices.Contains(told, request.CodeShortOfVolume) || slices.Contains(told, "") {
		t.Errorf("within the window: %q", told)
	}
	run(15, "first")
	if a := run(1, "second"); a.Status != request.Received {
		t.Errorf("after the window: %+v", a)
	}
}

// Two liars and two honest clocks leap a window ahead. The fifth has seen no time pass.
func TestFourClocksCannotOpenTheWindow(t *testing.T) {
	w := newWorld(limitTo(550_000, time.Minute))
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	for turn := range 200 {
		w.Withdraw(fmt.Sprint(turn), 500_000)
		must(step(w, func(member int, p *treasury.Payload) bool {
			if member > 0 {
				p.Clock += int64(1+turn/20+turn%2) * time.Hour.Milliseconds()
			}
			return member < 5
		}))
	}
	if paid := w.Summary().Totals.Paid; paid != 500_000 {
		t.Errorf("%d was paid", paid)
	}
}

func TestABacklogThatClaimsAllTheVolumeIsPaidAsQuickly(t *testing.T) {
	epochs := func(spare bitcoin.Amount) uint64 {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e10), limitTo(120*11_100+spare, time.Hour))
		w.SubmitAfter, w.ConfirmAfter = 4, 5
		for i := range 120 {
			w.Withdraw(fmt.Sprint(i), 10_000)
		}
		start := w.Epoch
		w.Step()
		wantAllPaid(t, w)
		if limit := w.Rules().Policy.VolumeLimit; outflow(w) > limit {
			t.Errorf("%d left, under a limit of %d", outflow(w), limit)
		}
		return w.Epoch - start
	}
	for spare := bitcoin.Amount(0); spare < 11_100; spare += 1000 {
		if trips := epochs(spare) / 5; trips > 15 {
			t.Errorf("with %d satoshis to spare, it takes %d trips to the ledger", spare, trips)
		}
	}
}

func TestLaterRequestsCannotStarveAHeldOneOfVolume(t *testing.T) {
	w := robbedWorld(limitTo(2e8, time.Second))
	followRunbook(w)
	w.Deposit(1e10)
	for i := range 3 * perSecond {
		if i == perSecond {
			listKeys(w, stolen, spare)
		}
		ask(w, fmt.Sprint(i), 500_000)
		restart(w)
	}
	if s := w.Summary(); s.HeldRequests > 0 {
		t.Errorf("two windows after its key was listed again: %s", must(w.Lookup(requester, "loot")).Waiting)
	}
}

// The smallest is released, and leaves too little for the largest. The third lacks only volume.
func TestAHeldRequestThatLacksFundsTakesNoOthersClaim(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e7))
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Requesters = 100, time.Second, keysOf(stolen, spare)
	})
	for id, amount := range []bitcoin.Amount{950_000, 600_000, 100_000} {
		answer(w, fmt.Sprint("held", id), amount)
	}
	followRunbook(w)
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	answer(w, "drain", 8_500_000)
	setPolicy(w, func(p *charter.Policy) { p.VolumeLimit, p.VolumeWindow = 1e6, time.Second })
	answer(w, "fill", 490_000)
	listKeys(w, stolen, spare)
	if s := w.Summary(); s.HeldRequests != 2 || s.Admissible != 0 {
		t.Errorf("a dry run would pass, with %+v", s)
	}
	if a := answer(w, "later", 10_000); code(a) != request.CodeShortOfVolume {
		t.Errorf("a later request: %+v", a)
	}
	for range perSecond + 20 {
		w.Step()
	}
	wantStatus(t, w, "held1", request.Confirmed)
}

// The backlog waits for the only coin, and its fan-out could cost more than the held request leaves.
func TestABacklogOnFewCoinsTakesNoHeldRequestsClaim(t *testing.T) {
	const held = 8_400_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e7))
	w.SubmitAfter, w.ConfirmAfter = 30, 40
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Requesters = 100, time.Second, keysOf(stolen, spare)
	})
	answer(w, "held", held)
	followRunbook(w)
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow = 0, 0, 9e6, time.Second
	})
	answer(w, "first", 1e6)
	for i := range 100 {
		w.Withdraw(fmt.Sprint(i), 5000)
	}
	w.Step()
	listKeys(w, stolen, spare)
	if s := w.Summary(); s.HeldRequests != 1 || s.Spendable >= held+30_000 {
		t.Fatalf("the held request leaves too much: %+v", s)
	}
	if a := answer(w, "later", 500_000); code(a) != request.CodeShortOfVolume {
		t.Errorf("a later request: %+v", a)
	}
	for range 5 * perSecond {
		w.Step()
	}
	wantStatus(t, w, "held", request.Confirmed)
}

func TestABacklogOverALoweredLimitIsPaidAsQuickly(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e10))
	w.SubmitAfter, w.ConfirmAfter = 4, 5
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 500, time.Second })
	for i := range 150 {
		w.Withdraw(fmt.Sprint(i), 10_000)
	}
	w.Step()
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow = 0, 0, 1_350_000, time.Hour
	})
	start := w.Epoch
	if wantAllPaid(t, w); (w.Epoch-start)/5 > 15 {
		t.Errorf("it takes %d trips to the ledger", (w.Epoch-start)/5)
	}
}

// tripsToPay returns how many trips to the ledger it takes to plan the last of some payments, which need so many coins each.
func tripsToPay(coins ...int) uint64 {
	const coin = 10_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(coins[0]+max(2000, 2*slices.Max(append([]int{0}, coins[1:]...))), coin))
	w.SubmitAfter, w.ConfirmAfter = 30, 40
	start := w.Epoch
	for i, n := range coins {
		ask(w, fmt.Sprint(i), bitcoin.Amount(n*(coin-400)))
	}
	for must(w.Request(uint64(len(coins)))).Status == request.Received {
		w.Step()
	}
	return (w.Epoch - start) / w.SubmitAfter
}

func TestAPaymentOfManyCoinsTakesFewTripsToTheLedger(t *testing.T) {
	if trips := tripsToPay(40_000); trips > 15 {
		t.Errorf("it takes %d", trips)
	}
}

func TestAPaymentOfVeryManyCoinsHoldsUpNoOther(t *testing.T) {
	if trips := tripsToPay(200_000, 200); trips > 15 {
		t.Errorf("the later payment waits for %d trips to the ledger", trips)
	}
}

// The later ones ask for more coins than are merged meanwhile, and never stop.
func TestLaterPaymentsOfManyCoinsCannotStarveTheFirst(t *testing.T) {
	const coin, coins = 10_000, 20_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10*coins, coin))
	w.SubmitAfter, w.ConfirmAfter = 30, 40
	ask(w, "first", coins*(coin-400))
	for must(w.Request(1)).Waiting != "" {
		if paid := w.Summary().Totals.Paid; paid > coins*coin/4 {
			t.Fatalf("%d is paid, and the first has no template yet", paid)
		}
		ask(w, fmt.Sprint(w.Epoch), 200*(coin-400))
		if w.Epoch%10 == 0 {
			restart(w)
		}
	}
}

func TestAPaymentOfVeryManyCoinsHoldsUpNoLargeOther(t *testing.T) {
	knownbug.Expect(t, "the later payment waits")
	if alone, behind := tripsToPay(30_000), tripsToPay(200_000, 30_000); behind > 2*alone {
		t.Errorf("the later payment waits for %d trips to the ledger, and takes %d alone", behind, alone)
	}
}
