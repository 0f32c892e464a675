package bitcoin

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/btcsuite/btcd/btcec/v2"
	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/crypto/lanes"
)

// markerRoot is BIP 341's point H. Its x is the hash of the generator, so nobody knows its secret.
var markerRoot = PublicKey([]byte("\x02\x50\x92\x9b\x74\xc1\xa0\x49\x54\xb7\x8b\x4b\x60\x35\xe9\x7a\x5e" +
	"\x07\x8a\x5a\x0f\x28\xec\x96\xd5\x47\xbf\xee\x9a\xce\x80\x3a\xc0"))

var rootPoint = sync.OnceValue(func() (p curve.G1Affine) {
	root, err := btcec.ParsePubKey(markerRoot[:])
	if err != nil {
		panic("bitcoin: the markers' root is not on the curve: " + err.Error())
	}
	p.X.SetBigInt(root.X())
	p.Y.SetBigInt(root.Y())
	return p
})

// A tweak is written in signed digits of digitBits, each of which costs one addition.
const (
	digitBits = 12
	digits    = 256/digitBits + 1
	maxDigit  = 1 << (digitBits - 1)
)

// digitMultiples has v * 2^(digitBits*i) * G at [i][v]. It takes 3 MB.
var digitMultiples = sync.OnceValue(func() *[digits][]curve.G1Affine {
	_, step := curve.Generators()
	table, row := new([digits][]curve.G1Affine), make([]curve.G1Jac, maxDigit+1)
	row[0].FromAffine(&curve.G1Affine{})
	for i := range table {
		for v := 1; v <= maxDigit; v++ {
			row[v].Set(&row[v-1]).AddMixed(&step)
		}
		table[i] = curve.BatchJacobianToAffineG1(row)
		step.Double(&table[i][maxDigit])
	}
	return table
})

// signedDigits returns those of a tweak, from the lowest.
func signedDigits(tweak *fr.Element) (signed [digits]int) {
	var words [fr.Limbs + 1]uint64
	*(*[fr.Limbs]uint64)(words[:]) = tweak.Bits()
	carry := 0
	for i := range signed {
		word, shift := i*digitBits/64, i*digitBits%64
		v := int((words[word]>>shift|words[word+1]<<(64-shift))%(2*maxDigit)) + carry
		carry = (v + maxDigit - 1) >> digitBits
		signed[i] = v - carry<<digitBits
	}
	return signed
}

// VectorMarkers has the whole process derive addresses with package lanes, at a quarter of the cost in bulk. It is off by default
// because nobody outside the project has audited that code, and a deposit to a wrong address is lost. It goes on with
// vector signing, and where no real money is at stake. See journal/markers-by-the-library.md.
//
// The markers of inputs always come from the lanes. A wrong one could only give a transaction that the ledger refuses.
var VectorMarkers atomic.Bool

// leastForLanes is the least markers for which the lanes are quicker.
const leastForLanes = 4

// tweakRoot returns H + tweak * G for each tweak. All of it is public, so none need take constant time.
func tweakRoot(tweaks []fr.Element, inLanes bool) []PublicKey {
	keys := make([]PublicKey, 0, len(tweaks))
	for some := range slices.Chunk(tweaks, lanes.MaxBatch) {
		var points []curve.G1Affine
		if inLanes && lanes.Available && len(some) >= leastForLanes {
			points = tweakInLanes(some)
		}
		if points == nil {
			points = tweakByTable(some)
		}
		for i := range points {
			key, x := PublicKey{2 + byte(points[i].Y.Bits()[0]&1)}, points[i].X.Bytes()
			copy(key[1:], x[:])
			keys = append(keys, key)
		}
	}
	return keys
}

func tweakByTable(tweaks []fr.Element) []curve.G1Affine {
	sums := make([]curve.G1Jac, len(tweaks))
	for i := range tweaks {
		sums[i] = tweaked(&tweaks[i])
	}
	return curve.BatchJacobianToAffineG1(sums)
}

// tweaked returns H + tweak * G, by the library's additions.
func tweaked(tweak *fr.Element) (sum curve.G1Jac) {
	root, multiples, signed := rootPoint(), digitMultiples(), signedDigits(tweak)
	var terms [digits]curve.G1Affine
	for j, v := range signed { // first and alone, so that the waits for memory overlap
		terms[j] = multiples[j][max(v, -v)]
	}
	sum.FromAffine(&root)
	for j, v := range signed {
		if v < 0 {
			terms[j].Neg(&terms[j])
		}
		sum.AddMixed(&terms[j])
	}
	return sum
}

// lanesMultiples is the lanes' own table of the generator, in 832 KiB.
var lanesMultiples = sync.OnceValue(func() *lanes.Table {
	_, g := curve.Generators()
	return lanes.NewTable(g, 10, func() {})
})

// adder is the working memory of [tweakInLanes].
type adder struct {
	lanes.Sums // first, so that it is aligned
	digits     [lanes.MaxBatch]lanes.Digits
	sums       [lanes.MaxBatch]lanes.Affine
}

var adders = sync.Pool{New: func() any { return new(adder) }}

// tweakInLanes returns nil unless the library agrees with the results.
func tweakInLanes(tweaks []fr.Element) []curve.G1Affine {
	a, root, table := adders.Get().(*adder), rootPoint(), lanesMultiples()
	defer adders.Put(a)
	digits, sums, points := a.digits[:len(tweaks)], a.sums[:len(tweaks)], make([]curve.G1Affine, len(tweaks))
	for i := range tweaks {
		words := tweaks[i].Bits()
		digits[i] = table.Digits(&words)
	}
	a.Add(sums, &lanes.Affine{X: root.X.Bytes(), Y: root.Y.Bytes()}, table, digits)
	for i := range sums {
		points[i].X.SetBytes(sums[i].X[:])
		points[i].Y.SetBytes(sums[i].Y[:])
	}
	if !addUp(points, tweaks) {
		return nil
	}
	return points
}

// addUp checks points against their tweaks for one addition each. Their signs alternate, and the first counts twice
// if that makes the signs add up to one. The sum is then H, tweaked by the same sum of the tweaks.
func addUp(points []curve.G1Affine, tweaks []fr.Element) bool {
	var sum curve.G1Jac
	var tweak fr.Element
	for i := range len(points) | 1 {
		point, term := points[i%len(points)], tweaks[i%len(points)]
		if i%2 == 1 {
			point.Neg(&point)
			term.Neg(&term)
		}
		sum.AddMixed(&point)
		tweak.Add(&tweak, &term)
	}
	want := tweaked(&tweak)
	return sum.Equal(&want)
}
