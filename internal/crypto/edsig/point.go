package edsig

import (
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// term is an affine point in the form that is cheapest to add: y+x, y-x and 2dxy.
type term struct{ yPlusX, yMinusX, xy2d field.Element }

// twiceD is twice the curve's d, which is -121665/121666.
var twiceD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

// invertAll takes one inversion for all (Montgomery's trick). None may be zero, and no point's z is.
func invertAll(elements []field.Element) {
	products := make([]field.Element, len(elements)+1) // of those before each
	products[0].One()
	for i := range elements {
		products[i+1].Multiply(&products[i], &elements[i])
	}
	inverse := new(field.Element).Invert(&products[len(elements)]) // of products[i+1], as i falls
	for i, e := range slices.Backward(elements) {
		elements[i].Multiply(&products[i], inverse)
		inverse.Multiply(inverse, &e)
	}
}

// setTerms converts points.
func setTerms(terms []term, points []edwards25519.Point) {
	scales := make([]field.Element, len(points))
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		scales[i] = *z
	}
	invertAll(scales)
	for i := range points {
		x, y, _, xy := points[i].ExtendedCoordinates()
		scale := &scales[i]
		x.Multiply(x, scale)
		y.Multiply(y, scale)
		terms[i].yPlusX.Add(y, x)
		terms[i].yMinusX.Subtract(y, x)
		terms[i].xy2d.Multiply(xy.Multiply(xy, scale), twiceD)
	}
}

// sum is the point (x/z, y/z), with t = xy/z.
type sum struct{ x, y, z, t field.Element }

func newSum() (s sum) {
	s.y.One()
	s.z.One()
	return s
}

// add adds q, or its negation. The formula is madd-2008-hwcd-3 in the Explicit-Formulas Database, which holds
// for any two points of this curve. It has seven products, where the library's general one has nine.
func (s *sum) add(q *term, negate bool) {
	var a, b, c, d, e, f, g, h field.Element
	plus, minus, less, more := &q.yPlusX, &q.yMinusX, &f, &g
	if negate {
		plus, minus, less, more = minus, plus, more, less
	}
	a.Subtract(&s.y, &s.x)
	b.Add(&s.y, &s.x)
	d.Add(&s.z, &s.z)
	c.Multiply(&s.t, &q.xy2d)
	a.Multiply(&a, minus)
	b.Multiply(&b, plus)
	less.Subtract(&d, &c)
	more.Add(&d, &c)
	e.Subtract(&b, &a)
	h.Add(&b, &a)
	s.z.Multiply(&f, &g)
	s.x.Multiply(&e, &f)
	s.y.Multiply(&g, &h)
	s.t.Multiply(&e, &h)
}

// bytes returns the point's canonical encoding.
func (s *sum) bytes() [32]byte { return s.encode(new(field.Element).Invert(&s.z)) }

// encode is [sum.bytes], given the inverse of z.
func (s *sum) encode(scale *field.Element) [32]byte {
	var x, y field.Element
	encoded := [32]byte(y.Multiply(&s.y, scale).Bytes())
	encoded[31] |= byte(x.Multiply(&s.x, scale).IsNegative() << 7)
	return encoded
}
