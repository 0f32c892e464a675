package salvage_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

// funded is a ledger with some deposits to the home of wallet 0, and a group's spends.
type funded struct {
	*group
	deposits []bitcoin.Coin
}

func (f funded) Watch(...[]byte) ledger.Ledger {
	return feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{{Coins: f.deposits}}}}
}

// checkSpent is what a resume asks, if one id of 10,000 satoshis is unpaid.
func (f funded) checkSpent(t *testing.T, last *charter.Committee) error {
	w := last.Charter.Wallet()
	h := must(succession.ReadHoldings(t.Context(), f, w.Script(), []ledger.Totals{{Head: 1, Unspent: f.unspent}}, last))
	s := succession.Statement{InputFee: succession.LeastInputFee(w), Treasuries: []succession.Checked{{Unpaid: 10_000}}}
	s.NoteFunding(h, nil)
	return s.CheckSpent(h)
}

func TestFrozenDustThatHoldsUpAResumeCanBeMoved(t *testing.T) {
	g := chartertest.New(5, 7)
	successor := chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: g.Charter.Address(), Salvage: charter.FromFolders}
	}).Charter
	successor.Policy.ScreenDeposits = true
	chain, p := funded{group: &group{unspent: 40 * 546}}, new(purse)
	for i := range byte(40) {
		c := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{i}}, Amount: 546}
		chain.deposits, p.coins = append(chain.deposits, c), append(p.coins, salvage.Coin{Coin: c})
	}
	require.ErrorContains(t, chain.checkSpent(t, g.Committee), "move the funds first")
	large := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{99}}, Amount: 2000}
	chain.deposits, p.coins = append(chain.deposits, large), append(p.coins, salvage.Coin{Coin: large})

	s := salvage.UnknownScreening(g.Charter, successor)
	s.ScreenAll()
	require.NoError(t, s.ReadLedger(t.Context(), &group{empty: true}, chain.Watch(), g.Charter))
	move := must(salvage.NewMove(g.Committee, successor, 1))
	require.NoError(t, move.Choose(t.Context(), p.unspent))
	require.NoError(t, move.KeepApart(&s))

	next := must(salvage.NewMove(g.Committee, successor, 1))
	require.NoError(t, next.Read(move.Bytes()))
	require.NoError(t, next.CheckApart(&s, successor))
	var list strings.Builder
	require.Equal(t, 41, must(next.WriteFrozen(&list, &s)))
	sharers := map[string]int{}
	for _, row := range strings.Fields(list.String())[1:] {
		sharers[strings.Split(row, ",")[1]]++
	}
	require.NotContains(t, sharers, "", "every coin moves")
	require.ElementsMatch(t, []int{1, 40}, slices.Collect(maps.Values(sharers)), "only the dust shares a transaction")
}

func TestChangeInAClosedWalletHoldsUpNoResume(t *testing.T) {
	open := chartertest.New(5, 7).WithNewWallet(0)
	closed := open.After(charter.Transition{Era: open.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 1}}).Committee
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 100_000}
	chain := funded{&group{unspent: coin.Amount}, []bitcoin.Coin{coin}}
	require.NoError(t, chain.checkSpent(t, closed), "a deposit there counts for nothing")

	payFrom := func(in bitcoin.Coin, change bitcoin.Amount, home *bitcoin.Wallet) bitcoin.Coin {
		outputs := []bitcoin.Output{{Script: treasurytest.Payee, Amount: in.Amount - change - 1000}, {Script: home.Script(), Amount: change}}
		spend := &bitcoin.Template{Inputs: []bitcoin.Coin{in}, Outputs: outputs}
		chain.spends, chain.unspent = append(chain.spends, spend), change
		return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: spend.ID(), Index: 1}, Amount: change}
	}
	change := payFrom(coin, 40_000, open.Charter.Wallet())
	require.NoError(t, chain.checkSpent(t, closed))
	require.ErrorContains(t, chain.checkSpent(t, open.Committee), "still has 40000")

	payFrom(change, 20_000, closed.Wallet())
	require.ErrorContains(t, chain.checkSpent(t, closed), "still has 20000", "change in the open wallet counts")
}
