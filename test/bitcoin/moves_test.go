package bitcoin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

// mineUntilMoved mines until the first wallet is empty, and nothing is in flight.
func (w *world) mineUntilMoved() {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() error {
		w.mine(1)
		if out := w.as(0, "members", "show"); !strings.Contains(out, "wallet 0, old: 7 members can sign; 0 satoshis in 0 coins") {
			return fmt.Errorf("coins are left:\n%s", out)
		}
		return w.has(func(b client.Balance) bool { return b.InFlight == 0 })
	}))
}

func TestOldCoinsMoveAndAPaymentBuildsOnAMoveThatIsNotMined(t *testing.T) {
	w := startFew(t)
	first := w.Charter.Wallet()
	w.deposit(wire.NewTxOut(400*coin, w.Script(0, 1)))
	w.must(w.AwaitBalance(w.ctx, 410*coin))
	w.rotate(first, 0, 1)
	w.vote("wallet", "move", "--fee-rate", "20", "--percent", "1", "--daily", "1000000")
	w.must(regtest.Await(w.ctx, func() error { return w.has(func(b client.Balance) bool { return b.InFlight == 1 }) }))

	large := regtest.Withdrawals("large", 1)
	large[0].Amount = 100 * coin // which only the moved coin covers
	before, err := w.Withdraw(w.ctx, large, client.Submitted)
	w.must(err)
	w.mineUntilMoved()
	after, err := w.Withdraw(w.ctx, large, client.Confirmed)
	w.must(err)
	w.must(w.miner.CheckPaidOnce(w.ctx, append(before, after...)))

	w.deposit(coinIn(first, 0, 5))
	w.awaitDeposits(12)
	w.mineUntilMoved()
	require.Contains(t, w.as(0, "members", "show"), fmt.Sprintf("Moves have taken %d satoshis in 12 coins", 411*coin))
	require.Contains(t, w.as(0, "statement"), ",move,0,")
	require.Contains(t, w.as(3, "audit"), "1 confirmed")
}
