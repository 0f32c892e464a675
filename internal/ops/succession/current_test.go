package succession

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// fed is a predecessor's ledger whose last entry has all its deposits.
type fed struct {
	heir
	ledger.Ledger
	deposits []bitcoin.Coin
}

func (f fed) Watch(...[]byte) ledger.Ledger { return f }

func (f fed) Follow(_ context.Context, _ ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: []ledger.Entry{{Position: f.totals.Head, Deposits: []ledger.Deposit{{Coins: f.deposits}}}}})
}

func checkSettled(t *testing.T, ss *Statements, old fed) error {
	current, err := ss.CheckCurrent(t.Context(), old, func(int64) {})
	if err != nil {
		return err
	}
	return current.CheckSettled(t.Context())
}

func TestOnlyCoinsThatASignedPaymentCanSpendHoldUpASuccessor(t *testing.T) {
	coinOf := func(id bitcoin.TxID) bitcoin.Coin {
		return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id}, Amount: 1e6}
	}
	spend := func(c bitcoin.Coin, to *charter.Charter) []bitcoin.Template {
		return []bitcoin.Template{{Inputs: []bitcoin.Coin{c}, Outputs: []bitcoin.Output{{Script: to.Wallet().Script(), Amount: c.Amount}}}}
	}
	c, early, late := successorOf(charter.FromFolders), coinOf(bitcoin.TxID{1}), coinOf(bitcoin.TxID{2})
	merge, listed := spend(early, salvaged.Charter), Funding{shortID(early.TxID): true}
	type coins = []bitcoin.Coin
	for name, test := range map[string]struct {
		funding  Funding
		deposits coins
		spends   []bitcoin.Template
		settled  bool
	}{
		"only a later deposit is left": {listed, coins{early, late}, spend(early, c), true},
		"only the later one has moved": {listed, coins{early, late}, spend(late, c), false},
		"the checks list none":         {nil, coins{early, late}, spend(early, c), false},
		"change since the checks":      {listed, coins{early}, merge, false},
		"its own deposit since":        {listed, coins{early, coinOf(merge[0].ID())}, merge, false},
	} {
		ss, found := NewStatements(c, nil), Statement{Original: true, Treasuries: []Checked{{Unpaid: 5000}}, Funding: test.funding}
		ss.addFrom(t, found, 0, 1, 2, 3, 4)
		found.Funding = Funding{shortID(late.TxID): true}
		ss.addFrom(t, found, 5, 6) // too few to decide either way
		if err := checkSettled(t, ss, fed{heir: heir{totals: ledger.Totals{Head: 9, Unspent: 1e6}, spends: test.spends}, deposits: test.deposits}); (err == nil) != test.settled {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALatePaymentHasARequestOnlyIfAllChecksProveIt(t *testing.T) {
	p := handover.Payment{Content: handover.Content{Script: "payee", Amount: 5000}, Treasury: 1}
	for name, test := range map[string]struct {
		first []Late
		want  uint64
	}{"all": {[]Late{{p, 7}}, 7}, "another": {[]Late{{p, 8}}, 0}, "no proof": {[]Late{{p, 0}}, 0}, "unlisted": {nil, 0}} {
		ss := NewStatements(successorOf(charter.FromFolders), nil)
		ss.addFrom(t, Statement{Original: true, Late: test.first}, 0)
		ss.addFrom(t, Statement{Original: true, Late: []Late{{p, 7}, {p, 7}}}, 1, 2, 3, 4)
		current, err := ss.CheckCurrent(t.Context(), fed{}, func(int64) {})
		if got := current.Late()[1]; err != nil || !slices.Equal(got, charter.Assignments{{Request: test.want, Script: "payee", Amount: 5000}}) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestDustThatCanPayNoIDHoldsUpNoSuccessor(t *testing.T) {
	input := bitcoin.Amount(salvaged.Charter.Wallet().InputVSize())
	for amount, settled := range map[bitcoin.Amount]bool{330: true, 330 + input: false} {
		ss := NewStatements(successorOf(charter.FromFolders), nil)
		ss.addFrom(t, Statement{Original: true, Treasuries: []Checked{{Unpaid: 600}}}, 0, 1, 2, 3, 4)
		coins := []bitcoin.Coin{{Amount: amount}, {Outpoint: bitcoin.Outpoint{Index: 1}, Amount: amount}}
		if err := checkSettled(t, ss, fed{heir: heir{totals: ledger.Totals{Head: 9, Unspent: 2 * amount}}, deposits: coins}); (err == nil) != settled {
			t.Errorf("two coins of %d: %v", amount, err)
		}
	}
}

func TestTheTheftOfALaterDepositHoldsUpNoSuccessor(t *testing.T) {
	knownbug.Expect(t, "have the old operators check again")
	ss := NewStatements(successorOf(charter.FromFolders), nil)
	ss.addFrom(t, Statement{Original: true, Treasuries: []Checked{{}}, Funding: Funding{}}, 0, 1, 2, 3, 4)
	late := []bitcoin.Coin{{Amount: 1000}}
	theft := []bitcoin.Template{{Inputs: late, Outputs: []bitcoin.Output{{Script: bitcoin.P2WSH(nil), Amount: 700}}}}
	if err := checkSettled(t, ss, fed{heir: heir{totals: ledger.Totals{Head: 9}, spends: theft}, deposits: late}); err != nil {
		t.Error(err)
	}
}

func TestCoinsThatCannotMoveHoldUpOnlyASuccessorThatCallsAnIDUnpaid(t *testing.T) {
	for name, test := range map[string]struct {
		kind            charter.Salvage
		bitcoin, passes bool
	}{
		"in doubt on Bitcoin":     {charter.InDoubt, true, true},
		"from folders on Bitcoin": {charter.FromFolders, true, false},
		"on the simulated ledger": {charter.InDoubt, false, false},
	} {
		c := *successorOf(test.kind)
		c.Predecessor.Requests = 2
		if test.bitcoin {
			c.Chain = charter.Chain{StartHeight: 1, StartHash: [32]byte{1}, Confirmations: 6}
		}
		ss := NewStatements(&c, nil)
		ss.addFrom(t, Statement{Original: true, Treasuries: []Checked{{Unpaid: 5000}}}, 0, 1, 2, 3, 4)
		current, err := ss.CheckCurrent(t.Context(), fed{heir: heir{totals: ledger.Totals{Head: 9, Unspent: 1e6}}}, func(int64) {})
		require.NoError(t, err, name)
		require.ErrorContains(t, current.CheckSettled(t.Context()), "move the funds first", name)
		if err := current.CheckUnmovable(t.Context()); test.passes {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "salvage it in turn", name)
		}
	}
}
