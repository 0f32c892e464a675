package salvage_test

import (
	"context"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// purse is a ledger that has coins, and takes any transaction.
type purse struct {
	ledger.Ledger
	coins []salvage.Coin
	txs   [][]byte
}

func (p *purse) unspent(_ context.Context, each func(salvage.Coin)) error {
	for _, c := range p.coins {
		each(c)
	}
	return nil
}

func (p *purse) Submit(_ context.Context, txs [][]byte) ([]ledger.Result, error) {
	p.txs = txs
	return make([]ledger.Result, len(txs)), nil
}

// moving returns a 2-of-3 group with 300 coins and some dust, and a maker of its empty moves.
func moving() (*chartertest.Group, *purse, func(rate bitcoin.Amount) *salvage.Move) {
	g, p := chartertest.New(2, 3), new(purse)
	successor := chartertest.New(3, 3, func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 5, g.Charter.Address() }).Charter
	for i, amount := range append(slices.Repeat([]bitcoin.Amount{1e5}, 300), 200) {
		p.coins = append(p.coins, salvage.Coin{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}, Index: uint32(i)}, Amount: amount}})
	}
	return g, p, func(rate bitcoin.Amount) *salvage.Move { return must(salvage.NewMove(g.Committee, successor, rate)) }
}

func TestAMoveSpendsEachCoinThatIsWorthItOnce(t *testing.T) {
	g, p, empty := moving()
	move := empty(2)
	must(0, move.Choose(t.Context(), p.unspent))
	for _, member := range []int{2, 2, 0, 1} {
		must(0, move.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
		file := move.Bytes()
		move = empty(2)
		must(0, move.Read(file))
	}
	must(0, move.Submit(t.Context(), p))
	spent, sent := map[bitcoin.Outpoint]bool{}, bitcoin.Amount(0)
	for _, raw := range p.txs {
		tx := must(bitcoin.ParseTx(raw))
		for _, in := range tx.Inputs {
			spent[in.Outpoint] = true
		}
		sent += tx.Outputs[0].Amount
	}
	if coins, received, fees := move.Figures(); len(p.txs) != 3 || len(spent) != 300 || coins != 300 || received != sent || received+fees != 300e5 {
		t.Errorf("%d transactions spend %d coins and send %d; the figures are %d, %d and %d", len(p.txs), len(spent), sent, coins, received, fees)
	}
}

// slowNode gives no answer to a call with many inputs.
type slowNode struct{ ledger.Ledger }

func (slowNode) Submit(_ context.Context, txs [][]byte) ([]ledger.Result, error) {
	inputs := 0
	for _, raw := range txs {
		inputs += len(must(bitcoin.ParseTx(raw)).Inputs)
	}
	if inputs > 1000 {
		return nil, ledger.ErrNoAnswer
	}
	return make([]ledger.Result, len(txs)), nil
}

func TestALargeMoveGoesToTheNodeInSmallCalls(t *testing.T) {
	g, p, empty := moving()
	for i := range uint32(800) {
		p.coins = append(p.coins, salvage.Coin{Coin: bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{2}, Index: i}, Amount: 1e5}})
	}
	move := empty(2)
	must(0, move.Choose(t.Context(), p.unspent))
	for member := range 2 {
		must(0, move.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
	}
	if err := move.Submit(t.Context(), slowNode{}); err != nil {
		t.Error(err)
	}
}

func TestNoOperatorSignsAMoveOnTheFilesWord(t *testing.T) {
	g, p, empty := moving()
	move := empty(2)
	must(0, move.Choose(t.Context(), p.unspent))
	must(0, move.Sign(t.Context(), p.unspent, 2, g.Keys[2].Wallet))
	file := move.Bytes()
	wantAdvice(t, empty(3).Read(file), "at this fee rate")
	wantAdvice(t, empty(2).Read(file[:len(file)-1]), "damaged")
	file[len(file)-1]++
	wantAdvice(t, empty(2).Read(file), "is wrong")
	p.coins[7].Amount++
	wantAdvice(t, move.Sign(t.Context(), p.unspent, 0, g.Keys[0].Wallet), "only 299")
}

// No one of these coins pays for a transaction. Left behind, they could pay an unpaid id together.
func TestAMoveTakesSmallCoinsTogether(t *testing.T) {
	_, p, empty := moving()
	p.coins = p.coins[:257]
	for i := range p.coins {
		p.coins[i].Amount = 400
	}
	move := empty(1)
	if err := move.Choose(t.Context(), p.unspent); err != nil {
		t.Fatal(err)
	}
	if coins, _, _ := move.Figures(); coins != 256 { // the last would go alone
		t.Errorf("it takes %d coins", coins)
	}
	must(0, empty(1).Read(move.Bytes()))
}

// At a rate of 1, a fee for smaller inputs would be under what Bitcoin's nodes relay.
func TestAMovePaysForTheLargerInputsOfDepositAddresses(t *testing.T) {
	g, p, empty := moving()
	for i := range p.coins {
		p.coins[i].Address = uint32(i + 1)
	}
	move := empty(1)
	must(0, move.Choose(t.Context(), p.unspent))
	if coins, _, fees := move.Figures(); int(fees) < coins*(g.Charter.Wallet().Of(0, true).InputVSize()-1) {
		t.Errorf("%d coins pay %d", coins, fees)
	}
	p.coins[7].Address++
	wantAdvice(t, move.Sign(t.Context(), p.unspent, 0, g.Keys[0].Wallet), "only 300")
}

func TestAMoveReadsBackACoinOnEachKindOfAddress(t *testing.T) {
	g, p, empty := moving()
	p.coins[0].Address, p.coins[1].Address = bitcoin.ChildZero, charter.MaxAddresses
	p.coins[2].Treasury, p.coins[3].Treasury, p.coins[3].Address = 1, charter.MaxTreasuries-1, 7
	move := empty(1)
	must(0, move.Choose(t.Context(), p.unspent))
	must(0, move.Sign(t.Context(), p.unspent, 0, g.Keys[0].Wallet))
	if err := empty(1).Read(move.Bytes()); err != nil {
		t.Error(err)
	}
}

func TestEachTreasurysCoinsMoveToItsOwnNumber(t *testing.T) {
	g, p, _ := moving()
	successor := chartertest.New(3, 3, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor = 5, charter.Predecessor{Address: g.Charter.Address(), Treasuries: 3}
	}).Charter
	p.coins = p.coins[:8]
	for i := range p.coins {
		p.coins[i].Treasury = uint32(i % 4)
	}
	move := must(salvage.NewMove(g.Committee, successor, 1))
	must(0, move.Choose(t.Context(), p.unspent))
	for member := range 2 {
		must(0, move.Sign(t.Context(), p.unspent, member, g.Keys[member].Wallet))
	}
	if must(0, move.Submit(t.Context(), p)); len(p.txs) != 4 {
		t.Fatalf("%d transactions", len(p.txs))
	}
	for from, to := range []uint32{0, 1, 2, 0} { // the successor has no treasury 3
		tx := must(bitcoin.ParseTx(p.txs[from]))
		if len(tx.Inputs) != 2 || int(tx.Inputs[0].Index) != from || !tx.Outputs[0].Pays(successor.Wallet().Of(to, false).Script()) {
			t.Errorf("treasury %d's coins go in %+v", from, tx)
		}
	}
}

// The coins of several treasuries move only to a group that runs, which a salvaged successor never does again.
func TestFundsCanMovePastADeadSuccessor(t *testing.T) {
	first := newGroup(latest)
	first.grow(1)
	second := first.succeed(t, first.original(), nil)
	third := second.succeed(t, second.original(), nil)
	must(salvage.NewMove(first.Group.Committee, second.Group.Charter, 1))
	if _, err := salvage.NewMove(first.Group.Committee, third.Group.Charter, 1); err != nil {
		t.Errorf("the funds stay behind: %v", err)
	}
	if _, err := salvage.NewMove(third.Group.Committee, second.Group.Charter, 1); err == nil {
		t.Error("they can move to an earlier group")
	}
}
