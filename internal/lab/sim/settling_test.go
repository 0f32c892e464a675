package sim

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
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
				p.replica.Lookup(now, request.Refs(chartertest.RequesterName, "none"), func(_ []request.Record, err error) {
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

// With the ledger down, a signer that has just started waits a second before it answers.
func TestAReadRidesOnTheRoundsOfSettling(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.stopLedger()
	if ready, answered := c.readAtRestart(); answered < time.Second || ready != 0 && answered > ready {
		t.Errorf("ready after %v, and answered after %v (%v)", ready, answered, c.Err)
	}
}

// The votes reach a signer that has just started, before it has heard from any peer.
func TestAPauseRidesOnTheFirstBlocksAfterAPowerLoss(t *testing.T) {
	for name, others := range map[string]int{"with a quorum": 4, "without": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 100)
			c.pay()
			for _, n := range c.nodes {
				n.losePower()
			}
			c.nodes[0].start()
			p, began := c.nodes[0].process, c.now
			var errs []error
			for member := range 3 {
				vote := c.approve(member, charter.Change{Action: charter.Pause, Version: c.rules().Version})
				p.handle(func(now time.Time) { p.replica.Approve(now, vote, func(err error) { errs = append(errs, err) }) })
			}
			c.play(100 * time.Millisecond)
			for _, n := range c.nodes[1 : 1+others] {
				n.start()
			}
			c.playUntil(time.Second, func() bool { return len(errs) == 3 })
			paused, failed := p.replica.Treasury().Rules().Paused, errors.Join(errs...) != nil
			if len(errs) != 3 || paused != (others == 4) || failed == paused || paused && c.now-began > 300*time.Millisecond {
				t.Errorf("after %v, paused is %v, and the answers are %v (%v)", c.now-began, paused, errs, c.Err)
			}
		})
	}
}

// The key's old ids could then be paid again.
func TestAnEarlyApprovalCannotRenameAKey(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	policy, answered := c.group.Charter.Policy, 0
	policy.Requesters = []charter.Requester{{Name: "renamed", Key: policy.Requesters[0].Key}}
	for member, n := range c.nodes[:5] {
		vote, p := c.approve(member, charter.Change{Action: charter.SetPolicy, Policy: &policy}), n.process
		p.handle(func(now time.Time) {
			p.replica.Approve(now, vote, func(err error) {
				must(err)
				answered++
			})
		})
	}
	c.play(time.Second)
	if name := c.rules().Policy.Requesters[0].Name; answered != 5 || name != chartertest.RequesterName {
		t.Errorf("after %d answers the requester is %s (%v)", answered, name, c.Err)
	}
}
