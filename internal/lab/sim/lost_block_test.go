package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/lab/knownbug"
)

// loseLastBlock has signer 0 lose a block that has left it and reached nobody, while the signers in down are down.
// If wanted, the others have begun its round. The signer is then down too.
func loseLastBlock(t *testing.T, wanted bool, down ...int) *calm {
	c := newCalm(t, 1, 1000)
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
	must(n.disk.LoseBlocks(at, at+1))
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
	knownbug.Expect(t, "it is recovering")
	for _, restart := range []bool{false, true} { // after a restart the others can't even level without it
		c := loseLastBlock(t, restart, 5, 6)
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
