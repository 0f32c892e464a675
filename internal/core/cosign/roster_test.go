package cosign

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
)

func TestCollectorsThatAreCutOffCostNoTimeout(t *testing.T) {
	g := newGroup(batchSize)
	deaf := NewRoster(7).pick(0, 5, order.Everyone(7)).first(3)
	for self, c := range g.signers {
		if c.SetCutOff(deaf); deaf.Has(self) {
			for peer := range order.Everyone(7).All() {
				c.shunned[peer] = g.now.Add(time.Hour) // no share gets through
			}
		}
	}
	g.run(t, 5*time.Millisecond)
	if len(g.accepted) != batchSize || g.signers[0].Widened != 0 {
		t.Errorf("%d accepted, after %d timeouts", len(g.accepted), g.signers[0].Widened)
	}
}

func TestACollectorThatIsCutOffDuringItsBatchCostsNoTimeout(t *testing.T) {
	g := newGroup(batchSize)
	collector := NewRoster(7).pick(0, 5, order.Everyone(7))[0]
	for peer := range order.Everyone(7).All() {
		g.signers[collector].shunned[peer] = g.now.Add(time.Hour) // no share gets through
	}
	if g.run(t, 5*time.Millisecond); len(g.accepted) != 0 {
		t.Fatal("the batch got through")
	}
	for _, c := range g.signers {
		c.SetCutOff(order.Set(0).With(collector))
	}
	if g.run(t, 5*time.Millisecond); len(g.accepted) != batchSize || g.signers[0].Widened != 0 {
		t.Errorf("%d accepted, after %d timeouts", len(g.accepted), g.signers[0].Widened)
	}
}

func TestSignersWithoutAKeyCostNoTimeout(t *testing.T) {
	g := newGroup(0)
	g.committed = batchSize
	keyless := NewRoster(7).pick(0, 5, order.Everyone(7)).first(2)
	for _, c := range g.signers {
		for signer := range keyless.All() {
			c.roster.Excuse(signer, bitcoin.MaxWallets-1)
		}
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n := range uint64(batchSize) {
				yield(n, &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)})
			}
		})
	}
	g.run(t, 5*time.Millisecond)
	for self, c := range g.signers {
		if len(g.accepted) != batchSize || c.Widened != 0 || keyless.Has(self) != (c.Signatures == 0) {
			t.Errorf("%d accepted; signer %d made %d signatures, with %d timeouts", len(g.accepted), self, c.Signatures, c.Widened)
		}
	}
}

func TestReachCountsOnlySignersThatArePresentAndMeasured(t *testing.T) {
	r := NewRoster(7)
	for signer, ms := range []int{2, 0, 3, 80, 1, 4, 90} {
		r.Report(signer, LoadReport{Distance: time.Duration(ms) * time.Millisecond})
	}
	if four, five := r.Reach(4), r.Reach(5); four != 4*time.Millisecond || five != 80*time.Millisecond {
		t.Errorf("four lie within %v, and five within %v", four, five)
	}
	for range 8 {
		r.Epoch(order.Everyone(7).Without(0), 0)
	}
	if five := r.Reach(5); five != 90*time.Millisecond {
		t.Errorf("without signer 0, five lie within %v", five)
	}
}

func TestWithTwoGoneTheFurthestBehindDoNotCollect(t *testing.T) {
	five := order.Everyone(5)
	for name, c := range map[string]struct {
		backlogs [5]int // in ms
		want     order.Set
	}{
		"two lag":         {[5]int{5, 900, 10, 400, 20}, five.Without(1).Without(3)},
		"about level":     {[5]int{300, 330, 290, 340, 310}, five},
		"two report none": {[5]int{0, 0, 300, 320, 500}, five.Without(4)},
	} {
		r := NewRoster(7)
		for range 8 {
			r.Epoch(five, five)
		}
		for signer, ms := range c.backlogs {
			r.Report(signer, LoadReport{Backlog: time.Duration(ms) * time.Millisecond})
		}
		var collectors order.Set
		for seed := range uint64(200) {
			set := r.pick(seed, 5, order.Everyone(7))
			if collectors |= set.first(1); set.first(5) != five {
				t.Fatalf("%s: %v sign", name, set[:5])
			}
		}
		if collectors != c.want {
			t.Errorf("%s: %b collect, and not %b", name, collectors, c.want)
		}
	}
}

func TestTheGroupsBacklogIsThatOfTheSlowestWhoMustSign(t *testing.T) {
	r := NewRoster(7)
	for signer, ms := range []int{900, 800, 0, 10, 20, 30, 300} {
		r.Report(signer, LoadReport{Backlog: time.Duration(ms) * time.Millisecond})
	}
	want := func(ms int, when string) {
		if got := r.Backlog(5); got != time.Duration(ms)*time.Millisecond {
			t.Errorf("%s: %v", when, got)
		}
	}
	want(300, "with all present")
	for range 8 {
		r.Epoch(order.Everyone(7).Without(2).Without(3), 0)
	}
	want(900, "with two of the quick ones gone")
	r.Report(0, LoadReport{Backlog: MaxReported})
	want(0, "with the fifth just back")
}

func TestOnlyTemplatesThatSpendAnOldWalletDoWithoutItsNonHolders(t *testing.T) {
	g, newer := newGroup(0), bitcoin.Place{}.In(1).Index
	g.committed, g.dead = batchSize, order.Set(0).With(0).With(1)
	for _, c := range g.signers {
		c.roster.Excuse(6, 0)
		for range 8 {
			c.roster.Epoch(order.Everyone(7)&^g.dead, order.Everyone(7)&^g.dead)
		}
		c.Plan(g.now, func(yield func(uint64, *bitcoin.Template) bool) {
			for n := range uint64(batchSize) {
				yield(n, &bitcoin.Template{Inputs: []bitcoin.Coin{{Address: uint32(n%2) * newer}}})
			}
		})
	}
	g.run(t, 5*time.Millisecond)
	if c := g.signers[6]; len(g.accepted) != batchSize/2 || g.accepted[0] || c.Signatures != batchSize/2 || len(c.open) != 2 {
		t.Errorf("%d accepted; the newcomer made %d signatures, in %d batches", len(g.accepted), c.Signatures, len(c.open))
	}
}

func TestASignerThatLacksAKeySendsNoShareAndSignsOnceItHasIt(t *testing.T) {
	g := newGroup(1)
	g.dead = order.Set(0).With(5).With(6)
	c := g.signers[0]
	out, _ := c.Advance(g.now, 1, time.Millisecond)
	c.open[0].collectors = order.Everyone(7)
	c.Signed(g.now, out.Sign[0], make([]Signatures, 1))
	if out, _ = c.Advance(g.now, 1, time.Millisecond); len(out.Send) > 0 {
		t.Errorf("it sends %v, which its peers would refuse", out.Send)
	}
	g.run(t, time.Second)
	if !g.accepted[0] {
		t.Error("it never signs")
	}
}
