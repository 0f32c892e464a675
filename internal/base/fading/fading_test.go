package fading

import (
	"testing"
	"time"
)

func TestACountFollowsTheRate(t *testing.T) {
	var c Count
	now := time.Unix(0, 0)
	for _, perStep := range []int{10, 1000, 0} {
		for range 2000 {
			now = now.Add(10 * time.Millisecond)
			c.Add(now, time.Second, perStep)
		}
		if want := 100 * perStep; c.Sum() < want || c.Sum() > want*102/100 {
			t.Errorf("at %d a second the count is %d", want, c.Sum())
		}
	}
}
