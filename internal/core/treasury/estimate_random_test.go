package treasury_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// atTheEdge returns a group whose last treasury has a few kinds of coin, and a list that asks for more than its funds,
// its bound on fees or its limits allow.
func atTheEdge(rng *rand.Rand) (*treasurytest.World, []request.Withdrawal) {
	rate := spread(rng, 1, 100)
	var coins []bitcoin.Amount
	var sum bitcoin.Amount
	for range 1 + rng.IntN(3) {
		value, scatter := rate*spread(rng, 400, []bitcoin.Amount{4000, 1e7}[rng.IntN(2)]), bitcoin.Amount(rng.IntN(2))
		for range spread(rng, 1, 1000) {
			coins = append(coins, spread(rng, value, value+scatter*value))
			sum += coins[len(coins)-1]
		}
	}
	w := groupUnder(treasury.Version, 1+rng.IntN(2), sharingIf(rng.IntN(3) == 0, rng), func(c *charter.Charter) {
		switch limit := spread(rng, sum/10, 2*sum); rng.IntN(4) {
		case 0:
			c.Policy.VolumeLimit, c.Policy.VolumeWindow = limit, 24*time.Hour
		case 1:
			c.Policy.Requesters[0].Limits.VolumeLimit, c.Policy.VolumeWindow = limit, 24*time.Hour
		}
		if rng.IntN(3) == 0 {
			c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: 25, ClusterVSize: testClusterVSize}
		}
	})
	w.FeeRate, w.SubmitAfter, w.ConfirmAfter = rate, 1+rng.Uint64N(5), 6+rng.Uint64N(30)
	for _, coin := range coins {
		w.DepositTo(w.Treasuries()-1, coin)
	}
	w.Settle(10)
	rows, skew := make([]request.Withdrawal, spread(rng, 2, 400)), spread(rng, 1, 30)
	mean := sum / bitcoin.Amount(len(rows)) * 5 / 4
	for i := range rows {
		amount := max(spread(rng, mean/skew+1, 2*mean-mean/skew+1), 1000)
		rows[i] = request.Withdrawal{Treasury: w.Treasuries() - 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: amount}
	}
	if rng.IntN(2) == 0 { // as a payout file is sent
		slices.SortStableFunc(rows, func(a, b request.Withdrawal) int { return cmp.Compare(b.Amount, a.Amount) })
	}
	return w, rows
}

func estimate(w *treasurytest.World, rows []request.Withdrawal) []treasury.Estimate {
	return must(must(w.Account(w.Treasuries()-1)).Estimate(requester, rows, treasury.Earlier{}, w.Time()))
}

func mayFail(e treasury.Estimate) bool { return !e.Allowed || e.Short || e.Tight }

// verdict returns the code that an estimate foretells.
func verdict(e treasury.Estimate) request.Code {
	switch {
	case !e.Allowed:
		return cmp.Or(e.Refusal, request.CodeFeeLimit)
	case e.Short:
		return request.CodeInsufficientFunds
	}
	return ""
}

// passed returns the rows that their estimate allows at any pace. It raises the last as far as it still does.
func passed(w *treasurytest.World, rows []request.Withdrawal) []request.Withdrawal {
	filter := func(rows []request.Withdrawal) []request.Withdrawal {
		for rows = slices.Clone(rows); ; {
			i := slices.IndexFunc(estimate(w, rows), mayFail)
			if i < 0 {
				return rows
			}
			rows = slices.Delete(rows, i, i+1)
		}
	}
	rows = filter(rows)
	for step := bitcoin.Amount(1 << 40); step > 0 && len(rows) > 0; step /= 2 {
		if rows[len(rows)-1].Amount += step; len(filter(rows)) < len(rows) {
			rows[len(rows)-1].Amount -= step
		}
	}
	return rows
}

func TestWhateverAnEstimatePassesIsPaid(t *testing.T) {
	var share float64 // of the funds, that the lists come to
	for seed := range uint64(*seeds * 5) {
		rng := rand.New(rand.NewPCG(seed, 3))
		w, rows := atTheEdge(rng)
		rows = passed(w, rows)
		for _, row := range rows {
			share += float64(row.Amount) / float64(w.Overview().Totals.Deposited) / float64(*seeds*5)
		}
		size, pause := int(spread(rng, 1, 400)), []int{0, 2, 50}[rng.IntN(3)]
		for batch := range slices.Chunk(rows, size) {
			for _, a := range sendUntilDecided(w, batch) {
				if code(a) != "" {
					t.Errorf("seed %d: row %s of %d gets %s", seed, a.ID, len(rows), code(a))
				}
			}
			runFor(w, pause)
		}
		if w.Settle(20_000); !t.Failed() && w.Overview().Totals.Confirmed != uint64(len(rows)) {
			t.Errorf("seed %d: %d of %d rows are paid", seed, w.Overview().Totals.Confirmed, len(rows))
		}
	}
	if share < 0.5 {
		t.Errorf("the estimates pass only %.2f of the funds", share)
	}
}

// turnedDownLast returns the rows that pass, up to some row that doesn't. That is often by one satoshi.
func turnedDownLast(rng *rand.Rand, w *treasurytest.World, rows []request.Withdrawal) (list []request.Withdrawal) {
	last := rng.IntN(len(rows))
	for i, e := range estimate(w, rows[:last+1]) {
		if verdict(e) == "" || i == last {
			list = append(list, rows[i])
		}
	}
	last = len(list) - 1
	for step := bitcoin.Amount(1 << 45); step > 0; step /= 2 {
		if list[last].Amount += step; verdict(estimate(w, list)[last]) != "" {
			list[last].Amount -= step
		}
	}
	list[last].Amount++
	return list
}

// Half of the lists pass whole, and the rest but for their last row. Admission must agree at once, both ways. What it
// leaves undecided may end otherwise only if the estimate said so.
func TestAnEstimateIsWhatAdmissionDoes(t *testing.T) {
	ends := map[request.Code]bool{}
	for seed := range uint64(*seeds * 10) {
		rng := rand.New(rand.NewPCG(seed, 4))
		w, rows := atTheEdge(rng)
		rows = turnedDownLast(rng, w, rows)
		rows[len(rows)-1].Amount -= bitcoin.Amount(rng.IntN(2))
		foretold := estimate(w, rows)
		for _, row := range rows {
			w.Send(row)
		}
		first, final, admitted := w.Step().Answers[0], sendUntilDecided(w, rows), uint64(0)
		for i, e := range foretold {
			passes := verdict(e) == ""
			if (code(first[i]) == "") != (passes && !e.Waits) {
				t.Errorf("seed %d: row %d first gets %q, and its estimate is %+v", seed, i, code(first[i]), e)
			}
			if (code(final[i]) == "") != passes && !e.Tight {
				t.Errorf("seed %d: row %d ends with %q, and its estimate is %+v", seed, i, code(final[i]), e)
			}
			if ends[code(final[i])] = true; code(final[i]) == "" {
				admitted++
			}
		}
		if w.Settle(20_000); w.Overview().Totals.Confirmed != admitted {
			t.Errorf("seed %d: %d of %d rows are paid", seed, w.Overview().Totals.Confirmed, admitted)
		}
	}
	if len(ends) != 6 {
		t.Errorf("the answers were only %v", ends)
	}
}

func sendUntilDecided(w *treasurytest.World, batch []request.Withdrawal) (answers []request.Answer) {
	for turn := 0; turn == 0 || turn < 5000 && slices.ContainsFunc(answers, undecided); turn++ {
		for _, row := range batch {
			w.Send(row)
		}
		answers = w.Step().Answers[0]
	}
	return answers
}

// Payments take whole coins, and leave change that later rows can't afford.
func TestAListThatItsEstimateAllowsIsPaidFromSmallCoins(t *testing.T) {
	w := emptyWorld()
	w.FeeRate, w.ConfirmAfter = 20, 2
	w.Create(1, w.Policy())
	depositCoins(w, 1, 12_000, 35_000)
	depositCoins(w, 1, 12_000, 14_000)
	rows := make([]request.Withdrawal, 9000)
	for i := range rows {
		rows[i] = request.Withdrawal{Treasury: 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 50_000}
	}
	a := must(w.Account(1))
	estimates := must(a.Estimate(requester, rows, treasury.Earlier{}, w.Time()))
	rows = rows[:slices.IndexFunc(estimates, mayFail)]
	for s := a.Summary(); ; rows = rows[:len(rows)-1] {
		if fees, _ := treasury.Overhead(w.Group.Charter.Wallet().Of(1, false), s, len(rows), 50_000); bitcoin.Amount(len(rows))*50_000+fees <= s.Spendable {
			break
		}
	}
	limited := 0
	for batch := range slices.Chunk(rows, 1000) {
		for _, row := range batch {
			w.Send(row)
		}
		w.Step() // a first look may leave rows undecided
		runFor(w, 5)
		for _, row := range batch {
			w.Send(row)
		}
		for _, answer := range w.Step().Answers[0] {
			if code(answer) != "" {
				limited++
			}
		}
		w.Settle(100)
	}
	if limited > 0 {
		t.Errorf("%d of %d allowed rows are not admitted", limited, len(rows))
	}
}

// Coins of 100,000 would leave no such change, but they lie on the same shelf.
func TestAnEstimateCountsNoChangeThatLaterRowsCannotAfford(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	depositCoins(w, 0, 500, 103_500)
	rows := make([]request.Withdrawal, 505)
	for i := range rows {
		rows[i] = request.Withdrawal{ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 100_000}
	}
	allowed, paid := len(passed(w, slices.Clone(rows))), 0
	for ; paid < len(rows) && code(sendUntilDecided(w, rows[paid:paid+1])[0]) == ""; paid++ {
	}
	if paid != 500 || allowed > paid || allowed < 480 {
		t.Errorf("%d rows are allowed, and %d can be paid", allowed, paid)
	}
}

// While the ledger is slow, the small rows have the one coin split into thousands. So no answer holds at every pace.
func TestALargeRowBehindManySmallOnesIsEstimatedAsTight(t *testing.T) {
	for _, c := range []struct {
		plan, pause int
		want        request.Code
	}{{6, 0, ""}, {6, 10, request.CodeFeeLimit}, {treasury.Version, 0, request.CodeFeeLimit}, {treasury.Version, 10, request.CodeFeeLimit}} {
		pause, want := c.pause, c.want
		w := groupUnder(c.plan, 1, func(c *charter.Charter) { c.Policy.MaxFee = 100 })
		w.FeeRate, w.ConfirmAfter = 30, 10_000
		depositCoins(w, 0, 1, 1e9)
		rows := make([]request.Withdrawal, 3001)
		for i := range rows {
			rows[i] = request.Withdrawal{ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 2000}
		}
		rows[3000].Amount = 2_500_000
		e := estimate(w, rows)[3000]
		var last request.Answer
		for batch := range slices.Chunk(rows, request.MaxBatch/max(pause, 1)) {
			last = sendUntilDecided(w, batch)[0]
			runFor(w, pause)
		}
		if verdict(e) != "" || !e.Tight || code(last) != want {
			t.Errorf("the estimate is %+v, and with pauses of %d epochs the answer is %q", e, pause, code(last))
		}
	}
}
