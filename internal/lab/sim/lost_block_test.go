package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
)

// The block has left the signer and reached nobody, and the five that are up can't finish its round without it.
func TestASignerDoesNotSignAgainARoundThatDamageHasTaken(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.pay()
	c.play(time.Second)
	n := c.nodes[0]
	c.nodes[5].kill()
	c.nodes[6].kill()
	heal := c.cut(func(from, _ int) bool { return from == 0 })
	c.submit([]*version{c.newRequest()}, order.Set(0).With(1).All())
	c.play(100 * time.Millisecond)
	last := c.check.blocks[place{c.report(0).Latest[0], 0}]
	n.losePower()
	blocks := n.disk.BoundedBlocks()
	at := slices.IndexFunc(blocks, func(data []byte) bool { return c.parse(n, data).(*order.Block).Hash == last.hash })
	must(n.disk.LoseBlocks(at, at+1))
	heal()
	n.start()
	c.play(2 * time.Second)
	if r := c.report(0); r.Intact || r.Phase != "recovering" || c.Err != nil {
		t.Fatalf("it is %s (%s), and a witness: %v (error: %v)", r.Phase, r.Detail, r.Intact, c.Err)
	}
	c.nodes[5].start()
	c.payEverything()
	c.play(time.Second)
	if r := c.report(0); !r.Intact || !r.Ready || c.Err != nil {
		t.Errorf("with a sixth signer it is %s (%s) (error: %v)", r.Phase, r.Detail, c.Err)
	}
}
