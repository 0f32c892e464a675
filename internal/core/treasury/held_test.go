package treasury_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// The labels of keys. The first is the charter's.
const stolen, spare = requester, "spare"

func decide(w *treasurytest.World, action charter.Action) {
	approve(w, charter.Change{Action: action, Version: w.Rules().Version}, 1000, 0, 1, 2, 3, 4)
}

func keysOf(labels ...string) (keys []charter.Requester) {
	for _, label := range labels {
		keys = append(keys, charter.Requester{Name: requester, Key: chartertest.Key(label).Public().(ed25519.PublicKey)})
	}
	return keys
}

// listKeys gives the requester these keys and no others, and signs with the last from now on.
func listKeys(w *treasurytest.World, labels ...string) {
	w.Group.Requester = chartertest.Key(labels[len(labels)-1])
	setPolicy(w, func(p *charter.Policy) { p.Requesters = keysOf(labels...) })
}

func followRunbook(w *treasurytest.World) {
	decide(w, charter.Pause)
	listKeys(w, spare)
	decide(w, charter.Resume)
}

// robbedWorld has admitted a request for all its funds, which waits while coins are merged.
func robbedWorld(edits ...func(*charter.Charter)) *treasurytest.World {
	return rob(treasurytest.New(memstore.New().State, treasurytest.Coins(3000, 100_000), edits...))
}

func rob(w *treasurytest.World) *treasurytest.World {
	answer(w, "loot", w.Summary().Admissible)
	for w.Summary().Totals.Templates == 0 {
		w.Step()
	}
	return w
}

// gatheringWorld keeps requests waiting until there are 100.
func gatheringWorld() *treasurytest.World {
	w := newWorld()
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Requesters = 100, time.Second, keysOf(stolen, spare)
	})
	return w
}

func wantHeld(t *testing.T, w *treasurytest.World, id, why string) {
	t.Helper()
	settled := w.Settle(2000)
	got := must(w.Lookup(requester, id))
	if !settled || got.Status != request.Received || !strings.HasPrefix(got.Waiting, "it is held") || !strings.Contains(got.Waiting, why) {
		t.Fatalf("%q is %v (%s); settled: %v", id, got.Status, got.Waiting, settled)
	}
	if !slices.Contains(list(t, w.Treasury, request.Received), id) {
		t.Fatalf("%q is not listed", id)
	}
}

func TestTheRunbookDoesNotPayTheThief(t *testing.T) {
	for name, limit := range map[string]func(*charter.Charter){"funds": limitTo(0, 0), "volume": limitTo(2e8, time.Hour)} {
		t.Run(name, func(t *testing.T) {
			w := robbedWorld(limit)
			loot := w.Summary().Owed
			decide(w, charter.Pause)
			merges := w.Summary().Totals.Templates
			listKeys(w, spare)
			decide(w, charter.Resume)
			wantHeld(t, w, "loot", "removed its key")
			if s := w.Summary(); merges == 0 || s.Totals.Templates != merges || s.Totals.Paid != 0 || s.Owed != 0 || w.First().Holdup() != "" {
				t.Fatalf("after %d consolidations: %+v", merges, s)
			}
			if a := ask(w, "loot", loot); !a.Retry {
				t.Errorf("another key's retry: %+v", a)
			}
			answer(w, "honest", loot/2)
			wantHeld(t, w, "loot", "removed its key")
			wantStatus(t, w, "honest", request.Confirmed)
		})
	}
}

func TestAKeyMayBeRemovedBeforeThePause(t *testing.T) {
	w := robbedWorld()
	listKeys(w, spare)
	decide(w, charter.Pause)
	decide(w, charter.Resume)
	wantHeld(t, w, "loot", "removed its key")
}

// Each change but the pause awaits the next epoch's votes.
func TestTheRunbookMayFitInTheFewestEpochs(t *testing.T) {
	w := robbedWorld()
	policy := *w.Rules().Policy
	policy.Requesters = keysOf(spare)
	for range 3 {
		for _, change := range []charter.Change{
			{Action: charter.Pause}, {Action: charter.SetPolicy, Version: 1, Policy: &policy}, {Action: charter.Resume, Version: 2},
		} {
			for member := range 5 {
				w.Approve(&charter.Approval{Member: member, Change: change, Expires: w.Time().Add(time.Hour)})
			}
		}
		w.Step()
	}
	if w.Rules().Version != 3 {
		t.Errorf("%+v", w.Rules())
	}
	wantHeld(t, w, "loot", "removed its key")
}

func TestARotationOrAPauseAloneHoldsNothing(t *testing.T) {
	w := robbedWorld()
	decide(w, charter.Pause)
	decide(w, charter.Resume)
	listKeys(w, spare)
	wantAllPaid(t, w)
}

func TestOnlyTheRemovedKeysRequestsAreHeld(t *testing.T) {
	w := gatheringWorld()
	for i, label := range []string{stolen, spare, stolen, spare} {
		w.Group.Requester = chartertest.Key(label)
		answer(w, fmt.Sprint(label, i), 5000)
	}
	followRunbook(w)
	wantHeld(t, w, stolen+"2", "removed its key")
	if s := w.Summary().Totals; s.Paid != 10_000 || s.Templates != 1 || s.Received != 2 {
		t.Fatalf("%+v", s)
	}
	listKeys(w, stolen, spare)
	wantAllPaid(t, w)
}

func TestAHeldRequestWaitsForFundsThatOthersTook(t *testing.T) {
	w := gatheringWorld()
	answer(w, "large", 9e8)
	answer(w, "small", 5000)
	followRunbook(w)
	answer(w, "other", 5e8)
	listKeys(w, stolen, spare)
	answer(w, "later", 5000)
	wantHeld(t, w, "large", "insufficient_funds")
	for _, id := range []string{"small", "other", "later"} {
		wantStatus(t, w, id, request.Confirmed)
	}
	restart(w)
	w.Deposit(5e8)
	wantAllPaid(t, w)
}

func TestThePolicyInForceDecidesWhichHeldRequestsReturn(t *testing.T) {
	w := gatheringWorld()
	answer(w, "loot", 9e8)
	answer(w, "honest", 5000)
	followRunbook(w)
	decide(w, charter.Pause)
	setPolicy(w, func(p *charter.Policy) { p.MaxAmount, p.Requesters = 5000, keysOf(stolen, spare) })
	if owed := w.Summary().Owed; owed != 5000 {
		t.Errorf("a resume would pay %d", owed)
	}
	decide(w, charter.Resume)
	wantHeld(t, w, "loot", "amount_limit")
	wantStatus(t, w, "honest", request.Confirmed)
}

func TestManyHeldRequestsReturnOverSeveralEpochs(t *testing.T) {
	const many = 10_000
	w := newWorld()
	for i := range many {
		w.Withdraw(fmt.Sprint(i), 5000)
	}
	w.Step()
	followRunbook(w)
	wantHeld(t, w, fmt.Sprint(many-1), "removed its key")
	listKeys(w, stolen)
	if s := w.Summary(); s.Totals.Received-s.Waiting < many/2 || !w.Busy() {
		t.Fatalf("one epoch released too many: %+v", s)
	}
	wantAllPaid(t, w)
}

// One epoch holds a whole backlog. This is the largest that signers let in.
func BenchmarkHoldingAFullBacklog(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		w := newWorld()
		w.SubmitAfter, w.ConfirmAfter = 1e6, 1e6
		for i := range 300_000 {
			if w.Withdraw(fmt.Sprintf("%036d", i), 1000); i%1000 == 999 {
				w.Step()
			}
		}
		listKeys(w, spare)
		for member := range 3 {
			w.Approve(&charter.Approval{Member: member, Change: charter.Change{Action: charter.Pause, Version: 1}, Expires: w.Time().Add(time.Hour)})
		}
		b.StartTimer()
		w.Step()
		b.ReportMetric(float64(w.Summary().HeldRequests), "requests")
	}
}

// The key was only replaced, and the pause has another cause.
func TestAPauseAfterTheCloseGivesUpNoRequestBeforeTheResume(t *testing.T) {
	for _, listedAgain := range []bool{false, true} {
		w := robbedWorld()
		listKeys(w, spare)
		decide(w, charter.Close)
		decide(w, charter.Pause)
		w.Settle(1000)
		restart(w)
		if _, unsettled := w.Handover(); unsettled != 1 || w.Summary().HeldRequests != 1 {
			t.Fatalf("in the pause, %d are unsettled: %+v", unsettled, w.Summary())
		}
		if listedAgain {
			listKeys(w, stolen, spare)
		}
		decide(w, charter.Resume)
		listKeys(w, stolen, spare)
		w.Settle(10_000)
		got := must(w.Lookup(requester, "loot"))
		if _, unsettled := w.Handover(); unsettled != 0 || (got.Status == request.Confirmed) != listedAgain || (got.Refusal == request.CodeCancelled) == listedAgain {
			t.Errorf("listed again %v: %d are unsettled, and the request is %+v", listedAgain, unsettled, got)
		}
	}
}

// At the resume the funds cover the held request, but not once the backlog has had its fan-out.
func TestAClosedGroupWaitsForNoHeldRequestThatAFanOutLeavesShort(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e7))
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.Requesters = 500, time.Hour, keysOf(stolen, spare)
	})
	w.Group.Requester = chartertest.Key(spare)
	for i := range 100 {
		w.Withdraw(fmt.Sprint(i), 5000)
	}
	w.Step()
	w.Group.Requester = chartertest.Key(stolen)
	answer(w, "held", w.Summary().Spendable)
	decide(w, charter.Pause)
	decide(w, charter.Close)
	listKeys(w, spare)
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow, p.Requesters = 0, 0, 9_600_000, time.Second, keysOf(stolen, spare)
	})
	decide(w, charter.Resume)
	for range 5 * perSecond {
		w.Step()
	}
	if _, unsettled := w.Handover(); unsettled != 0 {
		t.Errorf("%d are unsettled, and the request is %+v", unsettled, must(w.Lookup(requester, "held")))
	}
}

func TestAClosedGroupGivesUpNoListedRequestThatLacksOnlyVolume(t *testing.T) {
	w := gatheringWorld()
	setPolicy(w, func(p *charter.Policy) { p.VolumeLimit, p.VolumeWindow = 1e6, 2*time.Second })
	w.Group.Requester = chartertest.Key(stolen)
	answer(w, "held", 450_000)
	w.Group.Requester = chartertest.Key(spare)
	answer(w, "other", 450_000)
	decide(w, charter.Pause)
	decide(w, charter.Close)
	listKeys(w, spare)
	setPolicy(w, func(p *charter.Policy) { p.VolumeLimit, p.Requesters = 500_000, keysOf(stolen, spare) })
	decide(w, charter.Resume)
	got := must(w.Lookup(requester, "held"))
	if _, unsettled := w.Handover(); unsettled != 2 || !strings.HasPrefix(got.Waiting, treasury.ReturningPrefix) {
		t.Errorf("after the resume, %d are unsettled, and the request is %+v", unsettled, got)
	}
	for range 8 * perSecond {
		w.Step()
	}
	wantStatus(t, w, "held", request.Confirmed)
}
