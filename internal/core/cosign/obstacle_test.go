package cosign

import (
	"testing"
	"time"

	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

func TestEverySignerSeesARejectionForItself(t *testing.T) {
	g := newGroup(1000)
	g.rejection = "the mempool is full"
	g.run(t, stuckAfter+10*time.Millisecond)
	for self, c := range g.signers {
		if o, _ := c.Obstacle(g.now); o == nil || o.Rejection == nil || o.Rejection.Reason != g.rejection {
			t.Errorf("signer %d sees %+v", self, o)
		}
	}
	g.rejection = ""
	g.run(t, 2*maxPatience)
	for self, c := range g.signers {
		if o, _ := c.Obstacle(g.now); o != nil {
			t.Errorf("signer %d still sees %+v", self, o)
		}
	}
}

func TestAForgerCannotMakeTheLedgerLookGuilty(t *testing.T) {
	g := newGroup(1)
	g.dead, g.forgers, g.oversized = order.Everyone(2), 1<<2, true
	g.run(t, 2*stuckAfter)
	for self := 3; self < 7; self++ {
		if o, _ := g.signers[self].Obstacle(g.now); o == nil || o.Rejection != nil || o.Unsigned != order.Everyone(3) {
			t.Errorf("signer %d sees %+v", self, o)
		}
	}
}

func TestARejectionIsBlamedOnlyOnItsOwnTransaction(t *testing.T) {
	g := newGroup(2)
	reasons := []string{"the first's", "the second's"}
	g.carry = func(from int, job *Job) {
		var results []ledger.Result
		for _, item := range job.Items {
			results = append(results, ledger.Result{Verdict: ledger.Rejected, Reason: reasons[item.Number]})
		}
		g.signers[from].Submitted(g.now, job, results)
	}
	for n, reason := range reasons {
		g.run(t, stuckAfter+2*maxPatience)
		for self, c := range g.signers {
			if o, _ := c.Obstacle(g.now); o == nil || o.Rejection == nil || o.Rejection.Reason != reason {
				t.Errorf("signer %d sees %+v, want %s rejection", self, o, reason)
			}
			c.Seen(uint64(n))
			if o, _ := c.Obstacle(g.now); o != nil && o.Rejection != nil {
				t.Errorf("signer %d blames the next transaction for %s rejection", self, o.Rejection.Reason)
			}
		}
	}
}
