package salvage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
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

// checkSpent is what a resume asks, if one id of 10,000 satoshis is unpaid and the wallets below open are closed.
func (f funded) checkSpent(t *testing.T, w *bitcoin.Wallet, open int) error {
	h := must(succession.ReadHoldings(t.Context(), f, w.Script(), []ledger.Totals{{Head: 1, Unspent: f.unspent}}))
	s := succession.Statement{InputFee: succession.LeastInputFee(w), Treasuries: []succession.Checked{{Unpaid: 10_000}}}
	s.NoteFunding(h, nil, open)
	return s.CheckSpent(h)
}

func TestFrozenDustThatHoldsUpAResumeCanBeMoved(t *testing.T) {
	knownbug.Expect(t, "no coin that is worth moving")
	g := chartertest.New(5, 7)
	successor := chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = treasury.Version, charter.Predecessor{Address: g.Charter.Address(), Salvage: charter.FromFolders}
	}).Charter
	chain, p := funded{group: &group{unspent: 40 * 546}}, new(purse)
	for i := range byte(40) {
		c := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{i}}, Amount: 546}
		chain.deposits, p.coins = append(chain.deposits, c), append(p.coins, salvage.Coin{Coin: c})
	}
	require.ErrorContains(t, chain.checkSpent(t, g.Charter.Wallet(), 0), "move the funds first")

	s := salvage.UnknownScreening(g.Charter, successor)
	s.ScreenAll()
	require.NoError(t, s.ReadLedger(t.Context(), &group{empty: true}, chain.Watch(), g.Charter))
	move := must(salvage.NewMove(g.Committee, successor, 1))
	require.NoError(t, move.Choose(t.Context(), p.unspent))
	require.NoError(t, move.KeepApart(&s))
}

func TestChangeInAClosedWalletHoldsUpNoResume(t *testing.T) {
	knownbug.Expect(t, "still has 40000 satoshis")
	w := chartertest.New(5, 7).Charter.Wallet()
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 100_000}
	chain := funded{&group{unspent: coin.Amount}, []bitcoin.Coin{coin}}
	require.NoError(t, chain.checkSpent(t, w, 1), "a deposit there counts for nothing")

	outputs := []bitcoin.Output{{Script: treasurytest.Payee, Amount: 59_000}, {Script: w.Script(), Amount: 40_000}}
	chain.spends, chain.unspent = []*bitcoin.Template{{Inputs: chain.deposits, Outputs: outputs}}, 40_000
	require.NoError(t, chain.checkSpent(t, w, 1))
}
