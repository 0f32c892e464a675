package replica

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPaidIndexAgreesWithAMap(t *testing.T) {
	const requests, kept = 8 * paidInPage, 5
	random := rand.New(rand.NewPCG(1, 2))
	var index paidIndex
	want, unpaid, height := map[uint64]paidAt{}, random.Perm(requests), uint64(kept)
	for ; len(unpaid) > 0; height++ {
		payments := make([]payment, min(random.IntN(40), len(unpaid)))
		slices.Sort(unpaid[:len(payments)])
		for i := range payments {
			payments[i].request = uint64(unpaid[i])
			want[payments[i].request] = paidAt{height, i}
		}
		unpaid = unpaid[len(payments):]
		index.add(height, payments)
		index.forget(height - kept)
		maps.DeleteFunc(want, func(_ uint64, at paidAt) bool { return at.height <= height-kept })
		for request := range uint64(requests) {
			if got := index.find(request); got != want[request] {
				t.Fatalf("at height %d, request %d is at %v, not %v", height, request, got, want[request])
			}
		}
	}
	if index.forget(height); len(index.byPage)+len(index.links) > 0 {
		t.Errorf("an empty index holds %v", index)
	}
}
