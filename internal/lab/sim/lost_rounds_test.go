package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/lab/knownbug"
)

// atRest returns a group that has paid once, and the round that it will run next.
func atRest(t *testing.T) (*calm, uint64) {
	c := newUnbacked(t)
	return c, c.comeToRest()
}

func (c *calm) comeToRest() (nextRound uint64) {
	c.pay()
	c.play(time.Second)
	return c.report(0).Round + 1
}

// withhold keeps blocks from some signers, whoever sends them.
func (c *calm) withhold(from func(b *order.Block, signer int) bool) {
	c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
		if b, isBlock := m.(*order.Block); isBlock && from(b, to) {
			return nil
		}
		return m
	})
}

// recordOf returns where a block is in the log of a signer that is down, and the log's length.
func (c *calm) recordOf(signer int, p place) (at, of int) {
	c.t.Helper()
	n := c.nodes[signer]
	records := n.disk.BoundedBlocks()
	at = slices.IndexFunc(records, func(record []byte) bool {
		b := c.parse(n, record).(*order.Block)
		return p == place{b.Round, b.Author}
	})
	if at < 0 {
		c.t.Fatalf("the log of %v has nothing for %v", n, p)
	}
	return at, len(records)
}

func (c *calm) loseRecord(signer int, p place) {
	at, _ := c.recordOf(signer, p)
	must(c.nodes[signer].disk.LoseBlocks(at, at+1))
}

func (c *calm) loseTail(signer int, from place) {
	must(c.nodes[signer].disk.LoseBlocks(c.recordOf(signer, from)))
}

// Signers 0 to 2 commit a slot on blocks that only they have, sign its template, and lose those blocks. If all three
// signed that round again, the group would skip the slot, and give its coin to another template.
func TestThreeSignersThatLostOneRoundDoNotSignItAgain(t *testing.T) {
	t.Parallel()
	c, slot := atRest(t)
	c.withhold(func(b *order.Block, signer int) bool {
		switch {
		case b.Author == 3 && b.Round == slot:
			return signer >= 5 && c.rounds[slot+1][signer] == nil // a bare quorum supports it
		case b.Author == 4 && b.Round == slot+1:
			return signer >= 5
		}
		return b.Author <= 2 && b.Round >= slot+2 && signer >= 3
	})
	var first *version
	for _, signer := range []int{3, 2, 4} {
		v := c.newRequest()
		if v.amount = 50_000; first == nil {
			first = v
		}
		c.submit([]*version{v}, order.Set(0).With(signer).All())
	}
	c.play(500 * time.Millisecond)
	if !first.signed || c.Err != nil {
		t.Fatalf("the slot's template is not signed (%v):\n%s", c.Err, c.describe())
	}
	c.keepDown(0, 1, 2)
	for signer := range 3 {
		c.nodes[signer].disk.Crash(loseAll{})
		c.loseTail(signer, place{slot + 1, 4})
	}
	c.withhold(func(b *order.Block, signer int) bool {
		return signer != 3 && signer != 4 && (b.Author == 4 && b.Round > slot || b.Author == 3 && b.Round > slot+1)
	})
	c.bringUp(0, 1, 2)
	c.play(10 * time.Second)
	c.setScript(nil)
	c.play(5 * time.Second)
	if c.Err != nil {
		t.Error(c.Err)
	}
}

// Of the five that acknowledged a request, two are away, two are on old disks, and damage has taken it from the last.
// That one's four peers agree, and are all behind.
func TestASignerWithGapsWaitsForThePeersThatKnowMore(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*calm, int, place){"a record": (*calm).loseRecord, "the tail": (*calm).loseTail} {
		c, round := atRest(t)
		old := c.nodes[1:3]
		for _, n := range old {
			n.backup = n.disk.Clone()
		}
		c.keepDown(5, 6)
		c.pay()
		c.keepDown(0, 1, 2, 3, 4)
		c.nodes[0].disk.Crash(loseAll{})
		lose(c, 0, place{round, 3})
		for _, n := range old {
			n.restoreBackup()
		}
		c.bringUp(0, 1, 2, 5, 6)
		c.play(10 * time.Second)
		c.bringUp(3, 4)
		if _, paid := c.pay(); !paid || c.Err != nil {
			t.Errorf("without %s, paid: %v (%v)", name, paid, c.Err)
		}
	}
}

// Signer 0's last block has reached nobody. It loses a parent of that block, whose author is down and told nobody else.
func TestFiveSignersPayThoughOneHasLostAParentOfItsLastBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `paid: false \(<nil>\)\n.*waits for a parent of its own block`)
	newUnbacked(t).withoutAParent(func(c *calm, parent place) { c.loseRecord(0, parent) }).expectPayment()
}

func TestFiveSignersPayThoughOneHasLostOneCopyOfAParentOfItsLastBlock(t *testing.T) {
	t.Parallel()
	newUnbacked(t).withoutAParent(func(c *calm, parent place) {
		at, _ := c.recordOf(0, parent)
		must(c.nodes[0].disk.DamageBlocks(at, at+1))
	}).expectPayment()
}

func TestFiveSignersPayThoughOneHasAParentOfItsLastBlockOnlyInItsBackup(t *testing.T) {
	t.Parallel()
	newBacked(t).withoutAParent(func(c *calm, parent place) { c.loseRecord(0, parent) }).expectPayment()
}

func (c *calm) withoutAParent(harm func(c *calm, parent place)) *calm {
	round := c.comeToRest()
	c.keepDown(6)
	c.withhold(func(b *order.Block, signer int) bool {
		if b.Round > round {
			return b.Author == 0 || b.Author == 5 || signer == 0
		}
		return b.Author == 5 && signer != 0
	})
	c.submit([]*version{c.newRequest()}, order.Set(0).With(5).All())
	c.play(100 * time.Millisecond)
	c.keepDown(0, 5)
	harm(c, place{round, 5})
	c.setScript(nil)
	c.bringUp(0)
	return c
}

func (c *calm) expectPayment() {
	c.t.Helper()
	if _, paid := c.pay(); !paid || c.Err != nil {
		c.t.Errorf("paid: %v (%v)\n%s", paid, c.Err, c.describe())
	}
}

// The runbook's last resort, with no sixth signer.
func TestEmptyingTheWaitingSignerFreesFive(t *testing.T) {
	t.Parallel()
	for _, c := range []*calm{loseLastBlock(t, true, 5, 6), newUnbacked(t).withoutAParent(func(c *calm, parent place) { c.loseRecord(0, parent) })} {
		n := c.nodes[0]
		n.start()
		c.play(5 * time.Second)
		if r := c.report(0); r.Ready || !strings.Contains(r.Detail, "its own block") {
			t.Fatalf("it has not waited:\n%s", c.describe())
		}
		n.wipe()
		n.start()
		c.recoverFromGaps(t)
	}
}

// withoutTheLastRounds has five signers run some rounds. Damage takes those from three logs, and the other two disks are emptied.
func withoutTheLastRounds(t *testing.T) *calm {
	c, round := atRest(t)
	c.keepDown(5, 6)
	c.pay()
	c.keepDown(0, 1, 2, 3, 4)
	for signer, n := range c.nodes[:5] {
		if n.disk.Crash(loseAll{}); signer < 3 {
			c.loseTail(signer, place{round, signer})
		} else {
			n.wipe()
		}
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(10 * time.Second)
	return c
}

func TestSevenSignersWaitForRoundsThatNoDiskHolds(t *testing.T) {
	t.Parallel()
	c := withoutTheLastRounds(t)
	for signer := range c.nodes {
		says := "of the 4 witnesses needed"
		if signer < 3 {
			says = "waits for the blocks of rounds"
		}
		if r := c.report(signer); r.Ready || !strings.Contains(r.Detail, says) || c.Err != nil {
			t.Fatalf("signer %d does not say that it waits (%v):\n%s", signer, c.Err, c.describe())
		}
	}
}

// The runbook's last resort. Three signers have lost every copy of their last blocks, so the other four can't pass that round.
func TestEmptyingOneOfThreeWaitingSignersFreesTheGroup(t *testing.T) {
	t.Parallel()
	c, round := atRest(t)
	c.withhold(func(b *order.Block, _ int) bool { return b.Author <= 2 })
	c.submit([]*version{c.newRequest()}, order.Set(0).With(6).All())
	c.play(100 * time.Millisecond)
	c.keepDown(0, 1, 2)
	for signer := range 3 {
		c.nodes[signer].disk.Crash(loseAll{})
		c.loseRecord(signer, place{round, signer})
	}
	c.setScript(nil)
	c.bringUp(0, 1, 2)
	c.play(10 * time.Second)
	if r := c.report(0); r.Intact || r.Round >= round {
		t.Fatalf("it has not waited:\n%s", c.describe())
	}
	c.nodes[0].wipe()
	c.nodes[0].start()
	c.recoverFromGaps(t)
	if r := c.report(2); !r.Intact || !r.Ready {
		t.Errorf("the others have not followed:\n%s", c.describe())
	}
}
