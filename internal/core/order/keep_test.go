package order

import (
	"math"
	"testing"
	"time"
)

func TestKeptBlocksTakeAPeerThatIsFarBehindAllTheWay(t *testing.T) {
	cutOff := false
	w := newWorld(7, 5, 0, func(from, to int) time.Duration {
		if cutOff && (from == 6 || to == 6) {
			return -1
		}
		return time.Millisecond
	})
	w.run(time.Second)
	keeper, other, late := w.nodes[0], w.nodes[1], w.nodes[6]
	cutOff = true
	keeper.Keep(late.Next())
	w.run(2 * time.Second)
	if keeper.Oldest() > late.Floor() || other.Oldest() <= late.Next() {
		t.Fatalf("for a peer at %d, blocks are kept from %d, and otherwise from %d", late.Next(), keeper.Oldest(), other.Oldest())
	}
	for _, b := range keeper.Since(late.Floor(), math.MaxInt) {
		late.Add(w.now, 0, b)
		w.step(6)
	}
	w.check(t, Everyone(7), keeper.Next()-1)

	keeper.Keep(0)
	w.run(100 * time.Millisecond)
	oldest := keeper.Oldest()
	if keeper.Keep(1); keeper.Oldest() != oldest || len(keeper.rounds) > len(other.rounds)+1 {
		t.Errorf("it claims blocks from %d, not %d, and holds %d rounds, not %d", keeper.Oldest(), oldest, len(keeper.rounds), len(other.rounds))
	}
}
