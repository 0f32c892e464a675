package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// signWithThree has a 3-of-7 group restart while the ledger is down. Signer 6, a liar, takes a
// request all the same. Signers 3 to 5 alone sign it. Then 0 to 2 return, and 5 stops.
func signWithThree(t *testing.T) *calm {
	const liar = 6
	c, genesis := foundCalmOf(t, shape{3, 7, 5, 2}, 1, 1000)
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.keepDown(liar)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.payNew(1)
	resumeLedger := c.stopLedger()
	c.keepDown(0, 1, 2, 3, 4, 5)
	c.bringUp(0, 1, 2, 3, 4, 5)
	c.play(2 * time.Second)

	v, round := c.newRequest(), c.report(0).Round+1
	v.amount = 1000
	payload := &treasury.Payload{Batches: []*request.Batch{c.signBatch(c.group.Requester, []*version{v})}}
	c.show(c.seal(liar, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), payload), 0, 1, 2, 3, 4, 5)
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

func TestAQuorumWithTwoOfAPaymentsSignersGoesOn(t *testing.T) {
	t.Parallel()
	wantPayment(signWithThree(t))
}

func wantPayment(c *calm) {
	if _, paid := c.pay(); !paid || c.Err != nil {
		c.t.Errorf("signer 0 is %s: %s (%v)\n%s", c.report(0).Phase, c.report(0).Detail, c.Err, c.describe())
	}
}

func TestASoundGroupOutlivesAPowerLossJustAfterItSigns(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.keepDown(5, 6)
	c.payNew(1)
	paid := len(c.ledger.accepted)
	c.sendAmounts(1000)
	for end := c.now + time.Second; len(c.ledger.accepted) == paid && c.now < end; {
		c.play(10 * time.Microsecond)
	}
	if len(c.ledger.accepted) == paid {
		t.Fatalf("nothing was signed (%v):\n%s", c.Err, c.describe())
	}
	for _, n := range c.nodes[:5] {
		n.losePower()
	}
	c.bringUp(0, 1, 2, 3, 4)
	wantPayment(c)
}
