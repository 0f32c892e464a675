package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestANewWalletVoidsTheVotesThatWait(t *testing.T) {
	knownbug.Expect(t, "one vote after the change put the policy in force")
	w := newWorld(latestPlan)
	change := proposal(w, 1)
	approve(w, change, 1e6, 0, 1, 2, 3)
	require.Len(t, w.Rules().Pending, 1)
	beginWallet(t, w, func() {}, 0)
	approve(w, change, 1e6, 4)
	require.NotEqual(t, change.Policy.MaxAmount, w.Policy().MaxAmount, "one vote after the change put the policy in force")
}

func TestAListedApproverRejectsWhereThePolicyHasOnlyADelay(t *testing.T) {
	knownbug.Expect(t, `the rejection gets "forbidden"`)
	w := newWorld(screening, func(c *charter.Charter) { c.Policy.ReviewAbove, c.Policy.Delay = 10_000, time.Hour })
	wantAnswer(t, answer(w, "a", 20_000), request.Pending, "")
	got := code(sendAs(w, "ann", rejection("a", 20_000, "on a list")))
	require.Equal(t, request.CodeCancelled, got, "the rejection gets %q", got)
}
