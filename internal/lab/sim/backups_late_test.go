package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// As TestANewerDiskFollowsNoEraThatLacksItsEpochs, but the other history has passed the newer disk's last epoch.
// Without the era's end, all halt and the disk keeps its request.
func TestANewerDiskFollowsNoEraOfAHistoryThatHasPassedIt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the only disk with the request has dropped it, and is "ready" \(<nil>\)`)
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	images := c.copyDisks()
	tooLarge := c.newRequest()
	tooLarge.amount = 1e15
	require.True(t, c.payEverything())
	c.play(time.Second)

	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.check, c.clients.requests = newChecker(), nil
	for i, n := range c.nodes[1:] {
		n.replaceDisk(images[1+i])
	}
	c.bringUp(1, 2, 3, 4, 5, 6)
	c.play(time.Second)
	c.newRequest().id = "another."
	c.outrun(t)
	c.check.restored = true
	c.endEra()
	c.bringUp(0)
	c.play(15 * time.Second)

	record, err := c.nodes[0].process.replica.Treasury().Lookup(tooLarge.requester, tooLarge.id)
	require.NoError(t, err)
	if record.Status != tooLarge.status {
		t.Errorf("the only disk with the request has dropped it, and is %q (%v)", c.report(0).Phase, c.Err)
	}
}
