package plan_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/treasury/treasurytest"
)

var start = time.Unix(1_800_000_000, 0)

func newRunner(t testing.TB) (*treasurytest.World, *plan.Runner) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(2000, 1e6))
	return w, plantest.Runner(t, w)
}

// postponed has a runner's reads wait until the test runs them.
func postponed(r *plan.Runner) *[]func(time.Time) {
	var runs []func(time.Time)
	r.SetSchedule(func(run func(time.Time)) { runs = append(runs, run) })
	return &runs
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
	runs, failure := postponed(r), errors.New("the job's own")
	var seen, ends uint64
	job := func(v *plan.View) error {
		seen = v.Requests()
		return failure
	}
	r.Read(start, job, func(now time.Time, err error) {
		ends++
		require.Equal(t, []any{start.Add(time.Second), failure, seen}, []any{now, err, r.Status().Requests})
	})
	w.Withdraw("late", 5000)
	w.Step()
	require.Zero(t, ends)
	(*runs)[0](start.Add(time.Second))
	require.Equal(t, []uint64{1, 1}, []uint64{seen, ends})
}

func TestClosingEndsEachReadOnceWithoutRunningIt(t *testing.T) {
	_, r := newRunner(t)
	runs, cause := postponed(r), errors.New("the state was dropped")
	var ends []error
	ask := func() {
		r.Read(start, func(*plan.View) error { return errors.New("it ran") }, func(_ time.Time, err error) { ends = append(ends, err) })
	}
	ask()
	ask()
	r.Close(cause)
	ask()
	for _, run := range *runs {
		run(start)
	}
	require.Equal(t, []error{cause, cause, cause}, ends)
}
