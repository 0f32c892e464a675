package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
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
			top := c.report(shown).Latest[shown]
			c.showChain(liar, 1, from, top, shown)
			if s.twins {
				c.showChain(liar, 2, from, top-1, 1, 2, 3)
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

// showChain fills a liar's rounds with blocks that each reference the one before.
func (c *calm) showChain(liar int, life, from, until uint64, to ...int) {
	var last []order.Ref
	for r := from; r <= until; r++ {
		b := c.seal(liar, r, life, append(c.refs(r-1, 0, 1, 2, 3, 4), last...), &treasury.Payload{})
		c.weigh(b)
		last = []order.Ref{b.Ref}
		c.show(b, to...)
	}
}

// The others have a quorum without the signer that built on the hoard. So their rounds never stand still, they
// get no more room, and they accept no block that descends from the hoard.
func TestASignerThatBuiltOnAHoardIsNotLeftOut(t *testing.T) {
	t.Parallel()
	for _, h := range []hoard{{rounds: 200, twins: true}, {rounds: 200}, {rounds: 100, twins: true}, {rounds: 120, twins: true, goesOn: true}} {
		t.Run(fmt.Sprintf("%+v", h), h.play)
	}
}

type hoard struct {
	rounds uint64
	twins  bool // the others are shown other blocks for those rounds
	goesOn bool // the liar then shows the signer a twin in every round
}

func (h hoard) play(t *testing.T) {
	c := newCalm(t, 1, 100)
	const liar, shown = 6, 0
	c.keepDown(liar)
	c.Seed = 2 // its blocks count as being of the largest size
	c.nodes[liar].corrupt([]lie{}, stonewall{})
	c.pay()
	from := c.report(0).Round + 1
	for c.report(0).Round < from+h.rounds {
		c.readBalance(c.nodes[0])
		c.play(50 * time.Millisecond)
	}
	c.play(time.Second)
	delay := func(extra time.Duration) {
		for from := range c.size {
			c.net.links[from][shown].extra = extra
			for to := range c.size {
				c.net.links[from][to].delay = 40 * time.Millisecond
			}
		}
	}
	delay(time.Second)
	top, v := c.report(shown).Latest[shown]+1, c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, func(yield func(int) bool) { yield(shown) })
	c.play(100 * time.Millisecond)
	for author := 1; author <= 3; author++ {
		c.show(c.rounds[top][author], shown)
	}
	c.showChain(liar, 1, from, top, shown)
	if h.twins {
		c.showChain(liar, 2, from, top-1, 1, 2, 3, 4, 5)
	}
	c.play(700 * time.Millisecond)
	if c.report(shown).Latest[shown] != top+1 {
		t.Fatalf("signer 0 has not built on the hoard (%v):\n%s", c.Err, c.describe())
	}
	delay(0)
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if honest, ok := m.(*order.Block); h.goesOn && ok && honest.Author == 1 && honest.Round > top {
			top = honest.Round
			for life, to := range [][]int{{shown}, {1, 2, 3, 4, 5}} {
				b := c.seal(liar, top, uint64(life), honest.Parents, &treasury.Payload{})
				c.weigh(b)
				c.show(b, to...)
			}
		}
		return m
	})
	c.play(time.Second)
	v = c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, func(yield func(int) bool) { yield(shown) })
	if !c.playUntil(resumeLimit, func() bool { return v.paid }) {
		t.Errorf("six honest signers are connected, and its request is unpaid (%v):\n%s", c.Err, c.describe())
	}
}

// Peers may be unable to accept a block until the order has passed one of its ancestors, as if that is of an abandoned history.
func TestAnIdleGroupJoinsTheRoundOfABlockThatWaitsForAParent(t *testing.T) {
	c := newCalm(t, 1, 100)
	const played = 6
	c.keepDown(played)
	c.nodes[played].liar = newQuietLiar(c.nodes[played])
	c.payNew(1)
	top := c.report(0).Round
	missing := order.Ref{Round: top, Author: played, Hash: [32]byte{1}}
	c.show(c.sealEmpty(played, top+1, append(c.refs(top, 0, 1, 2, 3, 4, 5), missing)), 0, 1, 2, 3, 4, 5)
	if c.play(3 * time.Second); c.report(0).Round != top+1 || c.Err != nil {
		t.Errorf("the group is not at round %d (%v):\n%s", top+1, c.Err, c.describe())
	}
}

// favourOneSigner has a liar make a block in every round, each on its last, and send those only to signer 0. It signs
// no twins. Each is punctual there, and so takes nothing of an allowance. For the first ten rounds nobody hears signer 0.
func favourOneSigner(t *testing.T, large bool) {
	const liar, shown = 6, 0
	c := newCalm(t, 1, 100)
	c.keepDown(liar)
	c.pay()
	c.play(time.Second)
	if c.nodes[liar].corrupt([]lie{}, stonewall{}); large {
		c.Seed = 2 // its blocks count as being of the largest size
	}
	var last []order.Ref
	first := c.report(1).Round
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if own, ok := m.(*order.Block); ok && from.member == shown && own.Author == shown && (last == nil || last[0].Round < own.Round) {
			parents := append(c.refs(own.Round-1, 0, 1, 2, 3, 4, 5), last...)
			b := c.seal(liar, own.Round, 1, parents, &treasury.Payload{})
			c.weigh(b)
			last = []order.Ref{b.Ref}
			c.show(b, shown)
		}
		if from.member == shown && c.rounds[first+10] == nil {
			return nil
		}
		return m
	})
	c.playUntil(time.Minute, func() bool {
		c.readBalance(c.nodes[1])
		return c.report(1).Round > first+2*c.group.Charter.Depth
	})
	for from := range c.size {
		for to := range c.size {
			c.net.links[from][to].delay = 40 * time.Millisecond
		}
	}
	v := c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, slices.Values([]int{shown}))
	if !c.playUntil(resumeLimit, func() bool { return v.paid }) {
		t.Errorf("six honest signers are connected, and its request is unpaid (%v):\n%s", c.Err, c.describe())
	}
}

func TestASignerThatAloneGetsALiarsSmallBlocksIsNotLeftOut(t *testing.T) {
	t.Parallel()
	favourOneSigner(t, false)
}

// The liar's chain grows faster than the others' allowances take it in, so signer 0 must stop building on it.
// Otherwise its blocks are ordered ever later, until that is the whole depth.
func TestASignerThatAloneGetsALiarsLargeBlocksIsNotLeftOut(t *testing.T) {
	t.Parallel()
	favourOneSigner(t, true)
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
