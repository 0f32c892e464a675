package sim

import (
	"strings"
	"testing"
	"time"
)

// The random seeds seldom owe nothing but held requests, so this tries the check's exemption for them.
func TestPromise5ExcusesAHeldRequestOnlyAfterAPause(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		c := crowd{newCalm(t, 1, 500, sharing(500, time.Hour))}
		c.play(2 * time.Second)
		c.send(loud, 3, time.Hour, 5000)
		for range 3 {
			c.play(time.Second)
			c.followRunbook()
		}
		c.play(time.Second)
		if !paused {
			for _, r := range c.clients.requests {
				r.pauses = nil
			}
		}
		c.watchProgress()
		c.play(resumeLimit + time.Second)
		excused := c.Reached["progress: only held requests were owed"] > 0
		if failed := c.Err != nil && strings.Contains(c.Err.Error(), "promise 5"); excused != paused || failed == paused || paused && c.Err != nil {
			t.Errorf("with a pause on record: %v, it is excused: %v (%v)", paused, excused, c.Err)
		}
	}
}
