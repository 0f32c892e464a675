package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// OnlyFloor returns the [Payload.FeeRate] of an author whose node has no estimate, and takes no rate below floor.
//
// It is negative. Plans before 7 take that for unknown, and no program takes it for 0, which says that the author has
// no ledger. A field of its own would make blocks that release 0.6.0 refuses.
func OnlyFloor(floor bitcoin.Amount) bitcoin.Amount { return -floor }

func (g *agreement) rateIn(p *Payload) bitcoin.Amount {
	if g.has(floorsCount) {
		return p.FeeRate
	}
	return max(p.FeeRate, 0)
}

// raiseToFloors raises the advice to a rate that most nodes take. A node takes its own estimate, so that stands in for its floor,
// and this changes nothing while all have one. Liars can't raise the advice past what an honest node has said.
func (m *market) raiseToFloors(c *charter.Charter) {
	taken := make([]bitcoin.Amount, 0, charter.MaxSize)
	for _, rate := range m.rates {
		taken = append(taken, max(rate, -rate))
	}
	if known := countKnown(taken); known > c.Liars() {
		m.advice = max(m.advice, charter.NthHighest(taken, max(known/2+1, c.WeakQuorum())))
	}
}
