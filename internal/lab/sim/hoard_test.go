package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// A liar skips many rounds. While one honest signer restarts, it shows another a chain of the largest
// blocks for those rounds, which that one needs for its quorum. Then it falls silent, and the five honest
// signers can go on only once all of them hold that chain. The blocks only count as large, so this
// checks the room for them and the round trips, and not the time that their bytes would take.
func TestAHoardShownToOneSignerReachesTheOthers(t *testing.T) {
	for _, s := range []struct {
		rounds uint64
		twins  bool // the others were shown other blocks for those rounds
	}{{100, false}, {240, false}, {100, true}, {240, true}} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			c := newCalm(t, 1, 100)
			const liar, shown, restarting = 6, 0, 4
			c.keepDown(5, liar)
			c.Seed = 2 // its blocks count as being of the largest size
			c.nodes[liar].corrupt([]lie{}, stonewall{})
			c.pay()
			from := c.report(0).Round + 1
			for c.report(0).Round < from+s.rounds {
				c.readBalance(c.nodes[0])
				c.play(50 * time.Millisecond)
			}
			c.nodes[restarting].kill()
			c.readBalance(c.nodes[0])
			c.play(50 * time.Millisecond)
			chain := func(life, until uint64, to ...int) {
				var last []order.Ref
				for r := from; r <= until; r++ {
					b := c.seal(liar, r, life, append(c.refs(r-1, 0, 1, 2, 3, 4), last...), &treasury.Payload{})
					c.weigh(b)
					last = []order.Ref{b.Ref}
					c.show(b, to...)
				}
			}
			top := c.report(shown).Latest[shown]
			chain(1, top, shown)
			if s.twins {
				chain(2, top-1, 1, 2, 3)
			}
			for from := range c.size {
				for to := range c.size {
					c.net.links[from][to].delay = 20 * time.Millisecond
				}
			}
			var most int
			c.weighBlocks(&most)
			c.play(time.Second)
			c.nodes[restarting].start()
			began := c.now
			if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
				t.Errorf("paid is %v after %v (%v):\n%s", paid, c.now-began, c.Err, c.describe())
			}
			c.play(time.Second)
			c.nodes[shown].shutDown()
			c.nodes[shown].start()
			if _, paid := c.pay(); !paid || most > hoardMemory {
				t.Errorf("after a restart paid is %v, and a signer held %d MiB of blocks (%v)", paid, most>>20, c.Err)
			}
		})
	}
}

// hoardMemory is a budget, and a few blocks more. The longer chains weigh 180 MiB each.
const hoardMemory = 56 << 20

// weighBlocks keeps track of the most memory that any signer's blocks take, from now on.
func (c *calm) weighBlocks(most *int) {
	for _, n := range c.nodesWhere(func(n *node) bool { return n.process != nil && n.process.replica != nil }) {
		held, bytes := scales{seen: map[any]bool{}}, 0
		held.add(reflect.ValueOf(n.process.replica))
		for _, b := range held.blocks {
			if b.Content != nil {
				bytes += len(b.Bytes) + b.Decoded
			}
		}
		*most = max(*most, bytes)
	}
	c.after(100*time.Millisecond, func() { c.weighBlocks(most) })
}
