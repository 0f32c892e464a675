package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

const idler = 6

// wantNamed fails unless so many signers name the idler for a duty, and nobody else is named.
// With the duty "", nobody may be.
func (c *calm) wantNamed(duty replica.Duty, by int) {
	c.t.Helper()
	observers := 0
	for _, n := range c.nodes[:idler] {
		for peer := range c.nodes {
			duties := n.process.replica.Neglected(peer)
			if duties != nil && (peer != idler || duty == "") {
				c.t.Fatalf("%v misses %v from signer %d", n, duties, peer)
			}
			if slices.Contains(duties, duty) {
				observers++
			}
		}
	}
	if observers != by || c.Err != nil {
		c.t.Fatalf("%d signers miss its %s (error: %v)", observers, duty, c.Err)
	}
}

// silence loses the idler's messages of one kind.
func silence[M any](c *calm) (mend func()) {
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if _, ok := m.(M); ok && from.member == idler {
			return nil
		}
		return m
	})
	return func() { c.setScript(nil) }
}

// edit has its peers see other blocks than the idler made.
func edit(c *calm, change func(*replica.Content)) (mend func()) {
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		b, ok := m.(*order.Block)
		if !ok || b.Author != idler {
			return m
		}
		block, content := *b, *b.Content.(*replica.Content)
		content.Payload = new(*content.Payload)
		change(&content)
		block.Content = &content
		return &block
	})
	return func() { c.setScript(nil) }
}

func freeze(c *calm) (mend func()) {
	p := c.nodes[idler].process
	p.pause()
	return p.resume
}

func TestASignerThatStopsDoingItsPartIsNamedUntilItResumes(t *testing.T) {
	for name, fault := range map[string]struct {
		duty                replica.Duty
		payments, observers int
		strike              func(*calm) (mend func())
	}{
		"a stuck loop":               {replica.Blocks, 1, 6, freeze},
		"a stuck loop, when idle":    {replica.Answers, 0, 6, freeze},
		"it answers, with no blocks": {replica.Blocks, 1, 6, silence[*order.Block]},
		"it sends nothing":           {replica.Attestations, 2, 6, silence[any]},
		"it sends no signatures":     {replica.Signatures, 20, 1, silence[replica.Shares]}, // only the collector can tell
		"its signing hangs": {replica.Signatures, 1, 6, func(c *calm) func() {
			return edit(c, func(b *replica.Content) { b.Backlog = 10 * time.Second })
		}},
		"it reads no ledger": {replica.Reports, 1, 6, func(c *calm) func() {
			p := c.nodes[idler].process
			p.stream.ended = true // and it opens no other
			p.after(0, func(time.Time) { p.replica.LedgerLost(nil) })
			c.play(time.Millisecond)
			return func() { p.after(0, func(time.Time) { p.stream = nil }) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 100)
			mend := fault.strike(c)
			for range fault.payments {
				c.sendAmounts(50_000)
				c.play(30 * time.Millisecond)
			}
			if c.play(6 * time.Second); fault.payments == 0 {
				c.play(15 * time.Second)
			}
			c.wantNamed(fault.duty, fault.observers)
			if mend(); fault.duty == replica.Signatures {
				c.pay()
			}
			c.play(3 * time.Second)
			c.wantNamed("", 0)
		})
	}
}

// Each misses some rounds, or makes blocks without the ledger, and then the group is idle.
func TestNobodyIsNamedAfterARestartOrAShortCut(t *testing.T) {
	c := newCalm(t, 1, 100)
	for _, n := range c.nodes {
		mend := c.cut(func(from, to int) bool { return (from == n.index) != (to == n.index) })
		c.submit([]*version{c.newRequest()}, slices.Values([]int{(n.index + 1) % c.size}))
		c.play(300 * time.Millisecond)
		if mend(); n.index%2 == 0 {
			n.kill()
			n.start()
		}
		for range 70 {
			c.play(100 * time.Millisecond)
			c.wantNamed("", 0)
		}
	}
	c.fallSilent()
	c.wantWell("in the end")
}

// Every signer has seconds of signing in hand, and one claims the most that can be said.
func TestNobodyIsNamedUnderOverload(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 2000)
	c.signTime = 10 * time.Millisecond
	edit(c, func(b *replica.Content) { b.Backlog = 10 * time.Second })
	for range 3 {
		c.sendAmounts(slices.Repeat([]bitcoin.Amount{50_000}, 500)...)
		c.play(50 * time.Millisecond)
	}
	for range 80 {
		c.play(100 * time.Millisecond)
		c.wantNamed("", 0)
	}
}

// The others' signatures always reach the ledger before it has the epoch, and then the group is idle.
func TestAPeerThatFindsTheSigningDoneIsNotNamed(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	for peer := range idler {
		c.net.links[peer][idler].delay = 6 * time.Millisecond
	}
	shares := 0
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if s, ok := m.(replica.Shares); ok && from.member == idler {
			shares += len(s)
		}
		return m
	})
	for range 20 {
		c.sendAmounts(50_000)
		c.play(200 * time.Millisecond)
	}
	if shares > 0 {
		t.Fatalf("it was in time for %d payments", shares)
	}
	for range 100 {
		c.play(100 * time.Millisecond)
		c.wantNamed("", 0)
	}
}

// The group is idle when the link mends, so no payment can clear the peer.
func TestAPeerWhoseSharesWereLostIsClearedInAnIdleGroup(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	mend := silence[replica.Shares](c)
	for range 20 {
		c.sendAmounts(50_000)
		c.play(30 * time.Millisecond)
	}
	c.play(6 * time.Second)
	c.wantNamed(replica.Signatures, 1)
	mend()
	c.play(3 * time.Second)
	c.wantNamed("", 0)
}
