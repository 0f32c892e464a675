package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/lab/knownbug"
)

// loseLastBlock has signer 0 lose a block that has left it and reached nobody, while the signers in down are down.
// If wanted, the others have begun its round. The signer is then down too.
func loseLastBlock(t *testing.T, wanted bool, down ...int) *calm {
	return newCalm(t, 1, 1000).harmLastBlock((*memstore.Disk).LoseBlocks, wanted, down...)
}

func (c *calm) harmLastBlock(harm func(d *memstore.Disk, from, to int) error, wanted bool, down ...int) *calm {
	c.pay()
	c.play(time.Second)
	n := c.nodes[0]
	for _, member := range down {
		c.nodes[member].kill()
	}
	heal := c.cut(func(from, _ int) bool { return from == 0 })
	asked := 0
	if wanted {
		asked = 1
	}
	c.submit([]*version{c.newRequest()}, order.Set(0).With(asked).All())
	c.play(100 * time.Millisecond)
	last := c.check.blocks[place{c.report(0).Latest[0], 0}]
	n.losePower()
	blocks := n.disk.BoundedBlocks()
	at := slices.IndexFunc(blocks, func(data []byte) bool { return c.parse(n, data).(*order.Block).Hash == last.hash })
	must(harm(n.disk, at, at+1))
	heal()
	return c
}

// The five that are up can't finish the round without it, but a sixth comes in time.
func TestASignerDoesNotSignAgainARoundThatDamageHasTaken(t *testing.T) {
	t.Parallel()
	c := loseLastBlock(t, true, 5, 6)
	c.nodes[0].start()
	c.play(2 * time.Second)
	if r := c.report(0); r.Intact || r.Phase != "recovering" || c.Err != nil {
		t.Fatalf("it is %s (%s), and a witness: %v (error: %v)", r.Phase, r.Detail, r.Intact, c.Err)
	}
	c.nodes[5].start()
	c.recoverFromGaps(t)
}

func TestFiveSignersPayThoughOneHasLostItsLastBlock(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `waits for its own block.* \(error: <nil>\)`)
	payAmongFive(t, newUnbacked, (*memstore.Disk).LoseBlocks)
}

func TestFiveSignersPayThoughOneHasLostOneCopyOfItsLastBlock(t *testing.T) {
	t.Parallel()
	payAmongFive(t, newUnbacked, (*memstore.Disk).DamageBlocks)
}

func TestFiveSignersPayThoughOneHasItsLastBlockOnlyInItsBackup(t *testing.T) {
	t.Parallel()
	payAmongFive(t, newBacked, (*memstore.Disk).LoseBlocks)
}

func newUnbacked(t *testing.T) *calm { return newCalm(t, 1, 1000) }

func payAmongFive(t *testing.T, found func(*testing.T) *calm, harm func(d *memstore.Disk, from, to int) error) {
	for _, restart := range []bool{false, true} { // after a restart the others can't even level without it
		c := found(t).harmLastBlock(harm, restart, 5, 6)
		for _, n := range c.nodes[:5] {
			if restart {
				n.kill()
			}
			n.start()
		}
		c.play(4 * time.Second)
		c.recoverFromGaps(t)
	}
}

func TestASignerThatWaitsForALostBlockSaysWhichAndWhoMayHaveIt(t *testing.T) {
	t.Parallel()
	c := loseLastBlock(t, true, 5, 6)
	c.nodes[0].start()
	c.nodes[0].process.replica.Unlinked(order.Set(0).With(5).With(6))
	c.play(5 * time.Second)
	round := fmt.Sprintf("its own block of round %d", c.check.top)
	if r := c.report(0); !strings.Contains(r.Detail, round) || !strings.Contains(r.Detail, "not heard from: signer5, signer6") {
		t.Errorf("it is %s (%s)", r.Phase, r.Detail)
	}
}

// Each signer's last block is in no later one, so only the rest of the rounds makes its peers sync it.
func TestBlocksAreSyncedWhenTheRoundsComeToRest(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.keepDown(5, 6)
	c.pay()
	c.play(time.Second)
	last := c.check.top
	for signer, n := range c.nodes[:5] {
		n.kill()
		if n.disk.Crash(loseAll{}); signer < 2 {
			c.loseRecord(signer, place{last, signer})
		}
	}
	c.bringUp(0, 1, 2, 3, 4)
	if _, paid := c.pay(); !paid || c.Err != nil {
		t.Errorf("paid: %v (%v)\n%s", paid, c.Err, c.describe())
	}
}

func TestASignerKeepsItsGapsWhileTheGroupDoesNotNeedIt(t *testing.T) {
	t.Parallel()
	c := loseLastBlock(t, false)
	c.nodes[0].start()
	c.play(10 * time.Second)
	if r := c.report(0); r.Intact {
		t.Fatalf("it is %s (%s)", r.Phase, r.Detail)
	}
	c.pay()
	c.recoverFromGaps(t)
}

func TestASignerKeepsItsGapsWithoutFourIntactPeers(t *testing.T) {
	t.Parallel()
	c := loseLastBlock(t, true, 4, 5, 6)
	c.nodes[0].start()
	c.play(10 * time.Second)
	c.nodes[4].start()
	c.nodes[5].start()
	c.recoverFromGaps(t)
}

func (c *calm) recoverFromGaps(t *testing.T) {
	t.Helper()
	c.payEverything()
	c.play(time.Second)
	if r := c.report(0); !r.Intact || !r.Ready || c.Err != nil {
		t.Errorf("it is %s (%s) (error: %v)", r.Phase, r.Detail, c.Err)
	}
}

// It levels as an empty disk does, but its mark still says how far it signed.
func TestASignerThatIsNotIntactDoesNotSignAgainARoundThatItKnowsOf(t *testing.T) {
	t.Parallel()
	c := loseLastBlock(t, true, 5, 6)
	n := c.nodes[0]
	must(n.disk.Facts.Put(store.Changes{store.Forgot: {}}))
	for range 2 {
		n.start()
		c.play(2 * time.Second)
		if r := c.report(0); r.Intact || !strings.Contains(r.Detail, "its own block of round") || c.Err != nil {
			t.Fatalf("it is %s (%s), and a witness: %v (error: %v)", r.Phase, r.Detail, r.Intact, c.Err)
		}
		n.kill()
	}
	n.start()
	c.nodes[5].start()
	c.recoverFromGaps(t)
}
