package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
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

// leavePeersBehind starts five honest signers, whose next round is r. A block of signer 4 is held back until the script
// is replaced. A second later, the liars show signer 0 the block that decides epoch r, and one whose parent that excuses.
func (c *calm) leavePeersBehind(r uint64, excused order.Ref, meanwhile func()) {
	const liar = 6
	honest, empty := []int{0, 1, 2, 3, 4}, &treasury.Payload{}
	c.bringUp(honest...)
	var last []order.Ref
	for round := r; round < r+2; round++ {
		b := c.seal(liar, round, 1, append(c.refs(round-1, honest...), last...), empty)
		c.show(b, honest[:4]...)
		c.show(c.seal(liar, round, 2, c.refs(round-1, honest...), empty), 4)
		last = []order.Ref{b.Ref}
		for len(c.refs(round, honest...)) < len(honest) && c.now < time.Minute && c.Err == nil {
			c.play(10 * time.Microsecond)
		}
	}
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if b, ok := m.(*order.Block); ok && b.Author == 4 && b.Round > r+2 {
			return nil
		}
		return m
	})
	c.play(time.Second)
	meanwhile()
	c.show(c.seal(liar, r+2, 1, append(c.refs(r+1, honest...), last...), empty), 0)
	c.show(c.seal(liar, r+2, 2, c.refs(r+1, honest...), empty), honest[1:]...)
	c.play(2 * time.Millisecond)
	c.show(c.seal(5, r+3, 1, append(c.refs(r+2, honest...), excused), empty), 0)
	c.play(2 * time.Millisecond)
	if c.report(0).Epoch != r || c.report(1).Epoch != r-1 {
		c.t.Fatalf("nobody is left behind (%v):\n%s", c.Err, c.describe())
	}
}

// The liars first have signer 0 accept twins of no use, and send nothing afterwards.
func TestUselessTwinsCannotCrowdOutTheEvidenceUnderRules1(t *testing.T) {
	for name, twins := range map[string]int{"few": 100, "many": order.MaxEvidence / 2} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 100, underRules1)
			c.refound()
			c.leavePeersBehind(1, order.Ref{Round: 1, Author: 0, Hash: [32]byte{1}}, func() { c.pad(twins) })
			c.setScript(nil)
			if _, paid := c.pay(); paid {
				return
			}
			t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			c.keepDown(0, 1, 2, 3, 4)
			c.bringUp(0, 1, 2, 3, 4)
			if !c.payEverything() {
				t.Errorf("nor after a restart of all (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}

// floodAfterAnUpgrade makes the parent that signer 0 has done without a real one, with a tree of twins behind it. Its
// peers take those on its budget, among others, while its evidence is late. Then the liars fall silent.
func floodAfterAnUpgrade(t *testing.T, fan int) {
	const r = 41
	c := newCalm(t, 1, 100, underRules1)
	c.refound()
	c.storeRoundsOfFormat1(r-1, 0, 1, 2, 3, 4)
	tree := c.twinTree(r, fan, new(uint64(2)))
	for _, b := range tree {
		b.Decoded += order.MaxPayload // it only counts as large
	}
	c.leavePeersBehind(r, tree[0].Ref, func() {})
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		b, isBlock := m.(*order.Block)
		if _, isEvidence := m.(replica.Evidence); isEvidence || isBlock && b.Author == 6 && b.Round == r+2 {
			return nil
		}
		return m
	})
	c.play(time.Second) // the peers have more room once they stand still
	c.showInOrder(tree, 1, 2, 3, 4)
	c.play(10 * time.Millisecond)
	c.setScript(nil)
	began := c.now
	if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
		t.Errorf("five honest signers are connected, and paid is %v after %v (%v)", paid, c.now-began, c.Err)
	}
}

func TestAFewHundredTwinsCannotStopAnUpgradeFromRules1(t *testing.T) {
	t.Parallel()
	floodAfterAnUpgrade(t, 7)
}

func TestAFloodOfTwinsCannotStopAnUpgradeFromRules1(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `five honest signers are connected, and paid is .* \(<nil>\)`)
	floodAfterAnUpgrade(t, 13)
}
