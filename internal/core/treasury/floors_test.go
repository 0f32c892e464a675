package treasury_test

import (
	"math"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
)

func TestNodesWithoutAnEstimateCountOnlyByTheirFloors(t *testing.T) {
	const last = 10
	floor := treasury.OnlyFloor
	for name, c := range map[string]struct {
		said [7]bitcoin.Amount
		want bitcoin.Amount
	}{
		"three estimates rise":    {[7]bitcoin.Amount{60, 60, 60, floor(1), floor(1), floor(1), floor(1)}, 60},
		"three estimates fall":    {[7]bitcoin.Amount{3, 3, 3, floor(1), floor(1), floor(1), floor(1)}, 3},
		"but not below the floor": {[7]bitcoin.Amount{3, 3, 3, floor(7), floor(7), floor(7), floor(7)}, 7},
		"low floors":              {[7]bitcoin.Amount{floor(1), floor(1), floor(1), floor(1), floor(1), floor(1), floor(1)}, last},
		"high floors":             {[7]bitcoin.Amount{floor(20), floor(20), floor(20), floor(20), floor(20)}, 20},
		"only three nodes":        {[7]bitcoin.Amount{60, floor(20), floor(30)}, 20},
		"two lie low":             {[7]bitcoin.Amount{1, floor(1), floor(20), floor(20), floor(20)}, 20},
		"two lie high":            {[7]bitcoin.Amount{floor(400), floor(400), floor(1)}, last},
		"two say nonsense":        {[7]bitcoin.Amount{math.MinInt64, floor(math.MaxInt64), floor(20), floor(20), floor(20)}, 20},
	} {
		w := newWorld()
		w.FeeRate = last
		w.Step()
		for range 2 {
			must(step(w, func(member int, p *treasury.Payload) bool { p.FeeRate = c.said[member]; return true }))
			if rate := w.Summary().FeeRate; rate != c.want {
				t.Errorf("%s: templates pay %d, not %d", name, rate, c.want)
			}
		}
	}
}
