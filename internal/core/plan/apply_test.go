package plan_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// busy is a world with bursts of requests, whose ledger confirms templates in any order.
type busy struct {
	*treasurytest.World
	runner   *plan.Runner
	rng      *rand.Rand
	requests int
}

func newBusy(t *testing.T, seed uint64) *busy {
	w, runner := newRunner(t)
	w.LedgerDown = true // the test reports in its place
	return &busy{World: w, runner: runner, rng: rand.New(rand.NewPCG(seed, 0))}
}

// next returns the payloads of an epoch that confirms each template that it can, with a chance of one in so many.
func (b *busy) next(oneIn int) []treasury.Input {
	for range b.rng.IntN(1 << b.rng.IntN(8)) {
		b.requests++
		b.Withdraw(fmt.Sprint(b.requests), 5000)
	}
	report := treasury.Report{Position: b.Position() + 1}
	for n := range b.InFlight() {
		if n < b.Committed().Templates && b.rng.IntN(oneIn) == 0 {
			report.Confirmed = treasury.AddToSpans(report.Confirmed, n)
		}
	}
	from := b.rng.Uint64N(b.Overview().Totals.Templates + 1)
	in, seen := b.Next(), treasury.Span{From: from, To: from + 1 + b.rng.Uint64N(100)}
	for _, block := range in {
		block.Payload.Reports, block.Payload.Submitted = []treasury.Report{report}, []treasury.Span{seen}
	}
	return in
}

// describe returns all that a table says of the templates below a number.
func describe(f *treasury.Flights, below uint64) (lines []string) {
	lines = append(lines, fmt.Sprint(slices.Collect(f.InFlight())))
	for n := range below {
		template, inFlight := f.Template(n)
		txid, _ := f.TemplateID(n)
		payer, requests := f.Payer(n)
		payment, _ := f.Payment(n, 0)
		found, known := f.TemplateByID(txid)
		if inFlight {
			lines = append(lines, fmt.Sprint(n, template.ID(), txid, payer, requests, maps.Collect(f.Pays(n)), payment.ID, found, known, f.WasSubmitted(n)))
		} else {
			lines = append(lines, fmt.Sprint(n, f.Confirmed(n), known))
		}
	}
	return lines
}

func TestTheResultsKeepTheFlightsAsThePlanHasThem(t *testing.T) {
	for seed := range uint64(3) {
		b := newBusy(t, seed)
		for epoch := range 60 {
			in := b.next([]int{4, 1}[epoch/15%2])
			if b.rng.IntN(3) == 0 { // a trial leaves templates behind the last, in the pages that the copy shares
				_, _, err := b.runner.Try(b.Epoch, in[:b.rng.IntN(len(in))+1])
				require.NoError(t, err)
			}
			b.Run(in)
			if b.rng.IntN(4) == 0 {
				require.NoError(t, b.runner.Presave())
			}
			if b.rng.IntN(20) == 0 {
				require.NoError(t, b.Flush(nil))
				b.Reopen()
				b.runner = plantest.Runner(t, b.World)
			}
			below := b.Overview().Totals.Templates + 2
			require.Equal(t, describe(&b.Flights, below), describe(b.runner.Flights(), below), "seed %d, epoch %d", seed, epoch)
		}
		require.Greater(t, b.Overview().Totals.Confirmed, uint64(300))
	}
}

// The race detector sees any memory that a later epoch still writes. Without it, the test sees what has changed.
func TestAnotherGoroutineMayUseWhatCameOut(t *testing.T) {
	b := newBusy(t, 1)
	type shown struct {
		plan.Result
		text string
	}
	say := func(r plan.Result) string { return fmt.Sprint(r.Outcome, r.Facts, *r.Status) }
	results, copied := make(chan shown, 100), b.CopyFlights()
	b.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
		result, err := b.runner.Apply(epoch, in)
		results <- shown{result, say(result)}
		return result.Outcome, err
	}
	var all []shown
	read := make(chan struct{})
	go func() {
		defer close(read)
		for r := range results {
			copied.Follow(r.Flights)
			describe(&copied.Flights, r.Planned.To)
			say(r.Result)
			all = append(all, r)
		}
	}()
	for epoch := range 40 {
		if epoch%10 == 5 {
			b.Carry(charter.Change{Action: []charter.Action{charter.Pause, charter.Resume}[epoch/10%2]})
		}
		in := b.next(3)
		_, _, err := b.runner.Try(b.Epoch, in)
		require.NoError(t, err)
		b.Run(in)
		require.NoError(t, b.runner.Presave())
	}
	close(results)
	<-read
	for _, r := range all {
		require.Equal(t, r.text, say(r.Result))
	}
	require.EqualValues(t, 4, b.runner.Status().First.Rules.Version)
}
