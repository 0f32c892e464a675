package sim

import (
	"testing"
	"time"

	"quorate/internal/order"
	"quorate/internal/treasury"
)

// Signer 0 stopped an epoch ahead of its peers, on a folder that doesn't say which epoch settled each
// place, as none from 0.1.0 does. Its peers build on a parent that their own last epoch excuses.
func TestAFolderWithoutSettlementsComesLevelUnderRules1(t *testing.T) {
	for name, orphaned := range map[string]bool{"whole": false, "orphan": true} {
		t.Run(name, func(t *testing.T) {
			const r, liar = 2, 5
			c := newCalm(t, 1, 100, underRules1)
			c.refound()
			c.bringUp(0, 1, 2, 3, 4)
			c.decideAloneUnderRules1()
			for c.report(0).Epoch < r && c.now < time.Minute {
				c.play(10 * time.Microsecond)
			}
			c.nodes[0].keptDown = true
			c.nodes[0].shutDown()
			c.play(time.Second)
			parents := c.refs(r+2, 0, 1, 2, 3, 4)
			if orphaned {
				parents = append(parents, order.Ref{Round: r - 1, Author: 0, Hash: [32]byte{1}})
			}
			c.show(c.seal(liar, r+3, 1, parents, &treasury.Payload{}), 1, 2, 3, 4)
			c.play(3 * time.Second)
			c.bringUp(0)
			_, paid := c.pay()
			if !paid {
				t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}
