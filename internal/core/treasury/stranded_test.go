package treasury_test

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// sendApproved has a request pass its review under [reviewing].
func sendApproved(w *treasurytest.World, n uint32, id string, amount bitcoin.Amount) request.Answer {
	item := request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: amount}
	sendAs(w, requester, item)
	item.Approves = requester
	sendAs(w, "ann", item)
	return sendAs(w, "bob", item)
}

func wantCancelledIn(t *testing.T, w *treasurytest.World, n uint32, id string) {
	t.Helper()
	if r := must(w.Lookup(request.Qualify(n, requester), id)); r.Status != request.Refused || r.Refusal != request.CodeCancelled {
		t.Fatalf("the request is not cancelled: %+v", r)
	}
	check(w.CheckLines())
}

func TestARetirementEndsTheHeldRequests(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 600, reviewing(time.Hour))
		for _, n := range []uint32{0, 599} {
			sendApproved(w, n, "held", 50_000)
			retire := charter.Change{Action: charter.Retire, Treasury: n, Successor: elsewhere[0]}
			if shown := must(w.Preview(retire)); plan == 6 && shown.Sum != (charter.Sum{Requests: 1, Amount: 50_000}) {
				t.Errorf("the vote shows %+v", shown)
			}
			carryOut(w, retire)
		}
		for switchPlan(w); w.Busy(); restart(w) {
			w.Step()
		}
		for _, n := range []uint32{0, 599} {
			wantCancelledIn(t, w, n, "held")
			sendAs(w, requester, request.Withdrawal{Treasury: n, ID: "late", Cancel: true})
			wantCancelledIn(t, w, n, "late")
		}
		carryOut(w, charter.Change{Action: charter.Close, Treasury: charter.Group})
		wantAnswer(t, cancelOwn(w, "too late"), request.Unknown, request.CodeClosed)
	})
}

func TestAResumeEndsWhatARetiredTreasuryHasHeldSince(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 2, func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = 10, time.Hour })
		w.Deposit(1e6)
		answer(w, "loot", 50_000)
		carryOut(w, charter.Change{Action: charter.Pause})
		carryOut(w, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
		listKeys(w, spare)
		carryOut(w, charter.Change{Action: charter.Resume})
		switchPlan(w)
		wantCancelledIn(t, w, 0, "loot")
	})
}

func TestWhatPlan5GaveUpInAGroupOfOneCanBeCancelledUnlessThatClosed(t *testing.T) {
	for _, closed := range []bool{false, true} {
		w := groupUnder(5, 1, reviewing(time.Hour))
		if sendApproved(w, 0, "held", 50_000); closed {
			carryOut(w, charter.Change{Action: charter.Close})
		}
		carryOut(w, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
		switchPlan(w)
		wantStatus(t, w, "held", request.Received)
		if a := cancelOwn(w, "held"); (a.Status == request.Received) != closed {
			t.Errorf("closed %v: the cancel gets %+v", closed, a)
		}
	}
}

func TestWhatPlan5HandedOverUnpaidCanBeCancelledAtTheSuccessor(t *testing.T) {
	knownbug.Expect(t, "not cancelled")
	old := groupUnder(5, 1, reviewing(time.Hour))
	sendApproved(old, 0, "held", 50_000)
	w := succeed(t, old, 4)
	switchPlan(w)
	cancelOwn(w, "held")
	wantCancelledIn(t, w, 0, "held")
}

func TestTheGroupsResumeEndsWhatARetiredTreasuryHasHeldSince(t *testing.T) {
	w := groupUnder(6, 2, func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = 10, time.Hour })
	w.Deposit(1e6)
	answer(w, "loot", 50_000)
	carryOut(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	carryOut(w, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
	listKeys(w, spare)
	carryOut(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	wantCancelledIn(t, w, 0, "loot")
}
