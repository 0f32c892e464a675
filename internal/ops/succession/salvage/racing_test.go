package salvage_test

import (
	"slices"
	"testing"

	"quorate/internal/ops/succession/salvage"
)

// Batches that race are admitted in any order. The rows that have a txid and a vout must not hide the others.
func TestOnlyEqualRequestsWithoutAVoutNeedTheOrderOfAdmission(t *testing.T) {
	g, backup, ids := manyEqual()
	reordered := &group{World: g.World, spends: slices.Concat(g.spends[2:3], g.spends[:2]), trusted: true}
	for name, untold := range map[string][]int{
		"none":             nil,
		"a few, unordered": {21, 20, 11, 10, 1, 0},
		"many, in order":   {0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 12, 13, 14, 15, 16, 17, 22, 23, 24, 25, 26, 27, 28},
	} {
		t.Run(name, func(t *testing.T) {
			var records []salvage.Sent
			for i, id := range slices.Backward(ids) {
				if !slices.Contains(untold, i) {
					records = append(records, g.told(id, i/10, uint32(i%10))...)
				}
			}
			for _, i := range untold {
				records = append(records, sent(5000, ids[i])...)
			}
			next := reordered.succeed(t, backup, records)
			for i, id := range ids {
				g.wantPaid(t, next, id, i/10, uint32(i%10))
			}
		})
	}
}
