package sim

import (
	"testing"
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// setDelay gives all links one delay.
func (c *calm) setDelay(d time.Duration) {
	for from := range c.size {
		for to := range c.size {
			c.net.links[from][to].delay = d
		}
	}
}

// readsPaused reads the rules at a signer, as an operator's command does.
func (c *calm) readsPaused(n *node) (paused bool) {
	ended := false
	view := func(t *plan.View) error {
		paused = t.Rules().Paused
		return nil
	}
	n.call(func(p *process, now time.Time) {
		p.replica.ReadRules(now, 0, view, func(err error) { ended, paused = true, paused && err == nil })
	})
	return c.playUntil(settleLimit, func() bool { return ended }) && paused
}

func TestAPauseTakesUnderASecondOnSlowLinks(t *testing.T) {
	knownbug.Expect(t, `the pause took [12]\.\d+s \(<nil>\)`)
	c := newCalm(t, 1, 100)
	c.setDelay(150 * time.Millisecond)
	c.pay()
	c.play(5 * time.Second)
	began := c.now
	c.readsPaused(c.nodes[0]) // a vote names the rules' version
	for member, n := range c.nodes[:3] {
		approval := c.approve(member, charter.Change{Action: charter.Pause})
		n.call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(error) {}) })
	}
	c.playUntil(settleLimit, func() bool { return c.rules().Paused })
	if !c.readsPaused(c.nodes[0]) {
		t.Fatalf("the group is not paused (%v)", c.Err)
	}
	if took := c.now - began; took > time.Second {
		t.Errorf("the pause took %.2fs (%v)", took.Seconds(), c.Err)
	}
}
