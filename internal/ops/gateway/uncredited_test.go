package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/server/api/apitest"
)

func TestLatePaymentsAreListedAndPostedOnlyOnRequest(t *testing.T) {
	w := worldOf(t, apitest.WithClosedWallet())
	w.group.DepositTo(1, 3, 2, 70_000)
	w.group.DepositTo(0, 0, 1, 5000)
	w.group.DepositTo(1, bitcoin.Place{Index: 3}.In(1).Index, 1, 90_000)

	unaware := w.backEnd()
	shop := unaware.follow(openState(t), 1, 0, 0)
	require.Contains(t, unaware.await(1)[0], `"amount":90000`)

	first, rest := get[client.Uncredited](shop, "uncredited?limit=1"), get[client.Uncredited](shop, "uncredited?after=1")
	require.True(t, first.More && len(rest.Payments) == 1 && rest.Next == 3 && !rest.More, "another treasury's is passed over: %+v", rest)
	require.EqualValues(t, 140_000, rest.Total)
	late, address := first.Payments[0], w.group.Committee().Deriver().Script(bitcoin.Place{Treasury: 1, Index: 3})
	require.Equal(t, bitcoin.FormatAddress(bitcoin.Regtest, address), late.Address)
	require.Empty(t, get[client.Uncredited](shop, "uncredited?set_aside=true").Payments)
	require.Len(t, get[client.Uncredited](w.start(client.All), "uncredited").Payments, 3)

	aware := w.backEnd()
	aware.followTypes(openState(t), 1, 0, 0, "uncredited.recorded")
	posted := aware.await(2)[0]
	require.Equal(t, "uncredited.recorded", aware.parse(posted).Type)
	require.Contains(t, posted, `"coin":"`+late.Coin+`","uncredited_amount":70000,"treasury":1,"address":"`+late.Address)
}
