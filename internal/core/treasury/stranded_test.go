package treasury_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// sendApproved has a request pass its review under [reviewing].
func sendApproved(w *treasurytest.World, n uint32, id string, amount bitcoin.Amount) request.Answer {
	item := request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: amount}
	sendAs(w, requester, item)
	item.Reviews = requester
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

// A key is removed and listed again in a pause after the close, by a policy whose limit has no room yet.
func TestAResumeAfterTheCloseKeepsWhatWaitsOnlyForTime(t *testing.T) {
	for name, tighten := range map[string]func(*charter.Policy){
		"the policy's limit":    func(p *charter.Policy) { p.VolumeLimit = 70_000 },
		"the requester's limit": func(p *charter.Policy) { p.Requesters[0].Limits.VolumeLimit = 70_000 },
		"the fees of an exempt payment": func(p *charter.Policy) {
			p.VolumeLimit, p.Exempt = 50_000, []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := groupUnder(6, 1, sharing(10, time.Second), limitTo(1e6, time.Hour), func(c *charter.Charter) {
				c.Policy.Requesters[0].Limits.VolumeLimit = 1e6
			})
			tight := *w.Policy()
			tight.Requesters = slices.Clone(tight.Requesters)
			tighten(&tight)
			w.Deposit(1e6)
			answer(w, "paid", 50_000)
			runFor(w, 300)
			answer(w, "waits", 50_000)
			carryOut(w, charter.Change{Action: charter.Pause})
			carryOut(w, charter.Change{Action: charter.Close})
			listKeys(w, spare)
			enact(w, charter.Change{Action: charter.SetPolicy, Policy: &tight})
			why := must(w.Lookup(requester, "waits")).Waiting
			carryOut(w, charter.Change{Action: charter.Resume})
			wantStatus(t, w, "waits", request.Received)
			require.Contains(t, why, treasury.ReturningPrefix)
			(&clockwork{World: w}).run(300) // a day later
			wantStatus(t, w, "waits", request.Confirmed)
		})
	}
}

// No node takes plan 5's sweeps to such an address, so they are on their way for ever.
func TestSweepsToAnAddressWithNoMeaningHoldUpNoLaterOne(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := groupUnder(5, 1, func(c *charter.Charter) {
			c.Chain = charter.Chain{StartHash: [32]byte{1}, Confirmations: 6, ClusterCount: 25, ClusterVSize: testClusterVSize}
		})
		w.SubmitAfter, w.ConfirmAfter = 1e6, 1e6
		undefined := bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0x52, 32}, make([]byte, 32)...))
		carryOut(w, charter.Change{Action: charter.Retire, Successor: undefined})
		for range 10 {
			w.Deposit(1e6)
			runFor(w, 3)
		}
		w.Speaks = treasury.Version
		if runFor(w, 5); restarts {
			restart(w)
		}
		require.EqualValues(t, 2e6, w.Summary().Balance)
		w.Carry(charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
		runFor(w, 5)
		require.Zero(t, w.Summary().Balance)
	}
}

// Its first voters may not have been shown what it removes.
func TestARemovalThatWasHalfVotedUnderPlan5CanBeProposedAgain(t *testing.T) {
	w := groupUnder(5, 1, exempting)
	plain := *w.Policy()
	plain.Exempt = nil
	change := charter.Change{Action: charter.SetPolicy, Policy: &plain}
	approve(w, change, 1000, 0, 1, 2)
	switchPlan(w)
	require.ErrorContains(t, w.Objection(change), "propose it again")
	carryOut(w, change)
	require.Empty(t, w.Policy().Exempt)
	require.Empty(t, w.Rules().Pending)
}
