package sim

import (
	"testing"
	"time"

	"quorate/internal/charter/chartertest"
	"quorate/internal/replica"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// A new group's first epoch is under rules 1, and comes before any report of the ledger's coins.
func TestALiarCannotHaveARequestRefusedInAGroupsFirstEpoch(t *testing.T) {
	c := newCalm(t, 1, 100)
	const liar = 6
	c.keepDown(0, 1, 2, 3, 4, 5, liar)
	c.foundWithoutCoins()
	c.bringUp(0, 1, 2, 3, 4, 5)
	v := c.newRequest()
	v.amount = 50_000
	early := &treasury.Payload{Batches: []*request.Batch{c.signBatch(c.group.Requester, []*version{v})}}
	c.show(c.seal(liar, 1, 1, nil, early), 0, 1, 2, 3, 4, 5)
	c.play(time.Second)
	if !c.payEverything() || !v.paid {
		t.Errorf("the request is %v, %s (%v)", v.status, v.refusal, c.Err)
	}
}

// foundWithoutCoins gives the stopped signers the disks of a new group that imports no coins.
func (c *calm) foundWithoutCoins() {
	c.group = chartertest.New(5, 7)
	c.parser, c.check = replica.NewParser(c.group.Charter), newChecker()
	for _, n := range c.nodes {
		n.disk = c.newDisk()
		must(replica.Found(n.disk.Disk, c.group.Charter, nil))
	}
}
