package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

func (c *calm) watchAddresses(count uint32) {
	policy := c.group.Charter.Policy
	policy.Addresses = count
	c.putToOperators(charter.Change{Action: charter.SetPolicy, Version: c.rules().Version, Policy: &policy})
}

func TestADepositThatTheRulesLackWaitsForTheVote(t *testing.T) {
	t.Parallel()
	for _, lostVote := range []bool{false, true} {
		c, at := newCalm(t, 1, 1), bitcoin.Place{Index: 7}
		if c.play(time.Second); lostVote {
			c.ledger.watched[string(c.ledger.scriptAt(at))] = at
		}
		c.ledger.depositAt(at, c.mint(1, 1e12, 1e12))
		c.play(10 * time.Second)
		if r := c.report(0); r.Signing == lostVote || lostVote && !strings.Contains(fmt.Sprint(r.Stalls), "repeat the lost votes") {
			t.Fatalf("lost vote: %v, and the signer says %+v", lostVote, r)
		}
		c.watchAddresses(7)
		c.play(5 * time.Second)
		c.newRequest().amount = 9e11
		if !c.payEverything() || len(c.ledger.accepted) == 0 || c.nodes[0].process.replica.Treasury().Summary().Totals.Paid != 9e11 {
			t.Errorf("lost vote: %v, and the deposit is not spent (%v):\n%s", lostVote, c.Err, c.describe())
		}
	}
}
