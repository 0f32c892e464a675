package order

import (
	"math"
	"testing"
	"time"
)

func TestBlocksOrderedLongAgoAreDroppedButANearPeerCatchesUp(t *testing.T) {
	cutOff := false
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if cutOff && (from == 6 || to == 6) {
			return -1
		}
		return time.Millisecond
	})
	w.run(time.Second)
	keeper, late := w.nodes[0], w.nodes[6]
	if most := 7 * (keptEpochs + 2*usualLag); len(keeper.blocks) > most || 7*len(keeper.rounds) <= most {
		t.Errorf("it holds %d blocks in %d rounds", len(keeper.blocks), len(keeper.rounds))
	}
	for cutOff = true; keeper.Next() < late.Next()+keptRounds; {
		w.run(time.Millisecond)
	}
	for _, b := range keeper.Since(keeper.Oldest(), math.MaxInt) {
		late.Add(w.now, 0, b)
		w.step(6)
	}
	w.check(t, Everyone(7), keeper.Next()-1)
}
