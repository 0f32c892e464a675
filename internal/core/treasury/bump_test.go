package treasury_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// bumping is a treasury on Bitcoin with one coin, at 10 satoshis a vbyte, where nothing confirms.
type bumping struct {
	*treasurytest.World
	templates []bitcoin.Template
}

func newBumping(edit func(*charter.Policy)) *bumping {
	b := &bumping{World: onBitcoin(charter.DefaultClusterCount, edit)}
	b.Planned = func(_ uint64, tx *bitcoin.Template) { b.templates = append(b.templates, *tx) }
	b.FeeRate, b.ConfirmAfter = 10, 1e6
	b.Deposit(5e6)
	b.steps()
	return b
}

func (b *bumping) steps() {
	for range 10 {
		b.Step()
	}
}

func (b *bumping) pay(id string, amount bitcoin.Amount) {
	answer(b.World, id, amount)
	b.steps()
}

func (b *bumping) bump(id string, rate int32) request.Answer {
	return sendAs(b.World, requester, request.Withdrawal{ID: id, Bump: rate})
}

// rate returns what all templates pay together.
func (b *bumping) rate() float64 {
	var size int
	for _, tx := range b.templates {
		size += b.Group.Charter.Wallet().VSize(len(tx.Inputs), tx.Outputs)
	}
	return float64(b.Summary().Totals.Fees) / float64(size)
}

func (b *bumping) wantNoChild(t *testing.T, words string, id string, rate int32) {
	t.Helper()
	before := len(b.templates)
	why := b.bump(id, rate).Err
	require.NotNil(t, why)
	require.Contains(t, why.Error(), words)
	require.Len(t, b.templates, before)
}

func TestABumpMakesOneChildHoweverOftenItIsOrdered(t *testing.T) {
	b := newBumping(func(*charter.Policy) {})
	b.ConfirmAfter = 100
	b.pay("a", 3e6)
	require.Nil(t, b.bump("a", 10).Err)
	require.Len(t, b.templates, 1, "it pays that already")

	for range 3 {
		b.Send(request.Withdrawal{ID: "a", Bump: 50})
	}
	b.steps()
	restart(b.World)
	require.Nil(t, b.bump("a", 50).Err)
	require.Len(t, b.templates, 2)
	require.InDelta(t, 50.25, b.rate(), 0.25)

	require.Nil(t, b.bump("a", 80).Err)
	require.InDelta(t, 80, b.rate(), 0.5)
	paid := must(b.Lookup(requester, "a"))
	wantAllPaid(t, b.World)
	b.wantNoChild(t, "too_late", "a", 90)

	restart(b.World)
	s := must(must(b.Account(0)).Statement(treasury.Period{Until: math.MaxInt64}, 100))
	require.Len(t, s.Rows, 4)
	for _, row := range s.Rows {
		require.Equal(t, row.Kind == "child", row.SpeedsUp == paid.TxID, "%+v", row)
	}
}

func TestABumpLiftsTheUnminedParentsToo(t *testing.T) {
	b := newBumping(func(*charter.Policy) {})
	b.pay("parent", 1e6)
	b.pay("a", 2e6)
	require.Equal(t, b.templates[0].ID(), b.templates[1].Inputs[0].TxID)
	require.Nil(t, b.bump("a", 50).Err)
	require.InDelta(t, 50.25, b.rate(), 0.25)
}

func TestABumpKeepsToThePolicy(t *testing.T) {
	b := newBumping(func(p *charter.Policy) { p.MaxFeeRate = 300; p.SetChildBudget(100_000) })
	b.wantNoChild(t, "no request", "a", 50)
	b.pay("a", 3e6)
	b.pay("small", 10_000)
	b.wantNoChild(t, "max_fee_rate is 300", "a", 301)
	b.wantNoChild(t, "child_fee_budget", "a", 300)
	b.wantNoChild(t, "bound on fees", "small", 50)
	require.Equal(t, request.CodeKeyNotListed, code(sendAs(b.World, "stranger", request.Withdrawal{ID: "a", Bump: 50})))

	b.FeeRate = 30
	b.steps()
	b.wantNoChild(t, "own fee rate is 30", "a", 29)
	carryOut(b.World, charter.Change{Action: charter.Pause})
	b.wantNoChild(t, "paused", "a", 50)
	carryOut(b.World, charter.Change{Action: charter.Resume})

	in := b.Next()
	tellBlocks(in, 100, 1, rand.New(rand.NewPCG(0, 0)))
	b.Run(in)
	b.wantNoChild(t, "too_late", "a", 50)
	require.EqualValues(t, 2, b.Requests())
}

func TestBumpsLeaveRoomForTheGroupsOwnChild(t *testing.T) {
	b := newBumping(func(*charter.Policy) {})
	b.pay("a", 3e6)
	for rate := int32(11); b.bump("a", rate).Err == nil; rate++ {
	}
	require.Len(t, b.templates, charter.DefaultClusterCount-3)
}

func TestPlan6AndTheSimulatedLedgerPassOverABump(t *testing.T) {
	for plan, words := range map[int]string{6: "plan 7", 7: "simulated ledger"} {
		w := groupUnder(plan, 1, func(*charter.Charter) {})
		answer(w, "a", 20_000)
		require.ErrorContains(t, sendAs(w, requester, request.Withdrawal{ID: "a", Bump: 50}).Err, words)
		require.NotNil(t, sendAs(w, requester, request.Withdrawal{ID: "b", Bump: 50}).Err)
		require.EqualValues(t, 1, w.Requests())
	}
}

func TestRandomHistoriesWithBumps(t *testing.T) {
	for seed := range uint64(*seeds / 8) {
		playOnBitcoin(t, seed, func(w *treasurytest.World, rng *rand.Rand) {
			stirOnBitcoin(w, rng)
			for i := 0; i < 3 && w.Requests() > 0 && rng.IntN(3) == 0; i++ {
				r := must(w.Request(w.Requests() - rng.Uint64N(min(w.Requests(), 20))))
				w.Send(request.Withdrawal{ID: r.ID, Bump: 1 + rng.Int32N(2<<rng.IntN(9))})
			}
		})
	}
}

func TestNoCopyOfABumpThatMadeAChildIsToldThatItMadeNone(t *testing.T) {
	const payments, copies = 80, 3
	b := newBumping(func(p *charter.Policy) { p.SetChildBudget(1e9) })
	for range 2 * payments {
		b.Deposit(5e6)
	}
	b.steps()
	for i := range payments {
		b.Withdraw(strconv.Itoa(i), 3e6)
	}
	b.steps()
	before := len(b.templates)
	for range copies {
		for i := range payments {
			b.Send(request.Withdrawal{ID: strconv.Itoa(i), Bump: 50})
		}
	}
	answers := b.Step().Answers[0]
	require.Len(t, b.templates, before+64, "copies count once")
	for i, a := range answers {
		require.Equal(t, map[bool]request.Code{false: request.CodeUndecided}[i%payments < 64], code(a), "item %d", i)
	}

	setPolicy(b.World, func(p *charter.Policy) { p.MaxFeeRate = 40 })
	require.Nil(t, b.bump("0", 50).Err, "a later copy, under a stricter policy")
	carryOut(b.World, charter.Change{Action: charter.Pause})
	require.Nil(t, b.bump("0", 50).Err, "a later copy, in a pause")
	b.wantNoChild(t, "paused", "70", 40)
}

func TestSmallBumpsDoNotMakeTheGroupsOwnChildrenDear(t *testing.T) {
	b := newBumping(func(p *charter.Policy) { p.SetChildBudget(1e9) })
	b.pay("a", 3e6)
	for rate := int32(11); b.bump("a", rate).Err == nil; rate++ {
	}
	b.Deposit(1e8) // so that no bid fails for lack of coins
	tip := uint64(100)
	for b.FeeRate = 60; len(b.templates) < charter.DefaultClusterCount; b.FeeRate *= 2 {
		require.Less(t, b.FeeRate, bitcoin.Amount(300), "each rise gets a child")
		for range 5 {
			b.steps() // the nodes take every child
			tip++
			in := b.Next()
			tellBlocks(in, tip, 0, rand.New(rand.NewPCG(0, 0)))
			b.Run(in)
		}
		require.InDelta(t, 1.5, b.rate()/float64(b.FeeRate), 0.1)
	}
}
