package cosign

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

func oneInput(uint64) (*bitcoin.Template, bool) {
	return &bitcoin.Template{Inputs: make([]bitcoin.Coin, 1)}, true
}

func TestFiveSignersFillFiveNodesThatRelayNothing(t *testing.T) {
	const templates = 300
	g := newGroup(templates)
	g.dead = order.Set(0).With(5).With(6)
	for _, c := range g.signers {
		c.InFlight = oneInput
	}
	for n := range uint64(templates) { // as after a restart: it has no signature of its own
		g.signers[3].Seen(n)
	}
	g.carry = func(from int, job *Job) {
		g.signers[from].Submitted(g.now, job, make([]ledger.Result, len(job.Items)))
		for _, item := range job.Items {
			if g.signers[from].Seen(item.Number); forged(item) != 0 {
				t.Fatalf("template %d has wrong signatures", item.Number)
			}
		}
	}
	g.run(t, stuckAfter)
	for self, c := range g.signers[:5] {
		if out, _ := c.Advance(g.now, templates, time.Millisecond); c.Unsettled() > 0 || c.Signatures > 2*templates || len(out.Send) > 0 {
			t.Errorf("signer %d lacks %d, has signed %d, and sends %d parcels", self, c.Unsettled(), c.Signatures, len(out.Send))
		}
	}
}

func TestALiarGetsOneSignatureOfWhatIsCommittedAndInFlight(t *testing.T) {
	const confirmed, submitted, uncommitted, repeats = 0, 1, 2, 100
	g := newGroup(3)
	c, answers := g.signers[0], map[uint64]int{}
	c.InFlight = func(n uint64) (*bitcoin.Template, bool) { template, _ := oneInput(n); return template, n != confirmed }
	var shares []Share
	for n := range uint64(3) {
		c.Seen(n)
		shares = append(shares, Share{n, make(Signatures, 1)}, Share{Number: n})
	}
	c.Advance(g.now, uncommitted, time.Millisecond)
	for range repeats {
		c.Receive(g.now, 6, shares)
		out, _ := c.Advance(g.now, uncommitted, time.Millisecond)
		for _, job := range out.Sign {
			c.Signed(g.now, job, []Signatures{{{1}}})
		}
		for _, p := range out.Send {
			for _, s := range p.Shares {
				answers[s.Number]++
			}
		}
	}
	if c.Seen(submitted); len(answers) != 1 || answers[submitted] != repeats/2 || c.Signatures != 1 || len(c.sought) > 0 {
		t.Errorf("it signed %d, answered %v, and keeps %d", c.Signatures, answers, len(c.sought))
	}
}
