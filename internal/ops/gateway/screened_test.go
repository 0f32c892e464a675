package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestABackEndHearsOfAFrozenDepositOnlyOnceItIsReleased(t *testing.T) {
	w := newWorld(t)
	w.screen(0)
	b := w.backEnd()
	before := get[client.Balance](w.start(0), "balance")
	shop := b.follow(openState(t), 0, before.Cursor, 0)
	w.group.DepositTo(0, 0, 2, 70_000)
	for get[client.Balance](shop, "balance").Frozen < 140_000 {
		time.Sleep(10 * time.Millisecond)
	}
	first := get[client.Screened](shop, "screened?limit=1")
	second := get[client.Screened](shop, "screened?after=1").Screened[0]
	require.True(t, first.More && first.Screened[0].Status == "frozen" && second.Number == 2)
	body := `{"coin":"` + second.Coin + `"}`
	ask[any](shop, 403, "POST", "release", body)

	w.key = desk
	approver := w.start(0)
	ask[any](approver, 400, "POST", "release", `{"coin":"x:1"}`)
	ask[any](approver, 404, "POST", "release", `{"coin":"`+strings.Repeat("0", 64)+`:1"}`)
	approver.pay("withdrawals", "unknown:malformed", `{"id":"`+first.Screened[0].Coin+`","release":true}`)
	for range 2 {
		d := ask[client.ScreenedDeposit](approver, 200, "POST", "release", body)
		require.Equal(t, [2]string{"released", "desk"}, [2]string{d.Status, d.ReleasedBy})
	}
	require.Equal(t, "released", get[client.Screened](shop, "screened?coin="+second.Coin).Screened[0].Status)
	after := get[client.Balance](shop, "balance")
	require.Equal(t, [2]int64{before.Balance + 70_000, 70_000}, [2]int64{after.Balance, after.Frozen})

	shop.pay("withdrawals?wait=confirmed", "confirmed", item("last", 20_000))
	webhooks := b.await(2)
	txid, index, _ := strings.Cut(second.Coin, ":")
	require.Contains(t, webhooks[0], `"txid":"`+txid+`","index":`+index)
	require.Equal(t, [2]string{"deposit.confirmed", "withdrawal.confirmed"}, [2]string{b.parse(webhooks[0]).Type, b.parse(webhooks[1]).Type})
}
