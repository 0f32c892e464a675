package order

import (
	"quorate/internal/base/invariant"
)

// Liars can sign any number of twins, and of blocks whose parents never come. A signer holds such a
// block only on the budget of its author, or of the author of a waiting block that descends from it.
// Who delivered it doesn't matter. So an honest signer's budget pays only for the history of its own
// blocks, and parents.go keeps that small.
const (
	budget = 48 << 20 // bytes of memory, for each signer
	// minCharge bounds the number of blocks on a budget, and with it their wants and every loop over them.
	minCharge = 32 << 10
)

func (b *Block) weight() int { return len(b.Bytes) + b.Decoded }

// budgetCost returns what b takes of a budget.
func (b *Block) budgetCost() int { return max(b.weight(), minCharge) }

// budgets counts what is held on each signer's budget.
//
// Invariant: a budget's count is the sum of the charges of the blocks on it, and a block is on one at most.
type budgets struct {
	group   *Group
	charged []int // by signer, and then for nobody: bytes
}

func newBudgets(g *Group) *budgets { return &budgets{group: g, charged: make([]int, g.size()+1)} }

// charge finds a budget with room for v, and reports whether there is one: its author's, or else the
// emptiest of its backers'. stuck says that the rounds may stand still for v, and open in how many rounds
// a block can still be ordered.
//
// A signer that needs a liar's block for its quorum builds on it, whatever lies behind it, and its peers then
// need all that too. The liars may have filled their own budgets there. So while the rounds stand still,
// the room grows with the backers, since the honest signer adds one. Two backers each get the plain budgets
// of all liars on top of their own. More than liars can muster share a common budget as large as all of theirs.
// The first block of a place needs no second backer: an honest signer's own has none, and shares the budget
// that its history has filled.
//
// That is not always enough. A backer may be shown to one signer alone, and each signer other history.
func (bs *budgets) charge(v *vertex, backers Set, twin, stuck bool, open int) bool {
	payer, liars := v.Author, bs.group.absentees()
	if bs.charged[payer]+v.budgetCost() > budget {
		for backer := range backers.All() {
			if bs.charged[backer] < bs.charged[payer] {
				payer = backer
			}
		}
	}
	if twin && backers.Len() < 2 || !stuck {
		return bs.chargeWithin(payer, v, budget, 0)
	}
	room, places := (1+liars)*budget, open*liars
	return backers.Len() > liars && bs.chargeWithin(bs.group.nobody(), v, liars*room, liars*places) || bs.chargeWithin(payer, v, room, places)
}

// chargeWithin charges v if it fits the room, or is one of so many blocks beyond that: the liars may have
// filled each place that they skipped with one of the largest. stow.go bounds their memory.
func (bs *budgets) chargeWithin(payer int, v *vertex, room, beyond int) bool {
	charge := v.budgetCost()
	if bs.charged[payer]+charge > room {
		charge = max(charge, allowance)
	}
	if bs.charged[payer]+charge > room+beyond*allowance {
		return false
	}
	bs.chargeTo(payer, v, charge)
	return true
}

func (bs *budgets) chargeTo(payer int, v *vertex, charge int) {
	invariant.Assert(v.charge == 0, "a block is on one budget at most")
	v.payer, v.charge = payer, charge
	bs.charged[payer] += v.charge
}

func (bs *budgets) refund(v *vertex) {
	bs.charged[v.payer] -= v.charge
	v.charge = 0
	invariant.Assert(bs.charged[v.payer] >= 0, "a budget gets back only what it was charged")
}
