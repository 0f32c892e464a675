package treasury_test

import (
	"fmt"
	"math/rand/v2"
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

const windowEpochs = 1000 / treasurytest.EpochMillis

func limitToAMillion(p *charter.Policy) {
	p.VolumeLimit, p.VolumeWindow = 1_000_000, time.Second
}

// confirmOnly has the ledger confirm one request's payment. The world must confirm nothing by itself.
func confirmOnly(t *testing.T, w *treasurytest.World, id string) {
	var confirmed []treasury.Span
	for n := range w.InFlight() {
		if tx, _ := w.Template(n); tx.ID() == must(w.Lookup(requester, id)).TxID {
			confirmed = []treasury.Span{{From: n, To: n + 1}}
		}
	}
	w.Deposit(10_000) // whose entry carries the confirmation
	must(step(w, func(_ int, p *treasury.Payload) bool {
		p.Reports[0].Confirmed = confirmed
		return true
	}))
	wantStatus(t, w, id, request.Confirmed)
}

// onBitcoinUnder is [onBitcoin] for a group that keeps to a plan, and whose ledger confirms nothing by itself.
func onBitcoinUnder(plan int, edit func(*charter.Policy)) *treasurytest.World {
	w := treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(0, 0), func(c *charter.Charter) {
		c.PlanVersion = plan
		c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: charter.DefaultClusterCount, ClusterVSize: testClusterVSize}
		c.Policy.SetChildBudget(testChildBudget)
		edit(&c.Policy)
	})
	w.ConfirmAfter = 1e6
	return w
}

func TestAStuckTransactionKeepsNoConfirmedPaymentInTheVolumeLimit(t *testing.T) {
	for name, stick := range map[string]func(*treasurytest.World){
		"a return":    func(w *treasurytest.World) { carryOut(w, sendingBack(freeze(t, w, 5000), coldScript)) },
		"a neighbour": func(w *treasurytest.World) { w.Withdraw("small", 10_000) },
	} {
		for plan, want := range map[int]request.Code{7: request.CodeShortOfVolume, 8: ""} {
			w := onBitcoinUnder(plan, func(p *charter.Policy) { limitToAMillion(p); screenIn(p) })
			for range 2 {
				releaseAs(w, "ann", freeze(t, w, 5e6))
			}
			stick(w)
			w.Withdraw("large", 900_000)
			runFor(w, 2*windowEpochs)
			confirmOnly(t, w, "large")
			runFor(w, windowEpochs*9/10)
			require.Greater(t, w.Summary().Volume, bitcoin.Amount(900_000), "it counts for a window after its confirmation")
			runFor(w, 2*windowEpochs)
			require.EqualValues(t, 1, w.Overview().InFlight)
			require.Equal(t, want, code(answer(w, "next", 900_000)), "under plan %d, beside %s", plan, name)
		}
	}
}

// Plan 7 leaves its list of amounts full, and each of those awaits the ledger.
func TestVolumeInFlightCountsAcrossAnUpgrade(t *testing.T) {
	const old = 70
	w := onBitcoinUnder(7, limitToAMillion)
	for range old + 1 {
		w.Deposit(20_000)
	}
	runFor(w, 10)
	for i := range old {
		require.Empty(t, code(answer(w, fmt.Sprint(i), 10_000)))
	}
	before := w.Summary().Volume
	w.Speaks = 8
	runFor(w, 10)
	require.Equal(t, 8, w.Version())
	answer(w, "new", 10_000)
	runFor(w, 2*windowEpochs)
	require.Greater(t, w.Summary().Volume, before+10_000)
	confirmOnly(t, w, "new")
	runFor(w, 2*windowEpochs)
	require.Equal(t, before, w.Summary().Volume)
	for i := range old {
		confirmOnly(t, w, fmt.Sprint(i))
	}
	runFor(w, 2*windowEpochs)
	require.Zero(t, w.Summary().Volume)
}

// Its volume counts until it is confirmed, so no window ever makes room for the child's fee.
func TestAStuckPaymentThatFillsTheVolumeLimitGetsAChild(t *testing.T) {
	for plan, children := range map[int]int{7: 0, 8: 1} {
		b, rng := &bumping{World: onBitcoinUnder(plan, limitToAMillion)}, rand.New(rand.NewPCG(1, 1))
		b.Deposit(5e6)
		b.steps()
		b.pay("stuck", 990_000)
		b.FeeRate = 60
		b.steps()
		require.Equal(t, request.CodeNotBumped, code(b.bump("stuck", 60)), "a requester can't pass the limit")
		for epoch := range uint64(10 * windowEpochs) {
			in := b.Next()
			tellBlocks(in, 1+epoch/windowEpochs, 0, rng)
			b.Run(in)
		}
		s := b.Summary()
		require.EqualValues(t, 1+children, s.Totals.Templates, "under plan %d", plan)
		require.Equal(t, outflow(b.World), s.Volume, "the child's fee counts")
		require.Equal(t, request.CodeShortOfVolume, code(answer(b.World, "next", 10_000)))
	}
}

// outbidForDays raises the market each time that the children's budget renews, and tries a bump of "stuck".
func outbidForDays(t *testing.T, b *bumping) {
	rng, tip := rand.New(rand.NewPCG(1, 1)), uint64(0)
	for b.FeeRate = 50; b.FeeRate < 400; b.FeeRate += 30 {
		tip += charter.ChildWindow
		for range 10 {
			in := b.Next()
			tip++
			tellBlocks(in, tip, 0, rng)
			b.Run(in)
		}
		before := outflow(b.World)
		b.bump("stuck", int32(b.FeeRate)+10)
		require.Equal(t, before, outflow(b.World), "a bump adds nothing past the limit")
	}
}

// The budget renews with the blocks, and the window is longer than that.
func TestChildrenPassTheVolumeLimitByOneBudgetAtMost(t *testing.T) {
	const limit, budget = 1_000_000, 100_000
	b := &bumping{World: onBitcoinUnder(8, func(p *charter.Policy) {
		p.VolumeLimit, p.VolumeWindow = limit, time.Hour
		p.SetChildBudget(budget)
	})}
	b.Deposit(5e6)
	b.steps()
	b.pay("stuck", 990_000)
	outbidForDays(t, b)
	require.Greater(t, outflow(b.World), bitcoin.Amount(limit+budget/2))
	require.LessOrEqual(t, outflow(b.World), bitcoin.Amount(limit+budget))
}

// What the payment is beyond the lowered limit doesn't use up the children's budget. The budget still bounds them, though it renews.
func TestAStuckPaymentGetsItsChildAfterTheLimitIsLowered(t *testing.T) {
	const budget = 100_000
	b := &bumping{World: onBitcoinUnder(8, func(p *charter.Policy) {
		p.VolumeLimit, p.VolumeWindow = 1_000_000, time.Hour
		p.SetChildBudget(budget)
	})}
	b.Deposit(5e6)
	b.steps()
	b.pay("stuck", 900_000)
	setPolicy(b.World, func(p *charter.Policy) { p.VolumeLimit = 200_000 })
	before := outflow(b.World)
	outbidForDays(t, b)
	require.Greater(t, outflow(b.World), before+budget/2)
	require.LessOrEqual(t, outflow(b.World), before+budget)
}
