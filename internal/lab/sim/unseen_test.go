package sim

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestALedgerIsNotBlamedForWhatTooFewSignersCanSee(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.ledger.interval = time.Hour
	c.sendAmounts(50_000)
	c.play(5 * time.Second)
	for _, n := range c.nodes[:5] {
		n.feedLag = time.Hour
		c.ledger.end(n.process.stream, errors.New("cut"))
	}
	c.play(5 * time.Second)
	c.ledger.mine()
	c.play(2 * time.Minute)
	c.wantCause("no-ledger")
	if reason := c.report(6).Stalls[0].Reason; !strings.Contains(reason, "out of reach of") {
		t.Errorf("the ledger has confirmed the payment, and a signer says: %s", reason)
	}
}
