package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/past/cut"
	"quorate/internal/past/plan"
)

// calmOfPlan1 returns a stopped group, in which signers 0 to 4 have run so many rounds of release 0.1.0. They are
// level and have given up their old folders, so they begin the cut in step.
func calmOfPlan1(t *testing.T, rounds int) *calm {
	c, _ := foundCalm(t, 1, 100, func(c *charter.Charter) { c.PlanVersion = 1 })
	c.Seed, c.upgrade = firstUpgraded, upgrade{parser: cut.NewParser(c.group.Charter), blocks: map[place]made{}}
	old := c.foundPast(func(each func([]bitcoin.Coin) error) error { return each(c.ledger.feed[0].PaidTo(0, 0)) })
	c.upgrade.past, old.signers, old.odds = old, old.signers[:5], 1<<30
	c.playOld(rounds)
	for _, s := range old.signers {
		s.take(slices.Concat(old.rounds[s.whole:]...)...)
		must(s.n.disk.Blocks.Sync())
		must(s.n.disk.Facts.Put(store.Changes{factOld: nil}))
	}
	for round, blocks := range old.rounds {
		c.rounds[uint64(round)] = maps.Collect(slices.All(blocks))
	}
	return c
}

// sealOld makes an empty block of the old order.
func (c *calm) sealOld(author int, round, life uint64, parents []order.Ref) *order.Block {
	content := cut.Content{Incarnation: life, Payload: &plan.Payload{Speaks: plan.Version}}
	b := &order.Block{Ref: order.Ref{Round: round, Author: author}, Parents: parents, Attested: receipt.Heads{}.Append(nil), Payload: content.Append(nil)}
	c.upgrade.parser.Group.Seal(b, c.group.Keys[author].Identity)
	m, err := c.upgrade.parser.Parse(b.Bytes)
	must(err)
	return m.(*order.Block)
}

// oldEpoch returns the last epoch of the old order that a signer of the cut has decided.
func (c *calm) oldEpoch(i int) uint64 { return c.nodes[i].cutter.signer.State().Rounds().Next() - 1 }

// pad has each liar sign twins in round 2, and the other name them to signer 0 as its evidence.
func (c *calm) pad(twins int) {
	p := c.nodes[0].cutter
	for _, liars := range [][2]int{{5, 6}, {6, 5}} {
		author, namer := liars[0], liars[1]
		var blocks []*order.Block
		for life := range uint64(twins) {
			blocks = append(blocks, c.seal(author, 2, 10+life, c.refs(1, 0, 1, 2, 3, 4), &treasury.Payload{}))
		}
		for some := range slices.Chunk(blocks, order.MaxFetch) {
			p.handle(func(now time.Time) {
				var evidence group.Evidence
				for _, b := range some {
					evidence = append(evidence, b.Ref)
				}
				p.signer.Receive(now, namer, evidence)
				for _, b := range some {
					p.signer.Receive(now, author, b)
				}
			})
			c.play(time.Millisecond)
		}
	}
}

// leavePeersBehind starts five honest signers, whose next round is r. A block of signer 4 is held back until the script
// is replaced. A second later, the liars show signer 0 the block that decides epoch r, and one whose parent that excuses.
// The deciding block also references those behind, which only signer 0 is shown.
func (c *calm) leavePeersBehind(r uint64, excused order.Ref, meanwhile func(), behind ...*order.Block) {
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
	for _, b := range behind {
		last = append(last, b.Ref)
	}
	for _, b := range append([]*order.Block{c.seal(liar, r+2, 1, append(c.refs(r+1, honest...), last...), empty)}, behind...) {
		c.show(b, 0)
	}
	c.show(c.seal(liar, r+2, 2, c.refs(r+1, honest...), empty), honest[1:]...)
	c.play(2 * time.Millisecond)
	c.show(c.seal(5, r+3, 1, append(c.refs(r+2, honest...), excused), empty), 0)
	c.play(2 * time.Millisecond)
	if c.oldEpoch(0) != r || c.oldEpoch(1) != r-1 {
		c.t.Fatalf("nobody is left behind (%v):\n%s", c.Err, c.describe())
	}
}

// The liars first have signer 0 accept twins of no use, and send nothing afterwards.
func TestUselessTwinsCannotCrowdOutTheEvidenceInTheCutFromPlan1(t *testing.T) {
	for name, twins := range map[string]int{"few": 100, "many": order.MaxEvidence / 2} {
		t.Run(name, func(t *testing.T) {
			c := calmOfPlan1(t, 0)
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

// floodDuringTheCut makes the parent that signer 0 has done without a real one, with a tree of twins behind it. Its
// peers take those on its budget, among others, while its evidence is late. Then the liars fall silent.
func floodDuringTheCut(t *testing.T, fan int, twinBehind bool) {
	const r = 41
	c := calmOfPlan1(t, r-1)
	tree := c.twinTree(r, fan, new(uint64(2)))
	for _, b := range tree {
		b.Decoded += order.MaxPayload // it only counts as large
	}
	var behind []*order.Block
	if twinBehind {
		behind = append(behind, c.seal(6, r, 1<<20, c.refs(r-1, 0, 1, 2, 3, 4), nil))
	}
	c.leavePeersBehind(r, tree[0].Ref, func() {}, behind...)
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		b, isBlock := m.(*order.Block)
		if _, isEvidence := m.(group.Evidence); isEvidence || isBlock && b.Author == 6 && b.Round == r+2 {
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
		t.Errorf("five honest signers are connected, and paid is %v after %v (%v)\n%s", paid, c.now-began, c.Err, c.describe())
	}
}

func TestAFewHundredTwinsCannotStopTheCutFromPlan1(t *testing.T) {
	t.Parallel()
	floodDuringTheCut(t, 7, false)
	floodDuringTheCut(t, 7, true)
}

func TestAFloodOfTwinsCannotStopTheCutFromPlan1(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `five honest signers are connected, and paid is .* \(<nil>\)`)
	floodDuringTheCut(t, 13, false)
}

// The deciding twin rests on one that bears on no slot. This stall lasts until the signers restart.
func TestAFloodOfTwinsCannotKeepOutTheEvidencesHistory(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `five honest signers are connected, and paid is .* \(<nil>\)`)
	floodDuringTheCut(t, 13, true)
}
