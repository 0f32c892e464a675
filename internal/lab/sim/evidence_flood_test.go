package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// pad has each liar sign twins in round 2, and the other name them to signer 0 as its evidence.
func (c *calm) pad(twins int) {
	p := c.nodes[0].process
	for _, liars := range [][2]int{{5, 6}, {6, 5}} {
		author, namer := liars[0], liars[1]
		var blocks []*order.Block
		for life := range uint64(twins) {
			blocks = append(blocks, c.seal(author, 2, 10+life, c.refs(1, 0, 1, 2, 3, 4), &treasury.Payload{}))
		}
		for some := range slices.Chunk(blocks, order.MaxFetch) {
			p.handle(func(now time.Time) {
				var evidence replica.Evidence
				for _, b := range some {
					evidence = append(evidence, b.Ref)
				}
				p.replica.Receive(now, namer, evidence)
				for _, b := range some {
					p.replica.Receive(now, author, b)
				}
			})
			c.play(time.Millisecond)
		}
	}
}

// While a block of signer 4 is a second late, the liars have signer 0 accept twins of no use. Only then do they show
// it the block that decides an epoch, and one whose parent that excuses. They send nothing more.
func TestUselessTwinsCannotCrowdOutTheEvidenceUnderRules1(t *testing.T) {
	for name, twins := range map[string]int{"few": 100, "many": order.MaxEvidence / 2} {
		t.Run(name, func(t *testing.T) {
			const liar = 6
			honest, empty := []int{0, 1, 2, 3, 4}, &treasury.Payload{}
			c := newCalm(t, 1, 100, underRules1)
			c.refound()
			c.bringUp(honest...)
			await := func(round uint64) {
				for len(c.refs(round, honest...)) < len(honest) && c.now < time.Minute {
					c.play(10 * time.Microsecond)
				}
			}
			var last []order.Ref
			for round := uint64(1); round < 3; round++ {
				b := c.seal(liar, round, 1, append(c.refs(round-1, honest...), last...), empty)
				c.show(b, honest[:4]...)
				c.show(c.seal(liar, round, 2, c.refs(round-1, honest...), empty), 4)
				last = []order.Ref{b.Ref}
				await(round)
			}
			c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
				if b, ok := m.(*order.Block); ok && b.Author == 4 && b.Round > 3 {
					return nil
				}
				return m
			})
			c.play(time.Second)
			c.pad(twins)
			c.show(c.seal(liar, 3, 1, append(c.refs(2, honest...), last...), empty), 0)
			c.show(c.seal(liar, 3, 2, c.refs(2, honest...), empty), honest[1:]...)
			c.play(2 * time.Millisecond)
			c.show(c.seal(5, 4, 1, append(c.refs(3, honest...), order.Ref{Round: 1, Author: 0, Hash: [32]byte{1}}), empty), 0)
			c.play(2 * time.Millisecond)
			if c.report(0).Epoch != 1 || c.report(1).Epoch != 0 {
				t.Fatalf("nobody is left behind (%v):\n%s", c.Err, c.describe())
			}
			c.setScript(nil)
			if _, paid := c.pay(); paid {
				return
			}
			t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			c.keepDown(honest...)
			c.bringUp(honest...)
			if !c.payEverything() {
				t.Errorf("nor after a restart of all (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}
