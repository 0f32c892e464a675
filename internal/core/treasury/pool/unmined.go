package pool

import (
	"slices"

	"quorate/internal/base/bitcoin"
)

// On Bitcoin an output is Submitted only while its transaction is in a block. These calls deal with the others.

// Retract undoes [Pool.Submit] for an unspent output.
func (p *Pool) Retract(ref Ref, value bitcoin.Amount) {
	s := p.count(value, Submitted, Planned, -1)
	s.submitted = slices.DeleteFunc(slices.Clone(s.submitted), func(r Ref) bool { return r == ref })
}

// TakePlanned removes an unspent output that is at the stage Planned.
func (p *Pool) TakePlanned(ref Ref) bitcoin.Coin {
	c := p.outputs.Spend(ref)
	p.count(c.Amount, Planned, stages, -1)
	return c
}
