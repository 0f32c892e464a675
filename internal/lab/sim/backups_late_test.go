package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The others judge the backup's milestone by their stored state. TestABackupOutlastsAnotherHistoryThatPassesItsRound is the same
// without a start.
func TestALaterBackupHaltsAGroupThatHasStartedAgainSince(t *testing.T) {
	t.Parallel()
	for name, startAgain := range map[string]func(*calm){
		"era": (*calm).endEra,
		"copy": func(c *calm) { // in the end no signer has applied that epoch itself
			c.nodes[5].wipe()
			c.bringUp(5)
			for _, n := range c.nodes[:5] {
				c.play(5 * time.Second)
				c.keepDown(n.index)
				n.wipe()
				c.bringUp(n.index)
			}
			c.play(5 * time.Second)
		},
		"restart": func(c *calm) {
			c.keepDown(0, 1, 2, 3, 4)
			c.bringUp(0, 1, 2, 3, 4)
			c.play(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			c.wantHaltOnMilestone(0, 1, 2, 3, 4)
		})
	}
}

// As TestANewerDiskFollowsNoEraThatLacksItsEpochs, but the other history has passed the newer disk's last epoch.
func TestANewerDiskFollowsNoEraOfAHistoryThatHasPassedIt(t *testing.T) {
	t.Parallel()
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
	c.wantHaltOnMilestone(1, 2, 3, 4, 5, 6)
}

// Only four of the rolled-back signers are left to sign the next era. An emptied one copies their last state.
func TestASignerWhoseBackupIsAheadEndorsesNoEra(t *testing.T) {
	t.Parallel()
	c, putBack := loseARequest(t)
	putBack()
	c.bringUp(0, 1, 2, 3, 4)
	c.play(3 * time.Second)
	c.check.restored = true
	for step := 0; !strings.Contains(c.report(4).Detail, "the era has ended"); step++ {
		require.Less(t, step, 200_000, "the era doesn't end")
		if step%10_000 == 0 { // some votes go to signers that are down
			c.voteToEndEra()
		}
		c.play(100 * time.Microsecond)
	}
	c.keepDown(4)
	c.play(time.Second)
	require.Empty(t, c.eras)
	c.nodes[6].wipe()
	c.bringUp(6)
	c.play(10 * time.Second)
	require.NoError(t, c.Err)
	require.Empty(t, c.eras, "the signer has ended the era of a history that its backup contradicts")
	require.NotZero(t, c.report(6).Epoch, "it has copied the state")
}
