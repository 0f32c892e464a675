package lanes

import "encoding/binary"

const (
	lanes = 8
	// vecs is how many are worked on together. More hide the multiplier's latency, until they outgrow the L1 cache.
	vecs = 16
	// MaxBatch is the most points in one call.
	MaxBatch = lanes * vecs

	limbBits = 52
	low52    = 1<<limbBits - 1
)

// Words is a number below 2^256, lowest word first.
type Words = [4]uint64

// limbs is a number in base 2^52, lowest limb first.
//
// Every limb is below 2^52 between any two kernels, because the multiplier ignores higher bits.
// So a number is below 2^260, a little over 16p for the prime p. It stands for its remainder
// modulo p, and only canonical reduces it fully. A product is below 2^256 + 2^213, which is under 1.01p.
type limbs [5]uint64

// vec is eight numbers, by limb and then by lane.
type vec [5][lanes]uint64

// batch is MaxBatch numbers.
type batch [vecs]vec

// prime holds the first multiples of p = 2^256 - 2^32 - 977. Adding one keeps a difference positive.
var prime = func() (multiples [7]limbs) {
	p := limbs{1<<limbBits - 1<<32 - 977, low52, low52, low52, 1<<48 - 1}
	for m := range multiples {
		var carry uint64
		for i := range p {
			carry += uint64(m) * p[i]
			multiples[m][i], carry = carry&low52, carry>>limbBits
		}
	}
	return multiples
}()

func vecsFor(count int) int { return (count + lanes - 1) / lanes }

// WordsOf reads 32 big-endian bytes.
func WordsOf(b *[32]byte) Words {
	be := binary.BigEndian
	return Words{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b[:])}
}

func split(w Words) limbs {
	return limbs{w[0] & low52, (w[0]>>52 | w[1]<<12) & low52, (w[1]>>40 | w[2]<<24) & low52, (w[2]>>28 | w[3]<<36) & low52, w[3] >> 16}
}

// put writes a number below 2^256 as big-endian bytes.
func (l limbs) put(b *[32]byte) {
	be := binary.BigEndian
	be.PutUint64(b[24:], l[0]|l[1]<<52)
	be.PutUint64(b[16:], l[1]>>12|l[2]<<40)
	be.PutUint64(b[8:], l[2]>>24|l[3]<<28)
	be.PutUint64(b[:], l[3]>>36|l[4]<<16)
}

// canonical returns a number below 2p, such as a product, modulo p. It has no branch.
func (l limbs) canonical() limbs {
	var less limbs
	var borrow int64
	for i := range l {
		borrow += int64(l[i]) - int64(prime[1][i])
		less[i], borrow = uint64(borrow)&low52, borrow>>limbBits
	}
	for i := range l { // borrow is all ones if l is below p, and otherwise zero
		l[i] = l[i]&uint64(borrow) | less[i]&^uint64(borrow)
	}
	return l
}

func (b *batch) get(i int) limbs {
	v, lane := &b[uint(i)/lanes], uint(i)%lanes
	return limbs{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
}

func (b *batch) set(i int, l limbs) {
	v, lane := &b[uint(i)/lanes], uint(i)%lanes
	v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane] = l[0], l[1], l[2], l[3], l[4]
}

// fill sets every number of the first n vecs.
func (b *batch) fill(n int, l limbs) {
	for lane := range lanes {
		b.set(lane, l)
	}
	for i := 1; i < n; i++ {
		b[i] = b[0]
	}
}

// invert replaces the first n vecs by their inverses, with one exponentiation and three products
// each (Montgomery's trick). A zero makes zeros of its whole lane.
func (b *batch) invert(n int, scratch *batch) {
	products := scratch // of b[:i+1]
	products[0] = b[0]
	for i := 1; i < n; i++ {
		mul(&products[i], &products[i-1], &b[i], 1)
	}
	inverse := &products[n-1] // of b[:i+1], as i falls
	inverse.invert()
	for i := n - 1; i > 0; i-- {
		own := &products[i-1]
		mul(own, own, inverse, 1)
		mul(inverse, inverse, &b[i], 1)
		b[i] = *own
	}
	b[0] = *inverse
}

// invert raises v to p - 2. From the top, that is 223 ones, a zero, 22 ones, and 0000101101.
func (v *vec) invert() {
	// join returns the power whose exponent is high's, moved up by some bits, plus low's.
	join := func(high vec, bits int, low *vec) vec {
		for range bits {
			sqr(&high, &high, 1)
		}
		mul(&high, &high, low, 1)
		return high
	}
	ones2 := join(*v, 1, v)
	ones3 := join(ones2, 1, v)
	ones11 := join(join(join(ones3, 3, &ones3), 3, &ones3), 2, &ones2)
	ones22 := join(ones11, 11, &ones11)
	ones44 := join(ones22, 22, &ones22)
	ones88 := join(ones44, 44, &ones44)
	ones223 := join(join(join(ones88, 88, &ones88), 44, &ones44), 3, &ones3)
	*v = join(join(join(join(ones223, 23, &ones22), 5, v), 3, &ones2), 2, v)
}
