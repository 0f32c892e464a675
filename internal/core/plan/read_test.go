package plan_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var start = time.Unix(1_800_000_000, 0)

func newRunner(t testing.TB) (*treasurytest.World, *plan.Runner) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(2000, 1e6))
	return w, plantest.Runner(t, w)
}

// lend has the world's next epoch call during while the plan is lent and has applied it.
func lend(w *treasurytest.World, r *plan.Runner, during func()) {
	w.Applier = func(epoch uint64, in []treasury.Input) (treasury.Outcome, error) {
		r.Lend(epoch, in).Apply()
		during()
		result, err := r.TakeBack()
		return result.Outcome, err
	}
	w.Step()
}

func TestAViewEndsWithItsJob(t *testing.T) {
	_, r := newRunner(t)
	var kept *plan.View
	keep := func(v *plan.View) error {
		kept = v
		require.EqualValues(t, 1, v.Position())
		return nil
	}
	r.Read(start, keep, func(_ time.Time, err error) { require.NoError(t, err) })
	require.NotNil(t, kept)
	require.Panics(t, func() { kept.Position() })

	stale := kept
	r.Read(start, func(*plan.View) error {
		require.Panics(t, func() { stale.Position() }, "it came back to life in a later job")
		return nil
	}, func(time.Time, error) {})
}

func TestALateReadEndsOnTheStateThatItSaw(t *testing.T) {
	w, r := newRunner(t)
	failure := errors.New("the job's own")
	var seen, ends uint64
	job := func(v *plan.View) error {
		seen = v.Requests()
		return failure
	}
	w.Withdraw("late", 5000)
	lend(w, r, func() {
		r.Read(start, job, func(now time.Time, err error) {
			ends++
			require.Equal(t, []any{start.Add(time.Second), failure, seen}, []any{now, err, r.Status().Requests})
		})
		r.RunWaiting(start)
		require.ErrorIs(t, r.ReadNow(job), plan.ErrLent)
	})
	require.Zero(t, ends+seen)
	r.RunWaiting(start.Add(time.Second))
	require.Equal(t, []uint64{1, 1}, []uint64{seen, ends})
}

func TestClosingEndsEachReadOnceWithoutRunningIt(t *testing.T) {
	w, r := newRunner(t)
	cause := errors.New("the state was dropped")
	var ends []error
	ask := func() {
		r.Read(start, func(*plan.View) error { return errors.New("it ran") }, func(_ time.Time, err error) { ends = append(ends, err) })
	}
	lend(w, r, func() {
		ask()
		ask()
		r.Close(cause)
		ask()
	})
	r.RunWaiting(start)
	require.Equal(t, []error{cause, cause, cause}, ends)
}

func TestARunnerShowsNothingOfAnEpochUntilItsLoanEnds(t *testing.T) {
	w, r := newRunner(t)
	w.Step()
	before := r.Status()
	w.Withdraw("lent", 5000)
	lend(w, r, func() {
		require.Same(t, before, r.Status())
		require.Empty(t, slices.Collect(r.Flights().InFlight()))
		require.Panics(t, func() { _ = r.Flush(new(store.Batch)) })
		require.Panics(t, func() { _, _, _ = r.Try(w.Epoch+1, nil) })
	})
	require.Len(t, slices.Collect(r.Flights().InFlight()), 1)
}

func TestALineIsReadOnceAndThenFollowsTheEpochs(t *testing.T) {
	gather := func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = 10, time.Second }
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10, 1e6), gather)
	w.Create(2, w.First().Policy())
	w.Withdraw("first", 5000)
	w.Step()
	r := plantest.Runner(t, w)
	lend(w, r, func() {
		_, known := r.Line(2)
		require.False(t, known)
	})
	r.RunWaiting(start)
	w.Withdraw("second", 5000)
	lend(w, r, func() {
		_, known := r.Line(2)
		require.True(t, known)
	})
	line, _ := r.Line(0)
	require.Equal(t, w.First().Line(), line)
	require.EqualValues(t, 2, line.Parked)
	require.Contains(t, r.TakeWoken(), uint32(0))
	require.Empty(t, r.TakeWoken())
	_, known := r.Line(3)
	require.False(t, known, "there is no such treasury")
}
