package sim

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A group's first epoch comes before any report of the ledger's coins.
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
	c.group = chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = treasury.Version })
	c.parser, c.check = replica.NewParser(c.group.Committee), newChecker()
	for _, n := range c.nodes {
		n.disk, n.tenant = c.newDisk(), c.firstTenant(n.member)
		must(replica.Found(n.disk.Disk, c.group.Charter, nil, nil))
	}
}

func TestANewGroupsFirstEpochIsUnderThePresentRules(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	for c.report(0).Epoch == 0 && c.now < time.Minute {
		c.play(10 * time.Microsecond)
	}
	if first := c.nodes[0].process.replica.Treasury().Summary(); first.Epoch != 1 || first.Version != treasury.Version {
		t.Errorf("epoch %d is under rules %d", first.Epoch, first.Version)
	}
}

func TestACharterOfLaterRulesIsRefused(t *testing.T) {
	g, disk := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = treasury.Version + 1 }), memstore.New()
	_, openErr := replica.Open(firstDay, replica.Config{Committee: g.Committee, Identity: g.Keys[0].Identity}, disk.Disk)
	if err := replica.Found(disk.Disk, g.Charter, nil, nil); !errors.Is(err, treasury.ErrUpgrade) || !errors.Is(openErr, treasury.ErrUpgrade) {
		t.Errorf("founding: %v; opening: %v", err, openErr)
	}
}
