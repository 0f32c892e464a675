package order

import (
	"testing"
	"time"
)

// All seven are a millisecond apart. Signers 5 and 6 lie, and 0 and 1 get no echo from them.
func TestTwoLiarsMakeNoNearGroupFar(t *testing.T) {
	s := newSounder(7, 3)
	for a := range 7 {
		for b := range 7 {
			s.surveys[a].Trips[b] = time.Millisecond
		}
	}
	for _, liar := range []int{5, 6} {
		s.surveys[liar].Trips[0], s.surveys[0].Trips[liar] = 0, 0
		s.surveys[liar].Trips[1], s.surveys[liar].Trips[2] = 500*ms, 480*ms
	}
	if c := s.pick(Everyone(7), 5); c.members != 0 {
		t.Errorf("five honest signers are 1 ms apart, yet the cohort is %07b, with rounds of %v", c.members, c.round)
	}
}
