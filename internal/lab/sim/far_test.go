package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/layout"
)

// place gives the links between signers the delays of one of the benchmark's layouts. The ledger stays beside all.
func (c *calm) place(name string) {
	l, err := layout.Load(name)
	must(err)
	for from := range c.nodes {
		for to := range c.nodes {
			c.net.links[from][to].delay = max(l.Link(from, to).Delay, 100*time.Microsecond)
		}
	}
	c.ledger.interval = time.Millisecond
}

// longestWait sends a signer a request every so often, and returns the longest that one takes to be confirmed.
func (c *calm) longestWait(signer, requests int, every time.Duration) (longest time.Duration) {
	sent := map[*version]time.Duration{}
	for next := c.now; requests > 0 || len(sent) > 0; c.play(time.Millisecond) {
		if requests > 0 && c.now >= next {
			v := c.newRequest()
			v.amount, sent[v], next, requests = 50_000, c.now, c.now+every, requests-1
			c.submit([]*version{v}, slices.Values([]int{signer}))
		}
		for v, at := range sent {
			if longest = max(longest, c.now-at); v.status == request.Confirmed {
				delete(sent, v)
			}
		}
		if c.Err != nil || longest > 5*time.Second {
			c.t.Fatalf("a request is not paid (%v):\n%s", c.Err, c.describe())
		}
	}
	return longest
}

// The floors are for a ledger and a client beside every signer. A request also waits up to a round for a block.
func TestDistantSignersWaitLittleMoreThanTheFloor(t *testing.T) {
	t.Parallel()
	for _, s := range []struct {
		layout           string
		dead             []int
		signer           int
		floorMs, roundMs int
	}{
		{"uniform", nil, 0, 200, 40},
		{"four-sites", nil, 0, 238, 67},
		{"four-sites", []int{0, 1}, 2, 434, 117},
	} {
		c := newCalm(t, 1, 1000)
		c.place(s.layout)
		c.keepDown(s.dead...)
		c.longestWait(s.signer, 300, 20*time.Millisecond)
		most := time.Duration(s.floorMs+s.roundMs+25) * time.Millisecond
		busy := c.longestWait(s.signer, 100, 13*time.Millisecond)
		c.play(5 * time.Second)
		if lone := c.longestWait(s.signer, 3, 5*time.Second); busy > most || lone > busy+2*time.Millisecond {
			t.Errorf("%s without %v: %v under load, and %v for a lone request, where %v would do", s.layout, s.dead, busy, lone, most)
		}
	}
}

func TestANoticeWaitsForTheBackup(t *testing.T) {
	c := newBacked(t)
	c.place("uniform")
	c.longestWait(0, 30, 20*time.Millisecond)
	c.ledger.interval = time.Hour
	c.play(10 * time.Millisecond)
	c.trickle(100 * time.Millisecond)
	c.play(2 * time.Second)
	notices := 0
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if _, ok := m.(replica.Notice); ok {
			notices++
		}
		return m
	})
	for _, n := range c.nodes { // each makes a block, and then can make no other
		c.readBalance(n)
	}
	resume := c.stall(c.nodes, false)
	c.play(farHop)
	c.ledger.mine()
	if c.play(5 * farHop); notices > 0 {
		t.Errorf("%d notices left while no backup had their points", notices)
	}
	resume()
	if c.play(farHop); notices == 0 || c.Err != nil {
		t.Errorf("no notice left once the backups had the points (%v)", c.Err)
	}
}

// A program of release 0.6.0 would take one for a damaged message.
func TestNobodySoundsUnderPlan6(t *testing.T) {
	c, genesis := foundCalm(t, 1, 100, func(c *charter.Charter) { c.PlanVersion = 6 })
	c.limits.Speaks = 6
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if _, ok := m.(order.Sounding); ok {
			t.Errorf("%v sends a sounding", from)
		}
		return m
	})
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.play(2 * time.Second)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v)", c.Err)
	}
}
