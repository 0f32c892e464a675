package sim

import (
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
)

// A signer's links break for a moment just as it sends the third vote to pause, and the others go on.
func TestABlockThatReachedNobodyIsOrderedOnceTheLinksAreBack(t *testing.T) {
	const cutOff = 6
	c := newCalm(t, 1, 100)
	for from := range 7 {
		for to := range 7 {
			c.net.links[from][to].delay = 20 * time.Millisecond
		}
	}
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if from.member == cutOff || to == cutOff {
			return nil
		}
		return m
	})
	for member, signer := range []int{0, 1, cutOff} {
		approval := c.approve(member, charter.Change{Action: charter.Pause})
		c.nodes[signer].call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(error) {}) })
	}
	c.pay()
	c.setScript(nil)
	began := c.now
	if !c.playUntil(time.Second, func() bool { return c.rules().Paused }) {
		paused := c.playUntil(time.Minute, func() bool { return c.rules().Paused })
		t.Errorf("paused is %v after %v (%v):\n%s", paused, c.now-began, c.Err, c.describe())
	}
}
