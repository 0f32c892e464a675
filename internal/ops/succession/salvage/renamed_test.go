package salvage_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// list makes the key with that label the only requester, and signs with it from now on.
func (g *group) list(name, label string) {
	g.Group.Requester = chartertest.Key(label)
	policy := *g.Rules().Policy
	policy.Requesters = []charter.Requester{{Name: name, Key: g.Group.Requester.Public().(ed25519.PublicKey)}}
	g.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
}

func (g *group) upgrade() {
	g.Speaks = treasury.Version
	g.Step()
	g.Step()
}

func TestNoIDIsPaidAgainAfterAForgottenRename(t *testing.T) {
	for _, folder := range []string{"a backup", "restored and started", "none"} {
		t.Run(folder, func(t *testing.T) {
			g, behind := lagging(untagged)
			g.pay("before", 6000)
			g.list("interim", chartertest.RequesterName)
			g.pay("after", 6000)
			if folder == "restored and started" {
				behind.upgrade()
			}
			disk := behind.Remains()
			if folder == "none" {
				disk = g.lost()
			}
			must(0, disk.AddRequester("interim"))
			records := slices.Concat(sent(5000, "known"), sent(6000, "before", "after"))
			records[2].Requester = "interim"

			next := g.succeed(t, disk, records)
			next.assign(g.output(1, 0), 2)
			next.assign(g.output(2, 0), 3)
			next.wantAmbiguous(t, 6000, "after")
			next.list("interim", "a new key")
			if err := next.Flush(nil); err != nil {
				t.Fatal(err)
			}
			next.Reopen()
			next.wantAmbiguous(t, 6000, "before")
			next.pay("new", 6000)
			if paid := next.Summary().Totals.Paid; paid != 6000 {
				t.Errorf("the successor paid %d", paid)
			}
			next.succeed(t, next.Remains(), nil).wantAmbiguous(t, 6000, "after")
		})
	}
}

// The name that a key left under rules 1 is now another's, and so are its later ids.
func TestASalvageGivesANameNoneOfAnothersIDs(t *testing.T) {
	g, behind := lagging(untagged)
	for _, each := range []*group{g, behind} {
		each.list("interim", chartertest.RequesterName)
		each.upgrade()
	}
	g.list(chartertest.RequesterName, "a stranger")
	g.pay("invoice", 6000)
	var file bytes.Buffer
	s := must(salvage.Write(&file, behind.Remains(), g.payments(), from(sent(6000, "invoice"))))
	next := treasurytest.Successor(memstore.New().State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) {
		c.Threshold, c.Predecessor, c.Policy = 4, s.Predecessor, *g.Rules().Policy
	})
	if got := must(next.Lookup("interim", "invoice")); got.Status != request.Unknown {
		t.Errorf("the renamed key reads %+v", got)
	}
}

// The key was rotated after the backup, and the successor lists the new one under the name on its card.
func TestNoIDIsPaidAgainAfterAForgottenRotation(t *testing.T) {
	g, behind := lagging(latest)
	g.list(chartertest.RequesterName, "rotated")
	g.pay("forgotten", 6000)
	next := g.succeed(t, behind.Remains(), sent(6000, "forgotten", "refused"))
	next.list("shop-2027", "rotated")
	next.wantAmbiguous(t, 5000, "known")
	next.wantAmbiguous(t, 6000, "forgotten", "refused")
	if next.pay("new", 6000); next.Summary().Totals.Paid != 6000 {
		t.Errorf("the successor paid %d", next.Summary().Totals.Paid)
	}
}
