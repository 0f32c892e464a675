package salvage_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession/salvage"
)

// checkAt salvages one folder, and checks the handover at another.
func (g *group) checkAt(other, salvaged treasury.Remains, records []salvage.Sent) error {
	var file bytes.Buffer
	must(salvage.Write(&file, salvaged, g.payments(), from(records)))
	_, err := salvage.Check(&file, other, g.payments(), from(records))
	return err
}

func wantAdvice(t *testing.T, err error, advice string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), advice) {
		t.Errorf("the error lacks %q: %v", advice, err)
	}
}

// lagging returns a group, and a copy that will miss all that follows its first payment.
func lagging(start func(*memstore.Disk) *treasurytest.World) (g, behind *group) {
	g, behind = newGroup(start), newGroup(start)
	g.pay("known", 5000)
	behind.pay("known", 5000)
	return g, behind
}

func TestAFolderOfRules1MayLagTheSalvagedOne(t *testing.T) {
	for _, speaks := range []int{1, treasury.Version} {
		g, behind := lagging(untagged)
		g.pay("missed", 6000)
		g.Speaks = speaks
		g.Step()
		g.pay("last", 7000)
		records := slices.Concat(sent(5000, "known"), sent(6000, "missed"), sent(7000, "last"))
		newer, older := g.Remains(), behind.Remains()
		for _, disk := range []treasury.Remains{older, g.lost()} {
			if err := g.checkAt(disk, newer, records); err != nil {
				t.Errorf("rules %d, at a folder with %d requests: %v", speaks, disk.Requests(), err)
			}
		}
		wantAdvice(t, g.checkAt(newer, older, records), "salvage this one")
	}
}

func TestAFolderThatWentOnAfterRules1KnowsTheirLastRequest(t *testing.T) {
	g, upgraded := lagging(untagged)
	upgraded.upgrade()
	upgraded.Withdraw("later", 6000)
	upgraded.Step()
	g.pay("later", 6000)
	wantAdvice(t, g.checkAt(upgraded.Remains(), g.Remains(), nil), "other requesters or keys")
}

func TestARestoredFolderMayHaveEndedRules1Early(t *testing.T) {
	g, restored := lagging(untagged)
	restored.upgrade()
	g.pay("missed", 6000)
	g.upgrade()
	if err := g.checkAt(restored.Remains(), g.Remains(), nil); err != nil {
		t.Error(err)
	}
}

func TestANewerFolderAsksToBeSalvaged(t *testing.T) {
	g, behind := lagging(latest)
	g.pay("a", 6000)
	g.pay("b", 7000)
	records := slices.Concat(sent(7000, "b"), sent(6000, "a"))
	wantAdvice(t, g.checkAt(g.Remains(), behind.Remains(), records), "salvage this one")
}

func TestALaggingFolderPassesWhatALaterOneConfirms(t *testing.T) {
	for name, start := range map[string]func(*memstore.Disk) *treasurytest.World{"alone": latest, "shared": sharing(2), "untagged": untagged} {
		g, behind := lagging(start)
		g.Withdraw("beside", 7000)
		g.pay("missed", 6000)
		if err := g.checkAt(behind.Remains(), g.Remains(), nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The salvage can't know that its ledger trails. The check runs after the funds have moved, and so after every payment.
func TestTheCheckFindsAPaymentThatTheSalvagesLedgerLacked(t *testing.T) {
	g, behind := lagging(latest)
	g.pay("paid", 6000)
	trailing := &group{World: g.World, spends: g.spends[:1]}
	records := from(slices.Concat(sent(5000, "known"), sent(6000, "paid")))
	for _, disk := range []treasury.Remains{behind.Remains(), g.lost()} {
		var file bytes.Buffer
		must(salvage.Write(&file, disk, trailing.payments(), records))
		_, err := salvage.Check(&file, disk, g.payments(), records)
		if omitted, _ := errors.AsType[salvage.Omitted](err); len(omitted) != 1 {
			t.Errorf("at a folder with %d requests: %v", disk.Requests(), err)
		}
	}
}

// That release can't read a charter that names a salvage, so no file of such a group is its own.
func TestTheCheckTakesASuccessorsSalvageByRelease050(t *testing.T) {
	asRelease050 := func(g *group) (*bytes.Buffer, charter.Predecessor) {
		var file, old bytes.Buffer
		must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
		h := must(handover.NewReader(&file)).Header
		h.Salvage, h.Earlier, h.Unproven = "", "", 0 // 0.5.0 writes none of these
		return &old, must(handover.NewWriter(&old, h).Close())
	}
	inherited, first := asRelease050(newGroup(latest))
	second := newGroup(func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.Successor(d.State, treasurytest.Coins(1, 1e6), inherited, func(c *charter.Charter) { c.Threshold, c.PlanVersion, c.Predecessor = 4, 5, first })
	})
	for g, taken := range map[*group]bool{second: true, unresumed(): false} {
		old, _ := asRelease050(g)
		if _, err := salvage.Check(old, g.original(), g.payments(), from(nil)); (err == nil) != taken {
			t.Errorf("a successor of plan %d: %v", g.Group.Charter.PlanVersion, err)
		}
	}
}
