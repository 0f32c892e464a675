package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADepositThatOnlySomeNodesHaveWaitsForTheOtherSigners(t *testing.T) {
	held, dropped := UnconfirmedDeposit{TxID: "a"}, UnconfirmedDeposit{TxID: "a", Dropped: true}
	list := func(deposits ...UnconfirmedDeposit) Unconfirmed { return Unconfirmed{Deposits: deposits} }
	said := sightings{0: list(held, held, held), 1: list(), 2: list(dropped), 3: list(dropped), 4: list(dropped)}
	require.Equal(t, []UnconfirmedDeposit{dropped}, said.merge(3).Deposits)
	require.True(t, said.couldGrow(3, 7))

	said[5], said[6] = list(held), list(held)
	require.Equal(t, []UnconfirmedDeposit{held}, said.merge(3).Deposits)
	require.False(t, said.couldGrow(3, 7))
}
