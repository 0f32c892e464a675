package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// replace changes a seat, through the first signer that runs, and waits until its new holder is ready.
func (c *calm) replace(seat int, how departure) {
	c.t.Helper()
	before := c.group.Committee
	c.approveThrough(c.honestPlans()[0].node, c.replacement(seat, how))
	n := c.nodes[seat]
	seated := func() bool {
		return c.group.Committee != before && !n.changesHands() && n.process != nil && c.report(seat).Ready
	}
	require.True(c.t, c.playUntil(20*time.Second, seated), "%v\n%s", c.Err, c.describe())
}

func TestAGroupComesBackFromTheBackupsOfSevenNewOperators(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	for seat := range c.size {
		c.payNew(1)
		c.replace(seat, willing)
	}
	c.replace(3, rotation)
	c.payNew(1)
	c.awaitVaults()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		require.True(t, n.restoreVault(), "%v: %v", n, c.Err)
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.comeBack()
	c.payNew(1)
	require.True(t, c.payEverything(), c.describe())
	require.NoError(t, c.Err)
}

func TestASeatChangesThoughThreeOthersBackupsAreOutOfReach(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.stall(c.nodes[:3], false)
	c.payNew(1)
	c.replace(6, willing)
	c.payNew(1)
}

func TestAPowerCutAtAnyMomentOfAChangeLosesNothing(t *testing.T) {
	t.Parallel()
	before := 0
	for cut := time.Duration(0); cut < 120*time.Millisecond; cut += 5 * time.Millisecond {
		c := newCalm(t, uint64(cut), 100)
		c.makeRequests(3)
		change := c.replacement(6, pick(c.world, willing, rotation))
		c.approveThrough(c.nodes[0], change)
		c.play(cut)
		if len(c.eras) == 0 {
			before++
		}
		for _, n := range c.nodes {
			n.losePower()
			n.restartSoon()
		}
		c.play(3 * time.Second)
		c.approveThrough(c.nodes[0], change) // the votes may have been lost with the power
		c.play(3 * time.Second)
		require.True(t, c.payEverything(), "%v\n%s", c.Err, c.describe())
		require.NoError(t, c.Err)
		require.EqualValues(t, 1, c.report(6).Era, c.describe())
	}
	require.True(t, before > 1 && before < 23, "%d of the cuts came before the era's certificate", before)
}

func TestANewerDiskHaltsWhenItMeetsARolledBackGroupThatHasChangedASeat(t *testing.T) {
	t.Parallel()
	c, forgotten, newer := forgetARefusal(t)
	c.keepDown(0)
	c.nodes[0].replaceDisk(newer[0])
	c.bringUp(1, 2, 3, 4, 5, 6)
	for c.play(2 * time.Second); c.report(1).Epoch < forgotten.Height+2000 && c.Err == nil; c.play(100 * time.Millisecond) {
		c.readBalance(c.nodes[1])
	}
	c.replace(6, willing)
	c.bringUp(0)
	c.wantHaltOnMilestone(0)
}

func TestNoSignerShowsAnEarlierCommitteesMilestone(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	require.NotNil(t, c.refuse())
	c.replace(6, willing)
	require.Nil(t, c.nodes[0].process.replica.Milestone())
	require.NoError(t, c.nodes[0].parser().Verifier.CheckMilestone(c.refuse()))
}

// In 2-of-3 a signer with an empty disk needs both of its peers, so it and a newcomer would wait for each other for ever.
func TestAnEmptiedSignerRecoversBeforeItLetsASeatChange(t *testing.T) {
	t.Parallel()
	c, genesis := foundCalmOf(t, shape{2, 3, 3, 1}, 1, 100)
	for member := range c.size {
		c.addNode(member, genesis.Clone())
	}
	c.play(2 * time.Second)
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if _, endorses := m.(group.Endorsement); endorses {
			return nil
		}
		return m
	})
	c.approveThrough(c.nodes[0], c.replacement(2, willing))
	c.play(2 * time.Second)
	require.Contains(t, c.report(1).Detail, "the era has ended")

	c.nodes[1].wipe()
	c.nodes[1].start()
	c.setScript(nil)
	c.play(10 * time.Second)
	c.makeRequests(1)
	require.True(t, c.payEverything(), c.describe())
	require.NoError(t, c.Err)
	require.EqualValues(t, 1, c.report(2).Era)
}

// Those backups have the era's last state only as history. Were it left behind with the logs, nobody would have it.
func TestAGroupThatIsRestoredFromBeforeAChangeKeepsItsStateWhenItLearnsOfThat(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payNew(1)
	c.approveThrough(c.nodes[0], c.replacement(6, willing))
	for end := c.now + 10*time.Second; len(c.eras) == 0; c.play(10 * time.Microsecond) {
		require.Less(t, c.now, end, c.describe())
	}
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		n.restoreVault()
		require.Zero(t, c.eraOf(n.disk).number())
	}
	c.play(2 * time.Second) // each is given the chain
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(3 * time.Second)
	require.NotNil(t, c.nodes[0].process.replica.Status(), c.describe())
	c.vouch(0, 1, 2, 3, 4, 5)
	c.play(5 * time.Second)
	c.resumeAfterWords()
	c.makeRequests(1)
	require.True(t, c.payEverything(), c.describe())
	require.NoError(t, c.Err)
}

// The signers that endorsed the era have its first state on their disks, so the one that missed it has nothing that they need.
func TestASignerThatGivesItsStateUpWhileAloneLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.payNew(2)
	c.makeRequests(3)
	c.keepDown(0)
	c.replace(6, willing)
	c.keepDown(1, 2, 3, 4, 5, 6)
	c.bringUp(0)
	c.nodes[0].pollEras()
	c.play(3 * time.Second)
	require.EqualValues(t, 1, c.eraOf(c.nodes[0].disk).number())
	require.Nil(t, c.nodes[0].process.replica.Status(), "it has no state")

	c.nodes[1].wipe()
	c.nodes[2].wipe()
	c.bringUp(1, 2, 3, 4, 5, 6)
	c.makeRequests(1)
	require.True(t, c.payEverything(), c.describe())
	require.NoError(t, c.Err)
}
