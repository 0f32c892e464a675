package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// doubtAPayment has a 3-of-7 group restart while the ledger is down. Signer 6, as one of an earlier release would, takes a
// request all the same. Signers 3 to 5 alone sign it. Then 0 to 2 return, and 5 stops.
func doubtAPayment(t *testing.T, rules int) *calm {
	const earlier = 6
	c, genesis := foundCalmOf(t, shape{3, 7, 5, 2}, 1, 1000, func(c *charter.Charter) { c.PlanVersion = rules })
	c.addFoundersRound(genesis)
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.keepDown(earlier)
	c.nodes[earlier].liar = newQuietLiar(c.nodes[earlier])
	c.payNew(1)
	resumeLedger := c.stopLedger()
	c.keepDown(0, 1, 2, 3, 4, 5)
	c.bringUp(0, 1, 2, 3, 4, 5)
	c.play(2 * time.Second)

	v, round := c.newRequest(), c.report(0).Round+1
	v.amount = 1000
	payload := &treasury.Payload{Speaks: rules, Batches: []*request.Batch{c.signBatch(c.group.Requester, []*version{v})}}
	c.show(c.seal(earlier, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), payload), 0, 1, 2, 3, 4, 5)
	c.readBalance(c.nodes[0])
	c.play(time.Second)

	c.keepDown(0, 1, 2)
	c.ledger.interval = 2 * time.Second // so that they are stopped before they report it
	resumeLedger()
	if !c.playUntil(10*time.Second, func() bool { return v.paid }) {
		t.Fatalf("three don't pay (%v):\n%s", c.Err, c.describe())
	}
	c.keepDown(5)
	c.bringUp(0, 1, 2)
	return c
}

// Two that vouch for a payment may be liars in a restored group, so signers 0 to 2 wait for a third.
func TestAQuorumWithTwoOfAPaymentsSignersGoesOnUnderRules3(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `signer 0 is halted: .*able to sign`)
	wantPayment(doubtAPayment(t, 3))
}

func TestAQuorumWithTwoOfAPaymentsSignersGoesOnUnderRules4(t *testing.T) {
	t.Parallel()
	wantPayment(doubtAPayment(t, 4))
}

func TestAThirdOfAPaymentsSignersEndsTheWait(t *testing.T) {
	t.Parallel()
	c := doubtAPayment(t, 3)
	if c.play(2500 * time.Millisecond); c.report(0).Signing {
		t.Errorf("it doubts nothing:\n%s", c.describe())
	}
	c.bringUp(5)
	wantPayment(c)
}

func wantPayment(c *calm) {
	if _, paid := c.pay(); !paid || c.Err != nil {
		c.t.Errorf("signer 0 is %s: %s (%v)\n%s", c.report(0).Phase, c.report(0).Detail, c.Err, c.describe())
	}
}
