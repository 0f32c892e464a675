package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestAListOfUnconfirmedDepositsThatIsCutShortRefusesAClosing(t *testing.T) {
	pending := client.Unconfirmed{Deposits: []client.UnconfirmedDeposit{{ExpectedAmount: 700}, {ExpectedAmount: 50, Dropped: true}, {ExpectedAmount: 9, Wallet: 1}}}
	count, sum, err := onItsWayBelow(pending, 1)
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 700}, [2]int64{count, sum})

	pending.OmitsUpTo = 5
	_, _, err = onItsWayBelow(pending, 1)
	require.ErrorContains(t, err, "nothing was approved")
}
