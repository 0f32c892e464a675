package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestEveryEarlierGroupMaySweepUnlessItWasSalvaged(t *testing.T) {
	first, second, c := chartertest.New(2, 3).WithNewWallet(0).Committee, chartertest.New(3, 4).Committee, chartertest.New(5, 7).Charter
	a, later, b := first.Charter.Address(), first.Wallet().Address(), second.Charter.Address()
	c.Predecessor = charter.Predecessor{Address: b, Earlier: a + " " + later}
	require.Equal(t, []string{b, a, later}, maySweep(c, nil))
	require.Equal(t, []string{b, a}, maySweep(c, []*charter.Committee{first}))

	c.Predecessor.Salvage = charter.FromFolders
	require.Equal(t, []string{a}, maySweep(c, []*charter.Committee{first}))

	c.Predecessor.Earlier, second.Charter.Predecessor.Address = "", a
	require.Equal(t, []string{a}, maySweep(c, []*charter.Committee{second}), "an old charter names only its predecessor")
}

func TestAListOfUnconfirmedDepositsThatIsCutShortRefusesAClosing(t *testing.T) {
	pending := client.Unconfirmed{Deposits: []client.UnconfirmedDeposit{{ExpectedAmount: 700}, {ExpectedAmount: 50, Dropped: true}, {ExpectedAmount: 9, Wallet: 1}}}
	count, sum, err := onItsWayBelow(pending, 1)
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 700}, [2]int64{count, sum})

	pending.OmitsUpTo = 5
	_, _, err = onItsWayBelow(pending, 1)
	require.ErrorContains(t, err, "nothing was approved")
}
