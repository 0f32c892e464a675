package order

import "slices"

// Foresee guesses the next epoch from its supporters, a round before that can be decided. It changes nothing.
func (o *Orderer) Foresee() (Epoch, bool) {
	if o.top <= o.next {
		return Epoch{}, false
	}
	likely := make([]*vertex, o.group.size())
	o.visit++
	for _, v := range o.peek(o.next + 1).vertices {
		for _, p := range v.parents {
			if p.Round == o.next && o.count(p) == o.group.Quorum {
				likely[p.Author] = p
			}
		}
	}
	e := o.collect(func(author int) *vertex { return likely[author] })
	for _, b := range e.Blocks {
		row := o.round(b.Round)
		row.ordered = row.ordered.Without(b.Author)
	}
	return e, !slices.ContainsFunc(e.Blocks, (*Block).stowed)
}
