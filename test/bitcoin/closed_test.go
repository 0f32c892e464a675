package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/lab/regtest"
)

// awaitMembers returns once 'members show' has a text.
func (w *world) awaitMembers(text string) {
	w.Helper()
	w.must(regtest.Await(w.ctx, func() error {
		out, err := w.Run(w.ctx, "members", "show", "--save", "--key", w.File(0, "signer.key"))
		if err == nil && !strings.Contains(out, text) {
			err = fmt.Errorf("no %q in:\n%s", text, out)
		}
		return err
	}))
}

func TestLeaversSpendAClosedWalletAndNobodyHalts(t *testing.T) {
	w := startFew(t)
	first := w.Charter.Wallet()
	second := w.rotate(first, 0, 1, 2, 3, 4, 5, 6)
	w.deposit(coinIn(second, 0, 1), coinIn(second, 0, 2))
	left, err := w.chain.Pay(w.ctx, coinIn(first, 0, 40), coinIn(first, 0, 41))
	w.must(err)
	w.mine(depth - 1) // wallet 0 has ten coins, and these two are on their way
	w.must(regtest.Await(w.ctx, func() error {
		_, err := w.Run(w.ctx, "wallet", "close", "0", "--write-off", fmt.Sprint(11*coin), "--dry-run", "--key", w.File(0, "signer.key"))
		if err == nil || !strings.Contains(err.Error(), "2 unconfirmed deposits") {
			return fmt.Errorf("the vote passes over two deposits that are not deep enough: %v", err)
		}
		return nil
	}))
	w.pay("before")
	w.awaitDeposits(14)
	w.as(3, "audit") // leaves an index that knows of no closure

	across := w.submit("across")
	w.refuses("name a larger sum", "wallet", "close", "0", "--key", w.File(0, "signer.key"))
	w.vote("wallet", "close", "0", "--write-off", fmt.Sprint(12*coin))
	w.mine(depth)
	w.awaitMembers("The last change closed wallet 0")
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	w.must(w.miner.CheckPaidOnce(w.ctx, append(across, w.reach("across", client.Confirmed)...)))

	// They take a coin that was written off, a late deposit, and one at an address that was never watched.
	o := w.outsider()
	o.take(left, 0, 40)
	late, err := w.chain.Pay(w.ctx, coinIn(first, 0, 42), coinIn(first, 0, 50_000))
	w.must(err)
	w.pay("in-the-mempool")
	o.take(late, 0, 42)
	o.take(late, 0, 50_000)
	w.wipe(4)
	w.leaveFive()
	w.pay("in-a-block")
	w.awaitMembers(fmt.Sprint(coin, " satoshis in 1 coins were paid to closed wallets"))
	require.Equal(t, 14, strings.Count(w.as(1, "deposits", "--json"), `"txid"`))
	require.Equal(t, 1, strings.Count(w.run("ledger", "deposits", "--node", w.File(0, "signer.toml")), "not credited"))
	require.Contains(t, w.as(3, "audit"), fmt.Sprint("abandoned     ", 2*coin, " "))

	// A salvage hands over none of their payments, and moves nothing that lies there.
	w.kill()
	require.Contains(t, w.run(w.salvagingUncounted()...), "12 confirmed")
	w.check()
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover"), Requester: w.Requester})
	w.moveTo(successor)
	deposits, err := os.ReadFile(filepath.Join(w.Dir, "move.deposits.csv"))
	w.must(err)
	require.Equal(t, 3, strings.Count(string(deposits), "\n"), "the heading, and the two of wallet 1")
	o.take(left, 0, 41)
}
