package plan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// walk plans several pages of epochs, some with a request, and returns the roots of their trees by epoch.
func walk(w *treasurytest.World, runner *plan.Runner) map[uint64]receipt.Hash {
	roots, rng := map[uint64]receipt.Hash{}, rand.New(rand.NewPCG(1, 0))
	w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
		result, err := runner.Apply(epoch, in)
		roots[epoch] = result.Facts.Root()
		return result.Outcome, err
	}
	for i := range 600 {
		if rng.IntN(2) == 0 {
			w.Withdraw(fmt.Sprint(i), 5000)
		}
		w.Step()
	}
	return roots
}

func lacks(t *testing.T, runner *plan.Runner, epoch uint64, root receipt.Hash) (lacked bool) {
	runner.Lacks(time.Time{}, epoch, root, func(found bool, err error) {
		require.NoError(t, err)
		lacked = found
	})
	return lacked
}

func wantJudged(t *testing.T, runner *plan.Runner, roots map[uint64]receipt.Hash) {
	t.Helper()
	for epoch, root := range roots {
		require.True(t, lacks(t, runner, epoch, receipt.Hash{1}), "a made-up tree at epoch %d", epoch)
		if root != (receipt.Hash{}) {
			require.False(t, lacks(t, runner, epoch, root), "its own tree at epoch %d", epoch)
		}
		if before := roots[epoch-1]; before != (receipt.Hash{}) {
			require.True(t, lacks(t, runner, epoch, before), "the tree of the epoch before %d", epoch)
		}
	}
}

func TestTheStateKnowsTheTreeOfEachEpoch(t *testing.T) {
	w, runner := newRunner(t)
	roots := walk(w, runner)
	wantJudged(t, runner, roots)
	runner.Close(errors.New("the era has ended"))
	wantJudged(t, runner, roots)
	require.NoError(t, w.Flush(nil))
	w.Reopen()
	wantJudged(t, plantest.Runner(t, w), roots)
}

// A page that release 0.6.0 doesn't write would change the state that its signers attest.
func TestAnEarlierPlanKnowsOnlyTheTreesOfThisRun(t *testing.T) {
	w := treasurytest.Speaking(6).New(memstore.New().State, treasurytest.Coins(2000, 1e6))
	runner := plantest.Runner(t, w)
	roots := walk(w, runner)
	wantJudged(t, runner, roots)
	require.NoError(t, w.KV.Scan([]byte(checkpoint.FirstKey+"trail"), []byte(checkpoint.FirstKey+"traim"), func(key, _ []byte) bool {
		t.Errorf("it has stored %q", key)
		return true
	}))

	restarted := plantest.Runner(t, w)
	for epoch := range roots {
		require.False(t, lacks(t, restarted, epoch, receipt.Hash{1}), "it can't know of epoch %d", epoch)
	}
}
