package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// delaysAfter returns what a signer says of a world's state, once that has stood for so long.
func delaysAfter(t *testing.T, w *treasurytest.World, d time.Duration) (causes []Cause) {
	r := serving(t, seven)
	r.running.plan = plantest.Runner(t, w)
	r.running.health.plan = r.running.plan
	r.running.health.watchPlan(start)
	for _, delay := range r.Delays(start.Add(d)) {
		causes = append(causes, delay.Cause)
	}
	return causes
}

func TestOneHeldRequestIsADelay(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6), func(c *charter.Charter) {
		c.Policy.ReviewAbove, c.Policy.Delay = 1e6, time.Second
	})
	w.Withdraw("more than the funds", 2e6)
	w.Step()
	require.Empty(t, delaysAfter(t, w, 0), "a review is meant to take time")
	for end := w.Time().Add(3 * time.Second); w.Time().Before(end); {
		w.Step()
	}
	require.Equal(t, []Cause{Held}, delaysAfter(t, w, 0))
}

func TestATransactionThatStaysUnconfirmedIsADelay(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(100, 1e6))
	w.ConfirmAfter = 5
	w.Withdraw("first", 20_000)
	w.Step()
	require.Empty(t, delaysAfter(t, w, unconfirmedAfter-1))
	require.Equal(t, []Cause{Unconfirmed}, delaysAfter(t, w, unconfirmedAfter))

	var l monitor
	note := func(after time.Duration) time.Time {
		l.noteOldest(start.Add(after), plantest.Runner(t, w).Flights())
		return l.oldest.since
	}
	require.Equal(t, start, note(0))
	w.Withdraw("second", 20_000)
	w.Step()
	require.Equal(t, start, note(time.Second), "later ones don't hide it")
	require.True(t, w.Settle(1000))
	w.Withdraw("third", 20_000)
	w.Step()
	require.Equal(t, start.Add(time.Minute), note(time.Minute))
	require.True(t, w.Settle(1000))
	require.Zero(t, note(time.Hour))
}

func TestTheSurveyFindsTheFirstTreasuryThatHoldsRequests(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
	policy := *w.Policy()
	policy.ReviewAbove, policy.Delay = 1e6, time.Second
	w.Create(5, &policy)
	for _, n := range []uint32{4, 2} {
		w.Send(request.Withdrawal{Treasury: n, ID: "a", Script: treasurytest.Payee, Amount: 2e6})
	}
	for end := w.Time().Add(3 * time.Second); w.Time().Before(end); {
		w.Step()
	}
	var s survey
	pass := func() uint32 {
		s.of = plantest.Runner(t, w)
		s.read(w.Time(), []uint32{5, 4, 3, 2, 1, 0}, examiner{330, time.Second})
		return s.firstHeld
	}
	require.EqualValues(t, 2, pass())
	w.Send(request.Withdrawal{Treasury: 2, ID: "a", Cancel: true})
	w.Step()
	require.EqualValues(t, 4, pass())
}
