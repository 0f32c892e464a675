package succession

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// witnessed is a history that keeps witnesses, as Bitcoin's does.
type witnessed []ledger.Transaction

func (w witnessed) Totals(context.Context, []byte) (ledger.Totals, error) {
	return ledger.Totals{Head: uint64(len(w))}, nil
}

func (w witnessed) Transactions(_ context.Context, _ []byte, _, _ uint64, each func(ledger.Transaction) error) (err error) {
	for i := 0; i < len(w) && err == nil; i++ {
		err = each(w[i])
	}
	return err
}

func TestTheDisksOfEveryEraMustSeeASpendThatTheyDidNotPlan(t *testing.T) {
	chain, err := charter.ParseChain("1:"+strings.Repeat("ab", 32), charter.DefaultConfirmations)
	require.NoError(t, err)
	onBitcoin := func(c *charter.Charter) { c.PlanVersion, c.Chain = 7, chain }
	g := chartertest.New(3, 4, onBitcoin).WithNewWallet(0).WithNewWallet(1)
	present, successor := g.Committee.Wallet(), string(bitcoin.P2WSH(nil))
	homes, key := ledger.HomesOf(present, 1, 1)[0], chartertest.Stranger("any").Wallet
	spending := func(sequence uint32, to string, wallets ...int) ledger.Transaction {
		tx := &bitcoin.Template{Treasury: 1, Sequence: sequence, Outputs: []bitcoin.Output{{Script: []byte(to), Amount: 5000}}}
		for i, wallet := range wallets {
			tx.Inputs = append(tx.Inputs, bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: uint32(i)}, Address: bitcoin.Place{Index: 3}.In(wallet).Index, Amount: 9000})
		}
		signatures := present.Sign(key, tx)
		return ledger.Transaction{Treasury: 1, Raw: present.Assemble(tx, [][]bitcoin.Signature{signatures, signatures, signatures, nil})}
	}
	move := func(wallets ...int) ledger.Transaction { return spending(0, successor, wallets...) }
	payment := func(change int, wallets ...int) ledger.Transaction {
		return spending(0x80000007, homes[change], wallets...)
	}
	const none = -1
	for name, test := range map[string]struct {
		history           witnessed
		destroyed, unseen int
	}{
		"a move of the oldest wallet":         {witnessed{move(0)}, 0, none},
		"a move of all":                       {witnessed{move(2, 1, 0)}, 0, none},
		"a move of the later ones":            {witnessed{move(1, 2)}, 0, 0},
		"with the first keys destroyed":       {witnessed{move(1, 2)}, 1, none},
		"with only the first keys destroyed":  {witnessed{move(2)}, 1, 1},
		"payments within each wallet":         {witnessed{payment(0, 0), payment(1, 1), move(2)}, 0, 0},
		"a payment whose change is a later's": {witnessed{payment(1, 0), move(2)}, 0, 1},
		"such a payment in each era":          {witnessed{payment(1, 0), payment(2, 1), move(2)}, 0, none},
		"one that passes over a wallet":       {witnessed{payment(2, 0), move(2)}, 0, none},
		"a sweep to a later wallet":           {witnessed{spending(ledger.Hops(1).Sequence(), homes[2], 0), move(2)}, 0, 0},
	} {
		var want error
		if test.unseen != none {
			want = Unseen{g.Charter.Address(), test.unseen}
		}
		require.Equal(t, want, CheckSeen(t.Context(), test.history, g.Committee, []string{successor}, test.destroyed), name)
	}
}
