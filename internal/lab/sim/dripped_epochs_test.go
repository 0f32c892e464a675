package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// Signer 0 comes back with a disk that is about 60 epochs old. Its peers have dropped those blocks, since it had
// made later ones. Signer 5 is dead. Signer 6 lies: it only shows signer 0 one old round every 400 ms.
func TestALiarCannotHoldUpAnOldDiskByDrippingBlocks(t *testing.T) {
	const old, dead, liar = 0, 5, 6
	for _, checkpointEpochs := range []int{replica.DefaultLimits().CheckpointEpochs, 8} {
		for _, drips := range []bool{false, true} {
			t.Run(fmt.Sprintf("checkpoints every %d, drips %v", checkpointEpochs, drips), func(t *testing.T) {
				c := newCalm(t, 1, 1000)
				c.limits.CheckpointEpochs = checkpointEpochs
				c.refound()
				c.bringUp(0, 1, 2, 3, 4, 5, 6)
				c.pay()
				c.play(time.Second)
				backup, from := c.nodes[old].disk.Clone(), c.report(old).Round
				for c.report(old).Round < from+50 {
					c.readBalance(c.nodes[1])
					c.play(5 * time.Millisecond)
				}
				c.play(time.Second)
				to := c.report(1).Round
				c.keepDown(dead, liar)
				c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
				c.nodes[old].replaceDisk(backup)
				c.nodes[old].start()
				for round := from + 1; drips && round <= to; round++ {
					c.after(time.Duration(round-from)*400*time.Millisecond, func() { c.relay(liar, old, round) })
				}
				began := c.now
				if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
					t.Errorf("five honest signers are connected, and paid is %v after %v (%v)", paid, c.now-began, c.Err)
				}
				t.Logf("%d rounds behind, paid after %v", to-from, c.now-began)
			})
		}
	}
}

// relay has one signer pass a round's blocks on to another.
func (c *calm) relay(from, to int, round uint64) {
	p := c.nodes[to].process
	for author := range order.Everyone(7).All() {
		if b := c.rounds[round][author]; b != nil {
			p.handle(func(now time.Time) { p.replica.Receive(now, from, b) })
		}
	}
}
