package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/order"
	"quorate/internal/treasury"
)

// Signer 0 alone decides an epoch under rules 1, and its peers build on an excused parent. Then any
// number of them stop too, in any way, and all five come back one after another.
func TestFiveSignersPayAfterAnyOutageUnderRules1(t *testing.T) {
	stops := map[string]func(*node){"stop": (*node).shutDown, "kill": (*node).kill, "power": (*node).losePower}
	for name, stop := range stops {
		for peers := range 5 {
			t.Run(fmt.Sprint(name, peers), func(t *testing.T) {
				const r, liar = 2, 5
				c := newCalm(t, 1, 100, underRules1)
				c.refound()
				c.bringUp(0, 1, 2, 3, 4)
				c.decideAloneUnderRules1()
				for c.report(0).Epoch < r && c.now < time.Minute {
					c.play(10 * time.Microsecond)
				}
				c.nodes[0].keptDown = true
				stop(c.nodes[0])
				c.play(time.Second)
				parents := append(c.refs(r+2, 0, 1, 2, 3, 4), order.Ref{Round: r - 1, Author: 0, Hash: [32]byte{1}})
				c.show(c.seal(liar, r+3, 1, parents, &treasury.Payload{}), 1, 2, 3, 4)
				c.play(3 * time.Second)
				for _, n := range c.nodes[1 : 1+peers] {
					n.keptDown = true
					stop(n)
				}
				c.bringUp(0)
				c.play(time.Millisecond)
				stop(c.nodes[0])
				for i := range 1 + peers {
					c.bringUp(i)
					c.play(time.Second)
				}
				_, paid := c.pay()
				if !paid {
					t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
				}
			})
		}
	}
}
