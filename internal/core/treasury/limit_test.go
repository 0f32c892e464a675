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

func limitTo(limit bitcoin.Amount, window time.Duration) func(*charter.Charter) {
	return func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.VolumeWindow = limit, window }
}

func outflow(w *treasurytest.World) bitcoin.Amount {
	totals := w.Summary().Totals
	return totals.Paid + totals.Fees
}

func wantAllPaid(t *testing.T, w *treasurytest.World) {
	t.Helper()
	w.Settle(10_000)
	if s := w.Summary().Totals; s.Confirmed == 0 || s.Confirmed+s.Refused != w.Requests() {
		t.Fatalf("%+v", s)
	}
}

func TestVolumeLimitRolls(t *testing.T) {
	const limit, window, windows = 500_000, 2 * perSecond, 5
	w := newWorld(limitTo(limit, 2*time.Second))
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	out := make([]bitcoin.Amount, w.Epoch+1) // by epoch: all so far
	for i := 0; w.Epoch < (windows-1)*window+100; i++ {
		a := answer(w, fmt.Sprint(i), 10_000)
		if code(a) != "" && code(a) != request.CodeShortOfVolume && !undecided(a) {
			t.Fatalf("%+v", a)
		}
		for uint64(len(out)) <= w.Epoch {
			out = append(out, outflow(w))
		}
		if i%100 == 30 {
			restart(w)
		}
	}
	for i := range out[window:] {
		if out[i+window]-out[i] > limit {
			t.Fatalf("epochs %d to %d took %d", i, i+window, out[i+window]-out[i])
		}
	}
	if outflow(w) < windows*(limit-12_000) {
		t.Errorf("only %d left in %d windows", outflow(w), windows)
	}
}

func TestFeesCountTowardsTheVolumeLimit(t *testing.T) {
	const limit = 1_000_000
	for _, rate := range []bitcoin.Amount{2, 50} {
		w := newWorld(limitTo(limit, 24*time.Hour))
		w.FeeRate = rate
		for i := range 4000 {
			if w.Withdraw(fmt.Sprint(i), 294); i%100 == 99 {
				w.Step()
			}
		}
		wantAllPaid(t, w)
		if s := w.Summary(); outflow(w) > limit || outflow(w) < limit/3 || s.Volume != outflow(w) {
			t.Errorf("at %d satoshis a vbyte, %d left: %+v", rate, outflow(w), s)
		}
	}
}

// askForTheMost lowers an amount from the volume limit until it is admitted.
func askForTheMost(w *treasurytest.World, by bitcoin.Amount) {
	for amount := w.Rules().Policy.VolumeLimit; code(answer(w, fmt.Sprint(amount), amount)) != ""; {
		amount -= by
	}
}

// The payment needs a few of the small coins, and its consolidation takes 64.
func TestAConsolidationThatTakesTooManyStaysWithinTheLimit(t *testing.T) {
	const limit = 12_900_000
	coins := slices.Concat(slices.Repeat([]bitcoin.Amount{100_000}, 128), slices.Repeat([]bitcoin.Amount{20_000}, 1000))
	w := treasurytest.New(memstore.New().State, slices.Values(coins), limitTo(limit, time.Hour))
	askForTheMost(w, 500)
	if wantAllPaid(t, w); outflow(w) > limit || w.Summary().Totals.Templates != 2 {
		t.Errorf("%d left: %+v", outflow(w), w.Summary())
	}
}

// The largest request that is admitted needs consolidations, and the fee rate leaps while it waits.
func TestConsolidationsAndARisingRateStayWithinTheLimit(t *testing.T) {
	const limit = 30_000_000
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(5000, 20_000), limitTo(limit, time.Hour))
	askForTheMost(w, limit/1000)
	w.FeeRate = 40
	if a := answer(w, "late", 1000); code(a) != request.CodeShortOfVolume || w.Summary().FeeRate != 2 {
		t.Errorf("at a rate of %d: %+v", w.Summary().FeeRate, a)
	}
	wantAllPaid(t, w)
	if s := w.Summary(); outflow(w) > limit || outflow(w) < limit*98/100 || s.Totals.Templates < 20 || s.FeeRate != 40 {
		t.Errorf("%d left: %+v", outflow(w), s)
	}
}

// afterIdling runs an epoch an hour on. Two liars' clocks stand still, and two honest signers are late.
func afterIdling(w *treasurytest.World) treasury.Outcome {
	return must(step(w, func(member int, p *treasury.Payload) bool {
		if member >= 2 {
			p.Clock += time.Hour.Milliseconds()
		}
		return member < 5
	}))
}

func anHourOn(_ int, p *treasury.Payload) bool {
	p.Clock += time.Hour.Milliseconds()
	return true
}

func TestLiarsCannotBackdateAnAmount(t *testing.T) {
	w := newWorld(limitTo(550_000, time.Minute))
	w.Withdraw("first", 500_000)
	for range 5 {
		afterIdling(w)
	}
	wantStatus(t, w, "first", request.Committed)
	var a request.Answer
	for range 2 {
		w.Withdraw("second", 500_000)
		a = must(step(w, anHourOn)).Answers[0][0]
	}
	if code(a) != request.CodeShortOfVolume {
		t.Errorf("%+v", a)
	}
}

func TestLiarsCannotHaveARequestJudgedInThePast(t *testing.T) {
	w := newWorld(limitTo(550_000, time.Minute))
	answer(w, "first", 500_000)
	w.Settle(1000)
	for range 5 {
		w.Withdraw("second", 500_000)
		if a := afterIdling(w).Answers[0][0]; !undecided(a) && code(a) != request.CodeShortOfVolume {
			t.Fatalf("%+v", a)
		}
	}
	w.Withdraw("second", 500_000)
	if a := must(step(w, anHourOn)).Answers[0][0]; a.Status != request.Received {
		t.Errorf("%+v", a)
	}
}

// Odd pools, and bursts that ask for all that the limit leaves, while the rate leaps about.
func TestNothingGetsPastTheVolumeLimit(t *testing.T) {
	for seed := range uint64(4 * *seeds) {
		rng := rand.New(rand.NewPCG(seed, 3))
		var coins []bitcoin.Amount
		var funds bitcoin.Amount
		for range 1 + rng.IntN(4) {
			count, size := 1+rng.IntN(1<<rng.IntN(12)), 400+rng.Int64N(1<<(6+rng.IntN(18)))
			spread := 1 + size>>rng.IntN(8)
			for range count {
				coins = append(coins, bitcoin.Amount(size+rng.Int64N(spread)))
				funds += coins[len(coins)-1]
			}
		}
		limit := 1 + funds>>rng.IntN(4)*bitcoin.Amount(50+rng.IntN(50))/100
		w := treasurytest.New(memstore.New().State, slices.Values(coins), limitTo(limit, time.Hour), sharingIf(seed >= uint64(2**seeds), rng))
		w.ConfirmAfter = 5 + rng.Uint64N(60)
		for turn := range 40 {
			if rng.IntN(4) == 0 {
				w.FeeRate = 1 + bitcoin.Amount(rng.IntN(1<<rng.IntN(7)))
			}
			left, shift := limit-w.Summary().Volume, rng.IntN(8)
			for i := range 100 {
				w.Withdraw(fmt.Sprint(turn, " ", i), max(left>>shift*bitcoin.Amount(100-i)/100, 294))
			}
			w.Step()
		}
		if !w.Settle(50_000) || outflow(w) > limit {
			t.Fatalf("seed %d: %d left, against a limit of %d: %+v", seed, outflow(w), limit, w.Summary())
		}
	}
}

// The first payment is committed, and reaches the ledger only after an outage of two windows.
func TestWhatAnOutageHeldBackCountsFromWhenItLeaves(t *testing.T) {
	for _, submitAfter := range []uint64{2*perSecond - 1, 4} { // the second was in a mempool that was lost
		w := newWorld(limitTo(550_000, time.Second))
		w.SubmitAfter, w.ConfirmAfter = submitAfter, 2*perSecond
		answer(w, "first", 500_000)
		for i := 0; i < 3*perSecond/10-1; i++ {
			for end := w.Epoch + 10; w.Epoch < end; restart(w) {
				if a := ask(w, fmt.Sprint(i), 500_000); a.Status == request.Received {
					t.Fatalf("a second payment is admitted %d epochs on", 10*i)
				}
			}
		}
		for range 30 {
			w.Step()
		}
		if a := answer(w, "second", 500_000); a.Status != request.Received {
			t.Errorf("a window after the first has left: %+v", a)
		}
	}
}

func TestATemplateThatNeverConfirmsKeepsOnlyItsOwnVolume(t *testing.T) {
	w := newWorld(limitTo(550_000, time.Second))
	w.SubmitAfter, w.ConfirmAfter = 3, 1e6
	answer(w, "stuck", 10_000)
	answer(w, "first", 500_000)
	w.Step()
	entry := []treasury.Report{{Position: 2, Confirmed: []treasury.Span{{From: 1, To: 2}}}}
	for range perSecond + 5 {
		must(step(w, func(_ int, p *treasury.Payload) bool { p.Reports = entry; return true }))
		restart(w)
	}
	if a := answer(w, "second", 500_000); a.Status != request.Received {
		t.Errorf("a window after the first has left: %+v", a)
	}
	if a := answer(w, "third", 45_000); a.Status == request.Received {
		t.Errorf("the stuck one no longer counts: %+v", w.Summary())
	}
}

// Far more epochs await the ledger than have a place of their own.
func TestAnAmountDoesNotWaitForMuchLaterOnesToConfirm(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(2000, 1e6), limitTo(1e8, time.Second))
	w.ConfirmAfter = 4 * perSecond
	const window, each = perSecond, 10_600 // with its fee
	for i := range w.ConfirmAfter + window + 300 {
		if ask(w, fmt.Sprint(i), 10_000); i%100 == 0 {
			restart(w)
		}
	}
	if counted, due := w.Summary().Volume/each, bitcoin.Amount(w.ConfirmAfter+window); counted > due+due/20 || counted < due-due/20 {
		t.Errorf("%d payments count, and %d should", counted, due)
	}
}
