package verify

import (
	"slices"

	"quorate/internal/crypto/lanes"
)

// laneMatcher is a matcher for processors with AVX-512 IFMA.
type laneMatcher struct {
	sums   lanes.Sums // first, so that it is aligned
	claims [lanes.MaxBatch]lanes.Claim
}

func (*laneMatcher) reset() {}

func (m *laneMatcher) match(tables *keyTables, tries []*check) {
	for part := range slices.Chunk(tries, lanes.MaxBatch) {
		claims := m.claims[:len(part)]
		for i, c := range part {
			g, q := generator(), tables.keys[c.key]
			claims[i] = lanes.Claim{X: c.x, Multiples: [2]lanes.Multiple{{Table: g, Digits: g.Digits(&c.u1)}, {Table: q, Digits: q.Digits(&c.u2)}}}
		}
		m.sums.Prove(claims)
		for i, c := range part {
			c.matched = claims[i].Proven
		}
		clear(claims) // a pooled batch must not keep the tables alive
	}
}
