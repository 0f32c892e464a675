package succession

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestNoSweepGoesWhereAnotherGroupCreditsNothing(t *testing.T) {
	g := chartertest.New(2, 3).WithNewWallet(0).Committee
	for _, at := range []bitcoin.Place{{}, {Index: 500}, {Treasury: 1}, bitcoin.Place{}.In(1)} {
		check := func(n Neighbour) error { return CheckDestination(t.Context(), g.Deriver().Script(at), []Neighbour{n}) }
		saying := func(barred bool) Neighbour {
			return Neighbour{Name: "cold", Bars: func(context.Context) (bool, error) { return barred, nil }}
		}
		require.NoError(t, check(saying(false)))
		require.ErrorContains(t, check(saying(true)), "that the group cold has closed or is closing")
		require.ErrorContains(t, check(Neighbour{Name: "cold", Ended: g}), fmt.Sprintf("wallet %d of the group cold, which has ended", at.Wallet()))
	}
}

func TestAGroupThatGivesNoAnswerMayHaveClosedAnyWallet(t *testing.T) {
	silent := []Neighbour{{Name: "cold", Bars: func(context.Context) (bool, error) { return false, context.DeadlineExceeded }}}
	require.ErrorAs(t, CheckDestination(t.Context(), bitcoin.P2WSH(nil), silent), new(Unasked))
	require.NoError(t, CheckDestination(t.Context(), append([]byte{0, 20}, make([]byte, 20)...), silent), "no group has that kind of address")
}

func TestOnlyARunningGroupsAddressIsSafeFromAGroupWhoseWalletsAreInDoubt(t *testing.T) {
	ended, running := chartertest.New(2, 3).WithNewWallet(0).Committee, chartertest.New(3, 4).Committee
	stale := errors.New("the files may be stale")
	neighbours := []Neighbour{{Doubt: stale}, {Present: func(context.Context) (*charter.Committee, error) { return running, nil }}}
	require.ErrorIs(t, CheckDestination(t.Context(), ended.Wallet().Script(), neighbours), stale)
	require.NoError(t, CheckDestination(t.Context(), running.Deriver().Script(bitcoin.Place{Index: 5}), neighbours))
}

func TestTheSearchOfAnEndedGroupCoversAllThatItsSuccessorWatches(t *testing.T) {
	g := chartertest.New(2, 3).Committee
	script := g.Deriver().Script(bitcoin.Place{Treasury: 1, Index: 2 * theirAddresses})
	old := Neighbour{Name: "old", Ended: g, Inherited: ledger.Extent{0, 2 * theirAddresses}}
	require.ErrorContains(t, CheckDestination(t.Context(), script, []Neighbour{old}), "which has ended")
}
