package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
)

// approveThrough has the first five operators approve a change at one signer.
func (c *calm) approveThrough(n *node, change charter.Change) {
	for member := range c.quorum {
		approval := c.approve(member, change)
		n.call(func(p *process, now time.Time) {
			p.replica.Approve(now, approval, func(err error) { n.answers(err) })
		})
	}
}

// A signer that has not read the ledger since its start can't tell how far it has attested, so it never says that it is ready.
func TestAnEraThatWaitsForTheLedgerEndsWithItsReturnOrIsCalledOff(t *testing.T) {
	t.Parallel()
	for _, repealed := range []bool{false, true} {
		c := newCalm(t, 1, 100)
		c.play(time.Second)
		restart := c.stopLedger()
		c.keepDown(0, 1, 2)
		c.bringUp(0, 1, 2)
		c.play(3 * time.Second)
		c.voteToEndEra()
		c.play(time.Minute)
		require.True(t, c.nodes[6].process.replica.Status().Closing.Voted)
		if repealed {
			c.approveThrough(c.nodes[6], c.repeal())
			c.play(time.Second)
		}
		restart()
		c.play(5 * time.Second)
		require.NoError(t, c.Err)
		require.False(t, c.nodes[6].process.replica.Status().Closing.Voted)
		require.Equal(t, repealed, len(c.eras) == 0)
	}
}
