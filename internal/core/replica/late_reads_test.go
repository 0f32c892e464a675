package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
)

// postpone has a runner's reads wait for an empty epoch, and returns a function that ends that and runs them.
func postpone(t *testing.T, runner *plan.Runner) (runAll func()) {
	loan := runner.Lend(math.MaxInt32, nil)
	return func() {
		loan.Apply()
		_, err := runner.TakeBack()
		must(t, err)
		runner.RunWaiting(start)
	}
}

// Such a call is not yet among the open ones, so no deadline would end it.
func TestACallWhoseJobHasYetToRunEndsWithTheState(t *testing.T) {
	for cause, end := range map[error]func(*Replica){
		errRecovering: (*Replica).dropState,
		errStopping:   func(r *Replica) { must(t, r.Close()) },
	} {
		r := recovered(t, seven)
		runAll := postpone(t, r.running.plan)
		var ends []error
		r.Submit(start, new(request.Batch), func(_ []request.Answer, err error) { ends = append(ends, err) })
		r.ReadRules(start, 0, func(*plan.View) error { return nil }, func(err error) { ends = append(ends, err) })
		r.TreasuryStalls(start, 0, func(_ []Stall, err error) { ends = append(ends, err) })
		require.Empty(t, ends)
		end(r)
		require.Equal(t, []error{cause, cause, cause}, ends)
		runAll()
		require.Len(t, ends, 3)
	}
}

func TestEachStreamGetsItsLatePageThoughFewerAreKept(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
	runner := plantest.Runner(t, w)
	streams := make([]EventStream, 2*keptPages)
	for i := range streams {
		streams[i] = EventStream{Filter: treasury.Filter{Deposits: true}, Scope: access.Everything}
		w.Deposit(1000)
	}
	w.Step()
	pages, runAll, until := &eventPages{plan: runner, keys: runner.Keys()}, postpone(t, runner), w.Cursor()
	for i := range streams {
		events, next, err := pages.read(start, &streams[i], uint64(i), until)
		require.Equal(t, []any{0, uint64(i), nil}, []any{len(events), next, err})
	}
	runAll()
	for i := range streams {
		events, next, err := pages.read(start, &streams[i], uint64(i), until)
		require.Equal(t, []any{len(streams) - i, until, nil}, []any{len(events), next, err})
	}
}
