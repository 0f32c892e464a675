package sim

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// Without a quorum a signer that has restarted stays unlevel, for hours perhaps, and its clients keep asking.
func TestASignerThatCannotGetLevelForgetsTheReadsThatItTurnedAway(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.keepDown(0, 1, 2)
	c.bringUp(0)
	c.keepDown(3)
	var reads []weak.Pointer[treasury.Summary]
	for range 1000 {
		summary := new(treasury.Summary)
		reads = append(reads, weak.Make(summary))
		p := c.nodes[0].process
		p.handle(func(now time.Time) {
			p.replica.Read(now, func(t *plan.View) error {
				*summary = t.Summary()
				return nil
			}, func(error) {})
		})
		c.play(10 * time.Millisecond)
	}
	c.play(time.Minute)
	runtime.GC()
	held := 0
	for _, read := range reads {
		if read.Value() != nil {
			held++
		}
	}
	if held > 0 {
		t.Errorf("a minute later it holds %d of %d reads:\n%s", held, len(reads), c.describe())
	}
	runtime.KeepAlive(c)
}
