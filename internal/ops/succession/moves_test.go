package succession

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestOnlyASpendThatTheGroupCannotHavePlannedIsAMove(t *testing.T) {
	c := successorOf(charter.FromFolders)
	homes := Homes(c, 2)
	for name, test := range map[string]struct {
		to       string
		sequence uint32
		moved    bool
	}{
		"a move":                     {homes[0], 0, true},
		"a move of treasury 1":       {homes[1], 0, true},
		"a wallet's move":            {homes[0], 0xfffffffd, true},
		"a request that paid a home": {homes[0], 0x80000007, false},
		"the group's own sweep":      {homes[0], ledger.Hops(1).Sequence(), false},
		"a payment with no tag":      {string(bitcoin.P2WSH(nil)), 0, false},
	} {
		spend := bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: []byte(test.to), Amount: 5000}}, Sequence: test.sequence}
		err := CheckMoved(t.Context(), heir{totals: ledger.Totals{Head: 9}, spends: []bitcoin.Template{spend}}, c, homes)
		if _, unmoved := errors.AsType[Unmoved](err); unmoved == test.moved || !unmoved && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	require.Equal(t, Unmoved(salvaged.Charter.Address()), CheckMoved(t.Context(), heir{}, c, homes), "a group that never had a coin")
}

func TestEveryGroupInARowOfSalvagesMustHaveMoved(t *testing.T) {
	listed := map[string]*charter.Charter{}
	line := []*charter.Charter{chartertest.New(2, 2).Charter}
	for i, kind := range []charter.Salvage{charter.InDoubt, "", charter.FromFolders, charter.InDoubt} {
		before := line[i]
		listed[before.Address()] = before
		line = append(line, chartertest.New(3+i, 3+i, func(c *charter.Charter) {
			c.PlanVersion = charter.FirstSalvagePlan
			c.Predecessor = charter.Predecessor{Address: before.Address(), Salvage: kind, Earlier: before.Predecessor.Lineage()}
		}).Charter)
	}
	homesBy := func(c *charter.Charter) (map[*charter.Charter]int, error) {
		found := map[*charter.Charter]int{}
		return found, Salvaged(c, func(address string) *charter.Charter { return listed[address] }, func(heir *charter.Charter, homes []string) error {
			found[heir] = len(homes)
			return nil
		})
	}
	found, err := homesBy(line[4])
	require.NoError(t, err)
	require.Equal(t, map[*charter.Charter]int{line[4]: 1, line[3]: 2}, found)

	clear(listed)
	_, err = homesBy(line[4])
	require.ErrorContains(t, err, "list the treasury "+line[3].Address())
	found, err = homesBy(line[1])
	require.NoError(t, err, "a first successor needs no other charter")
	require.Len(t, found, 1)
}

func TestAHandoverIsFinalOnceItsGroupHasTheFundsOrHasPaid(t *testing.T) {
	c := successorOf(charter.FromFolders)
	spent := func(to []byte, sequence uint32) heir {
		spend := bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: to, Amount: 5000}}, Sequence: sequence}
		return heir{totals: ledger.Totals{Head: 9}, spends: []bitcoin.Template{spend}}
	}
	other := bitcoin.P2WSH(nil)
	for name, test := range map[string]struct {
		old, own heir
		final    bool
	}{
		"nothing":             {heir{}, heir{}, false},
		"a move":              {spent(c.Wallet().Script(), 0), heir{}, true},
		"a theft":             {spent(other, 0), heir{}, false},
		"a stranger's coin":   {heir{}, heir{totals: ledger.Totals{Head: 9, Unspent: 5000}}, false},
		"its own payment":     {heir{}, spent(other, 0x80000007), true},
		"a move of its coins": {heir{}, spent(other, 0), false},
	} {
		final, err := IsFinal(t.Context(), test.old, test.own, c)
		require.NoError(t, err, name)
		require.Equal(t, test.final, final, name)
	}
}

func TestAPredecessorWhoseEndIsUnknownMustHaveMovedOrSwept(t *testing.T) {
	c := chartertest.New(3, 3, func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 5, salvaged.Charter.Address() }).Charter
	check := func(spends ...bitcoin.Template) error {
		return Salvaged(c, func(string) *charter.Charter { return nil }, func(of *charter.Charter, homes []string) error {
			return CheckMoved(t.Context(), heir{totals: ledger.Totals{Head: 9}, spends: spends}, of, homes)
		})
	}
	toHome := func(sequence uint32) bitcoin.Template {
		return bitcoin.Template{Inputs: make([]bitcoin.Coin, 1), Outputs: []bitcoin.Output{{Script: c.Wallet().Script(), Amount: 5000}}, Sequence: sequence}
	}
	require.ErrorAs(t, check(), new(Unmoved))
	require.ErrorAs(t, check(toHome(0x80000007)), new(Unmoved), "a request paid that")
	require.NoError(t, check(toHome(0)))
	require.NoError(t, check(toHome(ledger.Hops(1).Sequence())))
}
