package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
)

func knowing(charters ...*charter.Charter) *knownGroups {
	known := new(knownGroups)
	for _, c := range charters {
		known.listed = append(known.listed, &directory.Treasury{Charter: c})
	}
	return known
}

func TestEveryEarlierGroupMaySweepUnlessItWasSalvaged(t *testing.T) {
	first, second, c := chartertest.New(2, 3).WithNewWallet(0).Committee, chartertest.New(3, 4).Charter, chartertest.New(5, 7).Charter
	a, later, b := first.Charter.Address(), first.Wallet().Address(), second.Address()
	c.Predecessor = charter.Predecessor{Address: b, Earlier: a + " " + later}
	require.Equal(t, []string{b, a, later}, knowing(c).maySweep(c))
	require.Equal(t, []string{b, a}, knowing(c, first.Charter).maySweep(c))

	c.Predecessor.Salvage = charter.FromFolders
	require.Equal(t, []string{a}, knowing(c, first.Charter).maySweep(c))

	c.Predecessor.Earlier, second.Predecessor.Address = "", a
	require.Equal(t, []string{a}, knowing(c, second).maySweep(c), "an old charter names only its predecessor")
}

func TestASalvagedGroupsLaterWalletIsNoGroupThatMaySweep(t *testing.T) {
	first, second, c := chartertest.New(2, 3).Charter, chartertest.New(3, 4).WithNewWallet(0).Committee, chartertest.New(5, 7).Charter
	c.Predecessor = charter.Predecessor{Address: second.Charter.Address(), Earlier: second.Wallet().Address(), Salvage: charter.FromFolders}
	require.Empty(t, knowing(c, second.Charter).maySweep(c), "it takes no chain of eras")

	second.Charter.Predecessor.Address = first.Address()
	c.Predecessor.Earlier += " " + first.Address()
	require.Equal(t, []string{first.Address()}, knowing(c, second.Charter).maySweep(c))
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
