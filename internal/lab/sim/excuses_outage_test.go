package sim

import (
	"fmt"
	"testing"
	"time"
)

// Signer 0 alone decides an epoch, and its peers build on an excused parent. Then any
// number of them stop too, in any way, and all five come back one after another.
func TestFiveSignersPayAfterAnyOutage(t *testing.T) {
	stops := map[string]func(*node){"stop": (*node).shutDown, "kill": (*node).kill, "power": (*node).losePower}
	for name, stop := range stops {
		for peers := range 5 {
			t.Run(fmt.Sprint(name, peers), func(t *testing.T) {
				c, _ := stopAhead(t, stop, true)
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
