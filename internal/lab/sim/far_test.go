package sim

import (
	"maps"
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

func TestARepeatedIDDoesNotHoldUpItsBatch(t *testing.T) {
	t.Run("it is not paid yet", func(t *testing.T) { wantPromptRepeats(t, 1) })
	t.Run("its payment is attested, and not yet ordered", func(t *testing.T) { wantPromptRepeats(t, 11) })
}

// Each batch has a new request. Every other one also repeats that of so many batches ago. The first second is left out.
func wantPromptRepeats(t *testing.T, ago int) {
	c := newCalm(t, 1, 1000)
	c.place("uniform")
	c.longestWait(0, 50, 20*time.Millisecond)
	type batch struct {
		at      time.Duration
		repeats bool
	}
	open, longest := map[*version]batch{}, map[bool]time.Duration{}
	var sent []*version
	for ms := range 3000 {
		if ms%13 == 0 {
			items := []*version{c.newRequest()}
			if ms%2 == 1 && len(sent) >= ago {
				items = append(items, sent[len(sent)-ago])
			}
			sent, items[0].amount = append(sent, items[0]), 50_000
			if c.submit(items, slices.Values([]int{0})); ms >= 1000 {
				open[items[0]] = batch{c.now, len(items) > 1}
			}
		}
		c.play(time.Millisecond)
		maps.DeleteFunc(open, func(v *version, b batch) bool {
			longest[b.repeats] = max(longest[b.repeats], c.now-b.at)
			return v.status >= request.Received
		})
	}
	if longest[true] > longest[false]+5*time.Millisecond || c.Err != nil {
		t.Errorf("%v with a repeat, and %v without (%v)", longest[true], longest[false], c.Err)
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

// A block that is made during a loan forecasts nothing, which costs a round.
func TestDistantSignersApplyAShortEpochInPlace(t *testing.T) {
	longest := func(lendFrom int) time.Duration {
		c, genesis := foundCalm(t, 1, 1000)
		c.limits.LendFrom = lendFrom
		for member := range 7 {
			c.addNode(member, genesis.Clone())
		}
		c.play(2 * time.Second)
		c.place("four-sites")
		c.longestWait(0, 300, 20*time.Millisecond)
		return c.longestWait(0, 100, 13*time.Millisecond)
	}
	if with, without := longest(500), longest(0); with > without+5*time.Millisecond {
		t.Errorf("the wait is %v where epochs can be lent, and %v where they can't", with, without)
	}
}

// The repeated request is pending, so no entry pays it, though entries keep coming.
func TestABatchOfRepeatsIsAnsweredAsSoonAsAnyOther(t *testing.T) {
	c := newCalm(t, 1, 1000, func(c *charter.Charter) { c.Policy.Controls = charter.Controls{ReviewAbove: 60_000, Delay: time.Hour} })
	c.Seed = 4e6 // so that the checks expect reviews
	c.place("uniform")
	pending := c.newRequest()
	pending.amount = 70_000
	c.submit([]*version{pending}, slices.Values([]int{0}))
	c.longestWait(0, 50, 20*time.Millisecond)
	longest := map[bool]time.Duration{}
	for i := range 300 {
		v, began := pending, c.now
		if i%2 == 0 {
			v = c.newRequest()
			v.amount = 50_000
		}
		c.nodes[0].call(func(p *process, now time.Time) {
			p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{v}), func(_ []request.Answer, err error) {
				must(err)
				longest[v == pending] = max(longest[v == pending], c.now-began)
			})
		})
		c.play(7 * time.Millisecond)
	}
	if longest[true] == 0 || longest[true] > longest[false]+5*time.Millisecond || c.Err != nil {
		t.Errorf("%v for a repeat, and %v for a new request (%v)", longest[true], longest[false], c.Err)
	}
}
