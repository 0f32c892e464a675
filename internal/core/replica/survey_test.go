package replica

import (
	"slices"
	"testing"
	"time"
)

func TestAWaitForCoinsCountsOnlyOnceItHasLasted(t *testing.T) {
	var s survey
	now, waits, empty := time.Unix(1000, 0), Stall{NoCoins, "coins"}, Stall{NoFunds, emptyReason}
	expect := func(after time.Duration, want ...Lack) {
		t.Helper()
		s.changed = true
		if s.count(now.Add(after)); !slices.Equal(s.lacks, want) {
			t.Errorf("after %v: %v, want %v", after, s.lacks, want)
		}
	}
	s.note(9, finding{Stall: empty})
	s.note(4, finding{Stall: empty})
	s.note(7, finding{waits, now.Add(time.Second), 1})
	s.note(7, finding{waits, now.Add(2 * time.Second), 2}) // it has planned a template
	s.note(7, finding{waits, now.Add(3 * time.Second), 2})
	expect(time.Second, Lack{empty, 4, 2})
	s.note(4, finding{})
	expect(2*time.Second, Lack{waits, 7, 1}, Lack{empty, 9, 1})
	if !s.ripens.IsZero() {
		t.Error("an idle group would be woken again")
	}
}
