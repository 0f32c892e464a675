package replica

import "testing"

// The peers gain 20 epochs a probe, but the first reading of them may be any amount too low.
func TestAWishIsSoonReachedWhateverTheFirstReading(t *testing.T) {
	const step, probes = 20, 10
	for _, before := range []uint64{1, 3081, 10_000, 10_900, 10_962} {
		ahead := uint64(10_962)
		wish, reached := nextWish(0, before, ahead), false
		for range probes {
			before, ahead = ahead, ahead+step
			if reached = before < wish && wish <= ahead; reached {
				break
			}
			wish = nextWish(wish, before, ahead)
		}
		if !reached {
			t.Errorf("at epoch %d the wish is still %d", ahead, wish)
		}
	}
}
