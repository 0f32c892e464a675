package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// acknowledgeNew has the group take a request.
func (c *calm) acknowledgeNew(t *testing.T) {
	t.Helper()
	v := c.newRequest()
	v.amount = 50_000
	require.True(t, c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }), c.Err)
}

// loseARequest stops the group, and takes the stores of signers 0 to 4 back to before its last request, which has not
// reached the ledger. putBack does the same to all disks.
func loseARequest(t *testing.T) (c *calm, putBack func()) {
	c = newBacked(t)
	c.payNew(1)
	c.play(3 * time.Second)
	putBack = c.takeImages(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		n.vault.earlier = maps.Clone(n.vault.Objects)
	}
	resumeLedger := c.stopLedger()
	c.acknowledgeNew(t)
	c.play(time.Second)
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.play(time.Second)
	for _, n := range c.nodes[:5] {
		n.vault.Objects, n.vault.harmed = n.vault.earlier, true
	}
	resumeLedger()
	c.check, c.clients.requests = newChecker(), c.clients.requests[:1] // the second history is what these tests are about
	c.newRequest().id = "another."
	return c, putBack
}

// outrun has the running signers take other requests, until they are far past the last one's round.
func (c *calm) outrun(t *testing.T) {
	for range 20 {
		c.acknowledgeNew(t)
	}
	c.play(5 * time.Second)
}

func (c *calm) wantSpared(t *testing.T, n *node, before map[string][]byte) {
	t.Helper()
	r := n.process.replica
	require.True(t, maps.EqualFunc(before, n.vault.Objects, slices.Equal), "its backup was written")
	require.False(t, r.Ready(n.clock()))
	i := slices.IndexFunc(r.Stalls(n.clock()), func(s replica.Stall) bool { return s.Cause == replica.Unbacked })
	require.Contains(t, r.Stalls(n.clock())[i].Reason, "is ahead")
}

// In one case the others have passed the backup's round before the signer starts. Its backup's milestone halts them.
func TestABackupOutlastsAnotherHistoryThatPassesItsRound(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		for _, late := range []bool{false, true} {
			c, putBack := loseARequest(t)
			putBack()
			n := c.nodes[6]
			before := maps.Clone(n.vault.Objects)
			if emptied {
				n.wipe()
			}
			c.bringUp(0, 1, 2, 3, 4)
			if late {
				c.outrun(t)
			}
			c.check.restored = true
			c.bringUp(6)
			c.play(5 * time.Second)
			c.wantHaltOnMilestone(0, 1, 2, 3, 4)
			require.Equal(t, late, c.report(6).Epoch > n.vault.sent+10)
			c.wantSpared(t, n, before)
		}
	}
}

func TestAnEmptiedSignerTakesNoWordForAPointBeforeItsBackup(t *testing.T) {
	t.Parallel()
	c, _ := loseARequest(t)
	for _, n := range c.nodes[:5] {
		n.restoreVault()
	}
	c.nodes[5].wipe()
	c.nodes[6].wipe()
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(5 * time.Second)
	for _, n := range c.nodes[2:] {
		n.vouch()
	}
	c.play(5 * time.Second)
	for _, n := range c.nodes {
		require.True(t, n.process.replica.Restored(), n)
	}
	_, err := c.nodes[6].process.replica.Point()
	require.ErrorContains(t, err, "own backup goes further")
}
