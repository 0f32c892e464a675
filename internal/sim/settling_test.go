package sim

import (
	"testing"
	"time"

	"quorate/internal/charter/chartertest"
	"quorate/internal/request"
)

// readAtRestart restarts signer 0, and reads from it as an impatient client would. It returns how long after
// the restart the signer was ready, and how long until it answered.
func (c *calm) readAtRestart() (ready, answered time.Duration) {
	n, began, asking := c.nodes[0], c.now, false
	n.shutDown()
	n.start()
	for ; answered == 0 && c.now < began+time.Minute; c.play(10 * time.Millisecond) {
		if ready == 0 && c.report(0).Ready {
			ready = c.now - began
		}
		if p := n.process; !asking {
			asking = true
			p.handle(func(now time.Time) {
				p.replica.Lookup(now, chartertest.RequesterName, []string{"none"}, func(_ []request.Record, err error) {
					if asking = false; err == nil && c.report(0).Ready {
						answered = c.now - began
					} else if err == nil {
						c.t.Errorf("a signer that is not ready answered:\n%s", c.describe())
					}
				})
			})
		}
	}
	return ready, answered
}

// Liars' twins and selective sending make a round take three hops, and leave slots to their anchors. The
// rounds of settling and those of a read then don't fit in 5 s one after the other.
func TestARestartedSignerAnswersInTimeWhileLiarsSlowTheRounds(t *testing.T) {
	for seed := range uint64(8) {
		c := newCalm(t, seed, 100)
		for from := range c.size {
			for to := range c.size {
				c.net.links[from][to].delay = 95 * time.Millisecond
			}
		}
		for _, liar := range []int{5, 6} {
			l := c.nodes[liar].corrupt([]lie{twinBlocks, selective}, stonewall{})
			l.odds, l.favoured = 3, c.someNodes(3)
		}
		c.pay()
		ready, answered := c.readAtRestart()
		if c.Err != nil || answered == 0 || answered > resumeLimit {
			t.Errorf("seed %d: ready after %v, and answered after %v (%v)", seed, ready, answered, c.Err)
		}
	}
}

// After a power loss of everyone, with the ledger still down, signers wait a second before they answer.
func TestAReadRidesOnTheRoundsOfSettling(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.stopLedger()
	if ready, answered := c.readAtRestart(); answered < time.Second || ready != 0 && answered > ready {
		t.Errorf("ready after %v, and answered after %v (%v)", ready, answered, c.Err)
	}
}
