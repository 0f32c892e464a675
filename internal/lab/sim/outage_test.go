package sim

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/core/replica"
)

func TestHealthSaysWhichCallsWaitForTheLedgerAfterRestarts(t *testing.T) {
	t.Parallel()
	for _, inFlight := range []bool{false, true} {
		c := newCalm(t, 1, 100)
		c.pay()
		c.play(time.Second)
		if c.ledger.interval = time.Hour; inFlight {
			c.sendAmounts(50_000)
			c.play(time.Second)
		}
		resume := c.stopLedger()
		for i, n := range c.nodes {
			n.kill()
			n.start()
			c.play(3 * time.Second)
			c.wantCause(replica.NoLedger)
			reason, restarted := c.report(0).Stalls[0].Reason, i+1
			if strings.Contains(reason, "no new request") != (restarted >= 5) || strings.Contains(reason, "statuses") != (inFlight && restarted >= 3) {
				t.Errorf("with %d restarted, and a payment in flight: %v, the reason is %q", restarted, inFlight, reason)
			}
		}
		resume()
		c.play(3 * time.Second)
		c.wantWell("with the ledger back")
	}
}
