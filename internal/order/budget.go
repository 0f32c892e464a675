package order

import "time"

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

// toll returns what b takes of a budget.
func (b *Block) toll() int { return max(b.weight(), minCharge) }

// room returns how much a budget may hold for v's sake.
//
// A signer that needs a liar's block for its quorum builds on it, however long a chain of skipped rounds
// lies behind it, and its peers then need that whole chain too. They fetch it newest first, and none of it
// is complete before the last. So while the rounds stand still, the history of another author's block may
// take what the places of all liars can hold. Liars can't stop the rounds while a quorum is connected.
// There each block counts as one of the largest, which bounds their number. stow.go bounds their memory.
func (o *Orderer) room(now time.Time, v *vertex) int {
	stuck := (o.last > o.top || o.lastAt.IsZero()) && o.top > 0 && now.Sub(o.peek(o.top).quorumAt) >= crowdedWait
	if !stuck || v.Round > o.top+1 || o.backers(v).Len() < 2 {
		return budget
	}
	return budget + int(o.top+2-min(o.Floor(), o.top))*(o.group.size()-o.group.Quorum)*allowance
}

// charge finds a budget with room for v, and reports whether there is one: its author's, or else the
// emptiest of its backers'.
func (o *Orderer) charge(now time.Time, v *vertex) bool {
	o.relieve(now)
	payer := v.Author
	if o.charged[payer]+v.toll() > budget {
		for backer := range o.backers(v).All() {
			if o.charged[backer] < o.charged[payer] {
				payer = backer
			}
		}
	}
	charge := v.toll()
	if o.charged[payer]+charge > budget {
		charge = max(charge, allowance)
	}
	if o.charged[payer]+charge > o.room(now, v) {
		return false
	}
	o.chargeTo(payer, v, charge)
	return true
}

func (o *Orderer) chargeTo(payer int, v *vertex, charge int) {
	v.payer, v.charge = payer, charge
	o.charged[payer] += v.charge
}

func (o *Orderer) refund(v *vertex) {
	o.charged[v.payer] -= v.charge
	v.charge = 0
}
