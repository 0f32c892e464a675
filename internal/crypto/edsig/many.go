package edsig

import "filippo.io/edwards25519/field"

// Signed gives the i-th of several signatures. The message need last only until the next call.
type Signed func(i int) (key *[32]byte, message []byte, signature *[64]byte)

// ConfirmAll is a quicker way to accept most of n requesters' signatures. [Verify] accepts each that it confirms,
// and must judge the others. Each is still checked exactly and by itself: they share only an inversion.
func ConfirmAll(n int, signed Signed) (confirmed []bool) { return requesters.confirmAll(n, signed) }

func (f *frequentKeys) confirmAll(n int, signed Signed) []bool {
	type claim struct {
		index  int
		wanted sum
		given  [32]byte
	}
	claims, scales := make([]claim, 0, n), make([]field.Element, 0, n)
	for i := range n {
		key, message, signature := signed(i)
		t := f.tableOf(*key)
		if t == nil {
			continue
		}
		if r, ok := t.wantedR(key[:], message, signature[:]); ok {
			claims, scales = append(claims, claim{i, r, [32]byte(signature[:])}), append(scales, r.z)
		}
	}
	if len(scales) > 0 {
		invertAll(scales)
	}
	confirmed := make([]bool, n)
	for i := range claims {
		confirmed[claims[i].index] = claims[i].wanted.encode(&scales[i]) == claims[i].given
	}
	return confirmed
}
