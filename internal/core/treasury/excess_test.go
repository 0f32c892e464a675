package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// gatherUntilTheFloorIs admits requests that wait to share a transaction, raises the floor, and lets the wait end.
func gatherUntilTheFloorIs(t *testing.T, w *treasurytest.World, floor bitcoin.Amount, amounts []bitcoin.Amount) {
	for i, amount := range amounts {
		require.Empty(t, code(answer(w, fmt.Sprint(i), amount)))
	}
	require.Zero(t, w.Summary().Totals.Templates)
	w.FeeRate = quote(floor, floor)
	watchFloor(t, w)
	for range 2 * time.Second / (treasurytest.EpochMillis * time.Millisecond) {
		w.Step()
	}
}

// gatheringUnder founds a group whose requests wait a second to share a transaction, at a rate of 1.
func gatheringUnder(plan int, funds bitcoin.Amount, edits ...func(*charter.Charter)) *treasurytest.World {
	edits = append(edits, sharing(100, time.Second), func(c *charter.Charter) { c.PlanVersion = plan })
	w := treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(1, funds), edits...)
	w.FeeRate, w.ConfirmAfter = 1, 10
	w.Step()
	return w
}

func TestSharersPoolTheirBoundsAgainstTheFloor(t *testing.T) {
	for plan, paid := range map[int]uint64{7: 0, 8: 30} {
		w := gatheringUnder(plan, 2e6)
		gatherUntilTheFloorIs(t, w, 5, alike(30, 10_000))
		require.Equal(t, paid, confirmed(w), "under plan %d: %s", plan, w.First().BelowFloor())
		require.LessOrEqual(t, w.Summary().Totals.Fees, bitcoin.Amount(10_000), "they share one transaction")
	}
}

// heldSharers has thirty requests that miss the floor even together.
func heldSharers(t *testing.T) *treasurytest.World {
	w := gatheringUnder(8, 2e6)
	gatherUntilTheFloorIs(t, w, 35, alike(30, 10_000))
	w.Deposit(5000) // which has them reviewed
	runFor(w, 20)
	require.EqualValues(t, 30, w.Summary().HeldRequests)
	require.False(t, w.Busy())
	return w
}

func TestSharersThatTheFloorHeldAreReleasedTogether(t *testing.T) {
	w := heldSharers(t)
	w.FeeRate = quote(1, 1)
	wantAllPaid(t, w)
	require.LessOrEqual(t, w.Summary().Totals.Fees, bitcoin.Amount(2000), "they share one transaction")
}

func TestSharersThatTheFloorHeldCanBeCancelledInAPause(t *testing.T) {
	w := heldSharers(t)
	decide(w, charter.Pause)
	runFor(w, 20)
	require.EqualValues(t, 30, w.Summary().HeldRequests)
	enact(w, charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{}})
	decide(w, charter.Resume)
	w.FeeRate = quote(1, 1)
	w.Settle(10_000)
	require.EqualValues(t, 30, w.Summary().Totals.Cancelled)
	require.Zero(t, w.Summary().Totals.Paid)
}

func TestAHigherBoundInAPauseMustStateTheSharersThatItReleases(t *testing.T) {
	w := heldSharers(t)
	decide(w, charter.Pause)
	runFor(w, 20)
	policy := *w.Rules().Policy
	policy.MaxFee = charter.MaxFeeCeiling
	change := charter.Change{Action: charter.SetPolicy, Version: w.Rules().Version, Policy: &policy}
	require.EqualValues(t, 30, must(w.Preview(change)).Requests)
}

func TestSwitchingSharingOnReleasesNoHeldRequest(t *testing.T) {
	w := heldSharers(t)
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 0, 0 })
	w.FeeRate = quote(5, 5)
	runFor(w, 20)
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo = 100 })
	w.Settle(10_000)
	require.Equal(t, 100, w.Rules().Policy.ShareUpTo)
	require.EqualValues(t, 30, w.Summary().HeldRequests)
}

func TestOneRequestTooManyForTheFloorHoldsUpNoOther(t *testing.T) {
	for plan, paid := range map[int]uint64{7: 0, 8: 19} {
		w := gatheringUnder(plan, 20_020_000)
		gatherUntilTheFloorIs(t, w, 20, alike(20, 1_000_000))
		require.Equal(t, paid, confirmed(w), "under plan %d: %s", plan, w.First().BelowFloor())
		require.Contains(t, w.First().BelowFloor(), "the funds")
		require.NotEmpty(t, code(answer(w, "later", 10_000)), "the last one keeps its claim")
		restart(w)
		w.Deposit(200_000)
		w.Settle(10_000)
		wantStatus(t, w, "19", request.Confirmed)
	}
}

func TestOneRequestTooManyForTheVolumeLimitHoldsUpNoOther(t *testing.T) {
	const limit = 20_050_000
	w := gatheringUnder(8, 1e8, limitTo(limit, 5*time.Second))
	gatherUntilTheFloorIs(t, w, 20, alike(20, 1_000_000))
	require.GreaterOrEqual(t, confirmed(w), uint64(19))
	require.LessOrEqual(t, outflow(w), bitcoin.Amount(limit))
	runFor(w, 6*windowEpochs)
	require.EqualValues(t, 20, confirmed(w))
}

func TestARequestFromBeforeTheLimitWasLoweredIsPaidOnceTheFloorHasFallen(t *testing.T) {
	for _, plan := range []int{7, 8} {
		w := gatheringUnder(plan, 1e8, limitTo(50e6, time.Second))
		require.Empty(t, code(answer(w, "large", 5e6)))
		require.Empty(t, code(answer(w, "small", 100_000)))
		setPolicy(w, func(p *charter.Policy) { p.VolumeLimit = 1e6 })
		gatherUntilTheFloorIs(t, w, 2, nil)
		require.Contains(t, w.First().BelowFloor(), "volume limit")
		w.FeeRate = 1
		runFor(w, 4*windowEpochs)
		require.EqualValues(t, 2, confirmed(w), "under plan %d", plan)
	}
}

// watchDust is [watchFloor] for the dust limit that all members quote.
func watchDust(t *testing.T, w *treasurytest.World, scale *bitcoin.Amount) {
	earlier := w.Planned
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		if earlier != nil {
			earlier(n, tx)
		}
		for _, o := range tx.Outputs {
			require.GreaterOrEqual(t, o.Amount, *scale*bitcoin.Dust(o.Script), "template %d has dust", n)
		}
	}
}

func TestARequestThatTheNodesCallDustHoldsUpNoOther(t *testing.T) {
	w, scale := onBitcoinUnder(8, func(*charter.Policy) {}), bitcoin.Amount(5)
	w.FeeRate, w.ConfirmAfter = treasury.QuoteDust(8, quote(5, 5)), 10
	watchDust(t, w, &scale)
	w.Deposit(1e6)
	runFor(w, 10)
	answer(w, "dust", 1000)
	answer(w, "least", scale*bitcoin.Dust(treasurytest.Payee))
	runFor(w, 40)
	answer(w, "rest", w.Summary().Spendable) // which leaves the least change
	wantHeld(t, w, "dust", "dust")
	require.EqualValues(t, 2, confirmed(w))
	require.Contains(t, w.First().BelowFloor(), "dust")

	w.FeeRate, scale = quote(5, 5), 1 // as on Core
	wantAllPaid(t, w)
}

func TestPlan7KnowsNoOtherDustLimit(t *testing.T) {
	w := onBitcoinUnder(7, func(*charter.Policy) {})
	w.FeeRate, w.ConfirmAfter = treasury.QuoteDust(7, quote(5, 5)), 10
	require.Equal(t, quote(5, 5), w.FeeRate)
	w.Deposit(1e6)
	runFor(w, 10)
	answer(w, "dust", 1000)
	wantAllPaid(t, w)
}

func TestTwoMembersRaiseNoDustLimit(t *testing.T) {
	w, high := onBitcoinUnder(8, func(*charter.Policy) {}), treasury.QuoteDust(8, quote(400, 400))
	w.Deposit(1e6)
	runFor(w, 10)
	w.Withdraw("small", 1000)
	quotes{high, high, 2, 2, 2}.run(w)
	require.EqualValues(t, 1, w.Summary().Totals.Templates)
}
