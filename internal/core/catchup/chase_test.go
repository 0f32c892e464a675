package catchup

import (
	"testing"
	"time"
)

func TestAChaseMustCloseAnEighthOfTheGapInLapsThatEachCopyDoubles(t *testing.T) {
	var c Chase
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	check := func(laps int, gap uint64, want bool) {
		t.Helper()
		if slow := c.Slow(start.Add(time.Duration(laps)*firstLap), gap); slow != want {
			t.Errorf("with a gap of %d after %d laps, slow is %v", gap, laps, slow)
		}
	}
	check(-1, 70, false)
	check(0, 1000, false) // the gap of 70 was from before a freeze
	check(1, 875, false)
	check(2, 767, true)
	check(3, 100, false)
	check(4, 200, true)
	c.Copied(0)
	check(5, 200, false)
	check(6, 200, false)
	check(7, 300, false) // the gap of 200 was out of date
	check(8, 300, false)
	check(9, 300, true)
}
