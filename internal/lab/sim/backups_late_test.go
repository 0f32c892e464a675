package sim

import (
	"maps"
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// A signer judges only milestones above the checkpoint from which it has started, and each era begins with a start.
// TestABackupOutlastsAnotherHistoryThatPassesItsRound is the same without one.
func TestALaterBackupHaltsAGroupThatHasStartedAgainSince(t *testing.T) {
	t.Parallel()
	for name, startAgain := range map[string]func(*calm){
		"era": (*calm).endEra,
		"restart": func(c *calm) {
			c.keepDown(0, 1, 2, 3, 4)
			c.bringUp(0, 1, 2, 3, 4)
			c.play(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, `the group has forgotten a request, and is "ready" \(<nil>\)`)
			c, putBack := loseARequest(t)
			putBack()
			before := maps.Clone(c.nodes[6].vault.Objects)
			c.bringUp(0, 1, 2, 3, 4)
			c.outrun(t)
			c.check.restored = true
			startAgain(c)
			c.bringUp(6)
			c.play(15 * time.Second)
			c.wantSpared(t, c.nodes[6], before)
			if phase := c.report(0).Phase; phase != "halted" {
				t.Errorf("the group has forgotten a request, and is %q (%v)", phase, c.Err)
			}
		})
	}
}
