package salvage_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

func gathering(d *memstore.Disk) *treasurytest.World {
	return treasurytest.New(d.State, treasurytest.Coins(100, 1e6), func(c *charter.Charter) {
		c.Policy.ShareUpTo, c.Policy.ShareWait = 10, time.Second
	})
}

// gatheringGroup has admitted "loot", which has no template yet.
func gatheringGroup() *group {
	g := newGroup(gathering)
	g.Withdraw("loot", 5000)
	g.Step()
	return g
}

func holdingGroup() *group {
	g := gatheringGroup()
	policy := *g.Policy()
	policy.Requesters = []charter.Requester{{Name: chartertest.RequesterName, Key: bytes.Repeat([]byte{9}, 32)}}
	g.enact(charter.Change{Action: charter.Pause})
	g.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	return g
}

func cancellingGroup() *group {
	g := holdingGroup()
	g.enact(charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{}})
	return g
}

func TestACancelOutlastsSalvages(t *testing.T) {
	g := cancellingGroup()
	for range 2 {
		g = g.succeed(t, g.Remains(), nil)
		g.resend(t, 5000, map[string]request.Status{"loot": request.Refused}, 0)
	}
}

func TestOnlyAFolderThatHasACancelInsistsOnIt(t *testing.T) {
	check := func(salvaged, checking *group) error {
		var file bytes.Buffer
		must(salvage.Write(&file, salvaged.Remains(), salvaged.payments(), from(nil)))
		_, err := salvage.Check(&file, checking.Remains(), checking.payments(), from(nil))
		return err
	}
	if err := check(cancellingGroup(), holdingGroup()); err != nil {
		t.Errorf("a folder from before the cancel: %v", err)
	}
	if check(holdingGroup(), cancellingGroup()) == nil {
		t.Error("a handover that lacks the cancel passed")
	}
}

// A restored group can cancel a request whose payment it has forgotten.
func TestTheLedgerOverrulesACancel(t *testing.T) {
	g := gatheringGroup()
	g.Settle(5000)
	g.succeed(t, cancellingGroup().Remains(), nil).resend(t, 5000, map[string]request.Status{"loot": request.Confirmed}, 0)
}

func TestACancelIsInDoubtOnlyIfAPaymentMayBeItsOwn(t *testing.T) {
	g := gatheringGroup()
	g.pay("twin", 5000)
	next := g.succeed(t, cancellingGroup().Remains(), sent(5000, "twin"))
	next.wantAmbiguous(t, 5000, "loot", "twin")
	next.assign(paymentOf(g.record("loot")), 1)
	next.wantPaid(t, "loot", paymentOf(g.record("loot")))

	// It was sent again under new ids, which the folder has missed. Their tags clear it.
	g = cancellingGroup()
	g.spends = paidApart()
	g.succeed(t, g.Remains(), slices.Concat(sent(5000, "shared"), sent(6000, "other"))).
		resend(t, 5000, map[string]request.Status{"loot": request.Refused}, 0)
}

// paidApart returns what the group of [gatheringGroup] pays for three other ids.
func paidApart() []*bitcoin.Template {
	g := newGroup(gathering)
	g.pay("alone", 5000)
	g.Withdraw("shared", 5000)
	g.pay("other", 6000)
	return g.spends
}
