package order

import "slices"

// Liars can sign any number of twins, and of blocks whose parents never come. A signer holds such a
// block only on the budget of its author, or of the author of a waiting block that descends from it.
// Who delivered it doesn't matter. So an honest signer's budget pays only for the history of its own
// blocks, and parents.go keeps that small.
const (
	budget    = 48 << 20 // bytes of memory, for each signer
	minCharge = 4 << 10
	// keptEpochs is how long a linked twin is kept, at least, once its place is settled. Until peers
	// have settled it too, they need it to accept this signer's blocks.
	keptEpochs = 16
)

func (b *Block) weight() int { return len(b.Bytes) + b.Decoded }

// charge finds a budget with room for v, and reports whether there is one.
func (o *Orderer) charge(v *vertex) bool {
	payers := o.backers(v)
	for payer := v.Author; payers != 0; payer = payers.After(payer) {
		if o.charged[payer]+v.weight() <= budget {
			o.chargeTo(payer, v)
			return true
		}
		payers = payers.Without(payer)
	}
	return false
}

func (o *Orderer) chargeTo(payer int, v *vertex) {
	v.payer, v.charge = payer, max(v.weight(), minCharge)
	o.charged[payer] += v.charge
}

func (o *Orderer) refund(v *vertex) {
	o.charged[v.payer] -= v.charge
	v.charge = 0
}

// shedTwins drops the oldest twins that the order is done with, from budgets that are filling up.
// A peer that still lacks one is far enough behind to replay the epoch.
func (o *Orderer) shedTwins() {
	o.spare = slices.DeleteFunc(o.spare, func(v *vertex) bool {
		needed := !o.Settled(v.Ref) || v.Round >= o.top || (v.linked || v.stored) && o.horizon() < v.settledIn+keptEpochs
		if !v.gone && !needed && o.charged[v.payer] > budget/8 {
			o.drop(v)
			v.Block = &Block{Ref: v.Ref} // its children still point to v
		}
		return v.gone
	})
}
