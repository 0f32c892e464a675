package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

var plots = flag.Uint64("plots", 60, "how many plots of twins and made-up parents to try")

// plot is two liars that sign twins, some with a made-up parent, and show each to other signers.
type plot struct {
	*calm
	victims []int
	last    map[int]order.Ref // by liar: the twin that it builds on
}

func (p *plot) strike(liar int, round uint64) {
	honest := p.refs(round-1, 0, 1, 2, 3, 4)
	seal := func(parents ...order.Ref) *order.Block {
		return p.seal(liar, round, p.rng.Uint64(), slices.Concat(honest, parents), &treasury.Payload{})
	}
	var parents []order.Ref
	for _, author := range []int{5, 6} {
		if ref := p.last[author]; round > 1 && ref.Round == round-1 && (author == liar) != p.oneIn(6) {
			parents = append(parents, ref)
		}
	}
	shown := pick(p.world, 4, 4, 4, 1, 1, 2)
	if round > 2 && liar == 5 {
		parents = append(parents, order.Ref{Round: max(round-pick[uint64](p.world, 2, 2, 3), 1), Author: p.rng.IntN(5), Hash: [32]byte{1}})
	}
	b := seal(parents...)
	p.last[liar] = b.Ref
	p.show(b, p.victims[:shown]...)
	p.show(seal(), p.victims[shown:]...)
}

// Liars plot in a group's first rounds, while signers restart, and then fall silent for good.
func TestNoPlotOfTwinsAndMadeUpParentsStallsAGroup(t *testing.T) {
	for seed := range *plots {
		c := newCalm(t, seed, 100)
		c.refound()
		c.bringUp(0, 1, 2, 3, 4)
		p := &plot{c, c.rng.Perm(5), map[int]order.Ref{}}
		for round, last := uint64(1), uint64(3+c.rng.IntN(4)); round <= last; round++ {
			p.strike(6, round)
			if c.oneIn(4) || round == last {
				p.strike(5, round)
			}
			for end := c.now + time.Second; len(c.rounds[round]) < 5 && c.now < end; c.play(100 * time.Microsecond) {
				if n := c.nodes[c.rng.IntN(5)]; c.oneIn(300) {
					pick(c.world, n.shutDown, n.kill, n.losePower)()
					n.start()
				}
			}
			if len(c.rounds[round]) < 5 {
				break
			}
		}
		began := c.now
		if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
			t.Errorf("plot %d: paid is %v after %v (%v):\n%s", seed, paid, c.now-began, c.Err, c.describe())
		}
	}
}
