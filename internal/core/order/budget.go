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

// stuck reports whether v may be what the rounds stand still for. Liars can't stop them while a quorum is connected.
func (o *Orderer) stuck(now time.Time, v *vertex) bool {
	return (o.last > o.top || o.lastAt.IsZero()) && o.top > 0 && now.Sub(o.peek(o.top).quorumAt) >= crowdedWait && v.Round <= o.top+1
}

// charge finds a budget with room for v, and reports whether there is one: its author's, or else the
// emptiest of its backers'.
//
// A signer that needs a liar's block for its quorum builds on it, whatever lies behind it, and its peers then
// need all that too. The liars may have filled their own budgets there. So while the rounds stand still,
// the room grows with the backers, since the honest signer adds one. Two backers each get the plain budgets
// of all liars on top of their own. More than liars can muster share a common budget as large as all of theirs.
// The first block of a place needs no second backer: an honest signer's own has none, and shares the budget
// that its history has filled.
//
// That is not always enough. A backer may be shown to one signer alone, and each signer other history.
func (o *Orderer) charge(now time.Time, v *vertex, twin bool) bool {
	o.relieve(now)
	payer, backers, liars := v.Author, o.backers(v), o.group.size()-o.group.Quorum
	if o.charged[payer]+v.toll() > budget {
		for backer := range backers.All() {
			if o.charged[backer] < o.charged[payer] {
				payer = backer
			}
		}
	}
	if twin && backers.Len() < 2 || !o.stuck(now, v) {
		return o.chargeWithin(payer, v, budget, 0)
	}
	room, places := (1+liars)*budget, int(o.top+2-min(o.Floor(), o.top))*liars
	return backers.Len() > liars && o.chargeWithin(o.nobody(), v, liars*room, liars*places) || o.chargeWithin(payer, v, room, places)
}

// chargeWithin charges v if it fits the room, or is one of so many blocks beyond that: the liars may have
// filled each place that they skipped with one of the largest. stow.go bounds their memory.
func (o *Orderer) chargeWithin(payer int, v *vertex, room, beyond int) bool {
	charge := v.toll()
	if o.charged[payer]+charge > room {
		charge = max(charge, allowance)
	}
	if o.charged[payer]+charge > room+beyond*allowance {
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
