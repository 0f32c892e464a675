package salvage_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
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
		for _, disk := range []treasury.Remains{older, treasury.NoRemains(memstore.New().State, g.Group.Charter)} {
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

// A requester's books may trail. Without a tag, a folder that lacks the payment can't tell that from an omitted id's.
func TestAtALaggingFolderOnlyATagConfirmsAnIDThatIsCalledUnpaid(t *testing.T) {
	for name, start := range map[string]func(*memstore.Disk) *treasurytest.World{"alone": latest, "shared": sharing(2), "untagged": untagged} {
		g, behind := lagging(start)
		g.Withdraw("beside", 7000)
		g.pay("missed", 6000)
		if err := g.checkAt(behind.Remains(), g.Remains(), unpaid(6000, "missed")); name == "untagged" {
			wantAdvice(t, err, "passes at a later folder")
		} else if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALaggingFolderThatTakesAnOpenRequestForAForgottenOneNamesTheWayOut(t *testing.T) {
	g, behind := lagging(latest)
	g.Planned = nil
	g.Withdraw("open", 5000)
	g.Step()
	newer, older := g.Remains(), behind.Remains()
	wantAdvice(t, g.checkAt(older, newer, unpaid(5000, "known")), "passes at a later folder")
	if err := errors.Join(g.checkAt(newer, newer, unpaid(5000, "known")), g.checkAt(older, newer, sent(5000, "known"))); err != nil {
		t.Error(err)
	}
}

func TestAnotherIDsTagConfirmsNoIDThatIsCalledUnpaid(t *testing.T) {
	g, backup := newGroup(latest), newGroup(latest).Remains()
	g.pay("omitted", 5000)
	records := from(sent(5000, "unpaid"))
	records.ByHand = append(records.ByHand, g.spends[0].ID())
	var file bytes.Buffer
	must(salvage.Write(&file, backup, g.payments(), records))
	records.Sent = unpaid(5000, "unpaid")
	_, err := salvage.Check(&file, backup, g.payments(), records)
	wantAdvice(t, err, "call unpaid")
}
