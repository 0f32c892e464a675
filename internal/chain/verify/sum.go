package verify

import (
	"slices"

	"quorate/internal/crypto/field"
	"quorate/internal/crypto/lanes"
)

// point is a point of the curve other than infinity.
type point struct{ x, y field.Element }

// adder is the portable matcher. It sums many lists of points at once.
//
// An affine addition needs one inversion, and any number of inversions cost one plus three
// multiplications each. So each pass halves every list with a single inversion. A lone signature
// takes five or six passes, just as a hundred do, which keeps small batches quick.
type adder struct {
	points  []point
	terms   []term        // queued: they will follow points
	entries []lanes.Point // the terms', while they are fetched
	lists   []list
	pairs   []pair
}

// list is points[start:start+size]. A size of 0 means that its sum is unknown: two
// of its points had the same x, for which the formula doesn't hold.
type list struct{ start, size int }

// term is an entry of a table, or its negation.
type term struct {
	entry  *lanes.Point
	negate bool
}

type pair struct {
	into, from int
	dx, before field.Element // before is the product of all earlier pairs' dx
}

func (a *adder) reset() { a.points, a.terms, a.lists = a.points[:0], a.terms[:0], a.lists[:0] }

// match works out only the key's half again when a check comes back with another key.
func (a *adder) match(tables *keyTables, tries []*check) {
	for _, c := range tries {
		if c.gSum < 0 {
			c.gSum = a.add(generator(), &c.u1)
		}
		c.qSum = a.add(tables.keys[c.key], &c.u2)
	}
	a.run()
	for _, c := range tries {
		c.matched = sumHasX(a.sum(c.gSum), a.sum(c.qSum), field.FromWords(&c.x))
	}
}

// add queues the sum that is k times t's point, and returns its number.
func (a *adder) add(t *lanes.Table, k *lanes.Words) int {
	before, digits := len(a.terms), t.Digits(k)
	for row := range lanes.Rows(t.Width) {
		entry, negate := t.Term(&digits, t.Row(row))
		a.terms = append(a.terms, term{entry, negate})
	}
	a.lists = append(a.lists, list{len(a.points) + before, len(a.terms) - before})
	return len(a.lists) - 1
}

// sum returns a sum after run, or nil if it is unknown.
func (a *adder) sum(number int) *point {
	if l := a.lists[number]; l.size == 1 {
		return &a.points[l.start]
	}
	return nil
}

// run works out every sum that is queued.
func (a *adder) run() {
	a.fetch()
	for {
		product := a.pairUp()
		if len(a.pairs) == 0 {
			return
		}
		inverse := product.Inverse()
		for i := len(a.pairs) - 1; i >= 0; i-- {
			pair := &a.pairs[i]
			p, q := &a.points[pair.into], &a.points[pair.from]
			slope := inverse.Mul(pair.before).Mul(q.y.Sub(p.y))
			inverse = inverse.Mul(pair.dx)
			x := slope.Mul(slope).Sub(p.x).Sub(q.x)
			p.x, p.y = x, p.x.Sub(x).Mul(slope).Sub(p.y)
		}
	}
}

// fetch turns the queued terms into points. Nearly every load misses the cache, and only in a
// loop this bare does the processor wait for many at once.
func (a *adder) fetch() {
	start := len(a.points)
	a.points = slices.Grow(a.points, len(a.terms))[:start+len(a.terms)]
	points := a.points[start:]
	entries := slices.Grow(a.entries[:0], len(a.terms))[:len(a.terms)]
	for i, t := range a.terms {
		entries[i] = *t.entry
	}
	for i, t := range a.terms {
		if points[i] = (point{field.FromWords(&entries[i].X), field.FromWords(&entries[i].Y)}); t.negate {
			points[i].y = field.Element{}.Sub(points[i].y)
		}
	}
	a.terms, a.entries = a.terms[:0], entries
}

// pairUp pairs the upper half of each list with its lower half, and returns the product of the pairs' dx.
func (a *adder) pairUp() field.Element {
	product := field.FromWords(&lanes.Words{1})
	a.pairs = a.pairs[:0]
	for i := range a.lists {
		l := &a.lists[i]
		end := l.start + l.size
		l.size = (l.size + 1) / 2
		for into, from := l.start, l.start+l.size; from < end; into, from = into+1, from+1 {
			dx := a.points[from].x.Sub(a.points[into].x)
			if dx.IsZero() {
				l.size = 0
				break
			}
			a.pairs = append(a.pairs, pair{into, from, dx, product})
			product = product.Mul(dx)
		}
	}
	return product
}

// sumHasX reports whether p + q has this x. It needs no inversion: slope² = x + p.x + q.x is
// multiplied through by dx². It reports false where that formula doesn't hold.
func sumHasX(p, q *point, x field.Element) bool {
	if p == nil || q == nil || p.x == q.x {
		return false
	}
	dx, dy := q.x.Sub(p.x), q.y.Sub(p.y)
	sum := x.Sub(field.Element{}.Sub(p.x).Sub(q.x))
	return sum.Mul(dx).Mul(dx) == dy.Mul(dy)
}
