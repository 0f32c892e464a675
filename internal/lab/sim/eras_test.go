package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury"
)

// endEra has the operators vote until the next era has begun, and then lets the running signers get ready.
func (c *calm) endEra() {
	c.t.Helper()
	before := len(c.eras)
	ended := c.retryUntil(func() bool { // some votes go to signers that are down
		if len(c.eras) == before {
			c.voteToEndEra()
		}
		return len(c.eras) > before
	})
	c.play(500 * time.Millisecond)
	require.NoError(c.t, c.Err)
	require.True(c.t, ended, c.describe())
}

func TestANewerDiskFollowsNoEraThatLacksItsEpochs(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	backups := c.copyDisks()
	c.outgrow(200)
	tooLarge := c.newRequest()
	tooLarge.amount = 1e15
	require.True(t, c.payEverything())
	c.play(time.Second)

	c.check.restored, c.clients.requests = true, nil
	c.keepDown(0)
	for i, n := range c.nodes[1:] {
		n.replaceDisk(backups[1+i])
	}
	c.bringUp(1, 2, 3, 4, 5, 6)
	c.play(time.Second)
	c.endEra()
	c.bringUp(0)
	c.play(5 * time.Second)

	r := c.nodes[0].process.replica
	require.Zero(t, r.Era())
	record, err := r.Treasury().Lookup(tooLarge.requester, tooLarge.id)
	require.NoError(t, err)
	require.Equal(t, tooLarge.status, record.Status)
}

func TestAStoredHaltKeepsASignerInItsEraUntilItIsLifted(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	n, cause := c.nodes[0], bitcoin.TxID{1}
	c.keepDown(0)
	require.NoError(t, n.disk.Facts.Put(store.Changes{"replica/halt": cause[:]}))
	c.endEra()
	c.check.restored = true // so that a halt is no failure
	c.bringUp(0)
	c.play(20 * time.Second)
	require.Equal(t, "halted", c.report(0).Phase)
	require.Zero(t, c.report(0).Era)

	n.kill()
	n.liftHalt = cause.String()
	n.start()
	c.play(2 * time.Second)
	require.True(t, c.report(0).Ready, c.describe())
	require.EqualValues(t, 1, c.report(0).Era)
}

func TestAnEraStaysClosingWhileThreeDisksAreFull(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	setFull := func(full bool) {
		for _, n := range c.nodes[:3] {
			n.process.handle(func(time.Time) { n.process.replica.SetFull(full) })
		}
		c.play(2 * time.Second)
	}
	setFull(true)
	c.voteToEndEra()
	c.play(5 * time.Second)
	require.True(t, c.nodes[6].process.replica.Status().Closing.Voted)
	require.Empty(t, c.eras)

	setFull(false)
	require.NoError(t, c.Err)
	require.Equal(t, treasury.Closing{Amended: 1}, c.nodes[6].process.replica.Status().Closing)
	require.Len(t, c.eras, 1)
}

func TestAGroupThatIsRestoredInTheEndOfAnEraAsksForItsOperators(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.play(time.Second)
	c.voteToEndEra()
	for end := c.now + 10*time.Second; !strings.Contains(c.report(0).Detail, "the era has ended"); c.play(100 * time.Microsecond) {
		require.Less(t, c.now, end, c.describe())
	}
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		n.restoreVault()
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	require.Equal(t, "restored", c.report(0).Phase, c.report(0).Detail)
	c.comeBack()
	require.True(t, c.report(0).Ready, c.describe())
	require.EqualValues(t, 1, c.report(0).Era)
}
