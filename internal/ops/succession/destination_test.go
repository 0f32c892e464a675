package succession

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestNoSweepGoesWhereAnotherGroupCreditsNothing(t *testing.T) {
	open := chartertest.New(2, 3).WithNewWallet(0)
	closed := open.After(charter.Transition{Era: open.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 1}})
	check := func(g *chartertest.Group, ended bool, at bitcoin.Place) error {
		members := func(context.Context) (*charter.Committee, error) { return g.Committee, nil }
		return CheckDestination(t.Context(), g.Committee.Deriver().Script(at), []Neighbour{{"cold", members, ended}})
	}
	for _, at := range []bitcoin.Place{{}, {Index: 500}, {Treasury: 1}} {
		require.NoError(t, check(open, false, at))
		require.ErrorContains(t, check(closed, false, at), "wallet 0 of the group cold, which has closed that wallet")
	}
	present := bitcoin.Place{}.In(1)
	require.NoError(t, check(closed, false, present))
	require.ErrorContains(t, check(open, true, present), "wallet 1 of the group cold, which has ended")
}

func TestAGroupThatGivesNoAnswerMayHaveClosedAnyWallet(t *testing.T) {
	silent := []Neighbour{{Name: "cold", Members: func(context.Context) (*charter.Committee, error) { return nil, context.DeadlineExceeded }}}
	require.ErrorAs(t, CheckDestination(t.Context(), bitcoin.P2WSH(nil), silent), new(Unasked))
	require.NoError(t, CheckDestination(t.Context(), append([]byte{0, 20}, make([]byte, 20)...), silent), "no group has that kind of address")
}
