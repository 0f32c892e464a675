// Package plantest puts a test's world behind the plan's border.
package plantest

import (
	"testing"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// Runner takes over a world's plan as it is now. The world's later epochs go through it.
func Runner(t testing.TB, w *treasurytest.World) *plan.Runner {
	t.Helper()
	runner, err := plan.Over(w.Treasury, w.KV, w.Group.Charter)
	if err != nil {
		t.Fatal(err)
	}
	w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
		result, err := runner.Apply(epoch, in)
		return result.Outcome, err
	}
	return runner
}
