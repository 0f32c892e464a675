package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

func (c *calm) unlink(at int, peers order.Set) {
	p := c.nodes[at].process
	p.after(0, func(time.Time) { p.replica.Unlinked(peers) })
}

func TestAnIdleGroupTestsItsQuorumOnlyWhenLinksLeaveNone(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.play(time.Second)
	var gone order.Set
	lose := func(member int) {
		c.nodes[member].keptDown, gone = true, gone.With(member)
		c.nodes[member].kill()
		for i := range member {
			c.unlink(i, gone)
		}
	}
	round := c.report(0).Round
	lose(6)
	lose(5)
	c.play(time.Minute)
	if r := c.report(0); !r.Ready || r.Stalls != nil || r.Round != round {
		t.Fatalf("with five, from round %d: %+v", round, r)
	}
	lose(4)
	c.play(2100 * time.Millisecond)
	for i := range 4 {
		if r := c.report(i); r.Ready || r.Stalls[0].Cause != replica.NoQuorum {
			t.Errorf("with four, signer %d: %+v", i, r)
		}
	}
	questions := 0
	c.setScript(func(from *node, member int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && s.Ask && from.member == 0 && member == 1 {
			questions++
		}
		return m
	})
	c.play(time.Minute)
	if questions == 0 || questions > 61 {
		t.Errorf("a signer asked a peer %d times in a minute", questions)
	}
}

// The order goes around cut links, so a signer that hears only three peers may have a quorum.
func TestASignerWithFewLinksStaysReadyWhileRelaysWork(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	const far = order.Set(0b1110000)
	c.cut(func(from, to int) bool { return from == 0 && far.Has(to) || to == 0 && far.Has(from) })
	c.unlink(0, far)
	for range 100 {
		c.play(100 * time.Millisecond)
		if r := c.report(0); !r.Ready || r.Stalls != nil {
			t.Fatalf("%+v", r)
		}
	}
}
