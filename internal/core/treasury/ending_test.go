package treasury_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var closeGroup = charter.Change{Action: charter.Close, Treasury: charter.Group}

func sweepGroup(to *charter.Charter) charter.Change {
	return charter.Change{Action: charter.Sweep, Treasury: charter.Group, Successor: to.Address(), Heir: to.AsHeir()}
}

// exportGroup returns a closed group's handover, or else the treasuries that hold it up.
func exportGroup(w *treasurytest.World) (_ []byte, _ charter.Predecessor, unsettled []uint32) {
	var file bytes.Buffer
	header, _ := w.Handover()
	out := handover.NewWriter(&file, header)
	for n := uint32(0); n < header.Treasuries; {
		for _, left := range must(w.Bequests(n)) {
			if left.Unsettled {
				unsettled = append(unsettled, n)
			} else {
				check(out.Bequeath(handover.ReadBequest(codec.NewReader(left.Content))))
			}
			n++
		}
	}
	if unsettled != nil {
		return nil, charter.Predecessor{}, unsettled
	}
	for n := range header.Requests {
		check(out.Add(new(must(w.Request(n + 1)))))
	}
	predecessor := must(out.Close())
	return file.Bytes(), predecessor, nil
}

// succeedGroup closes a group, and returns its successor, resumed but without funds.
func succeedGroup(t *testing.T, w *treasurytest.World, threshold int) *treasurytest.World {
	t.Helper()
	carry(w, closeGroup)
	w.Settle(200)
	file, predecessor, unsettled := exportGroup(w)
	if unsettled != nil {
		t.Fatalf("treasuries %v are unsettled", unsettled)
	}
	next := treasurytest.Successor(memstore.New().State, treasurytest.Coins(0, 0), bytes.NewReader(file), func(c *charter.Charter) {
		c.Threshold, c.Predecessor, c.PlanVersion = threshold, predecessor, treasury.Version
	})
	if !next.GroupRules().Paused {
		t.Error("the successor begins to pay before a resume")
	}
	carry(next, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	return next
}

// noteOutputs returns what the group's templates pay to each script from now on.
func noteOutputs(w *treasurytest.World) map[string]bitcoin.Amount {
	paid := map[string]bitcoin.Amount{}
	w.Planned = func(_ uint64, t *bitcoin.Template) { paid[string(t.Outputs[0].Script)] += t.Outputs[0].Amount }
	return paid
}

func TestTenThousandTreasuriesAreHandedOverInThreeVotes(t *testing.T) {
	w := emptyWorld()
	w.Create(9999, w.Policy())
	var all []uint32
	funds := func(n uint32) bitcoin.Amount { return 1_000_000 + 100_000*bitcoin.Amount(n) }
	for n := range w.Treasuries() {
		w.DepositTo(n, funds(n))
		all = append(all, n)
	}
	w.Settle(200)
	for some := range slices.Chunk(all, 1000) {
		askEach(w, "same", some...)
	}
	next := succeedGroup(t, w, 4)
	swept := noteOutputs(w)
	carry(w, sweepGroup(next.Group.Charter))
	restart(w) // most treasuries have yet to follow
	w.Settle(200)
	for _, n := range all {
		got := swept[string(homeOf(next, n))]
		if fees := funds(n) - 400_000 - bitcoin.Amount(n) - got; fees <= 0 || fees > 20_000 {
			t.Fatalf("treasury %d had %d, and its successor gets %d", n, funds(n), got)
		}
		next.DepositTo(n, got)
	}
	next.Settle(200)
	for some := range slices.Chunk(all, 1000) {
		wantCodes(t, askEach(next, "same", some...), make([]request.Code, len(some))...)
	}
	for _, n := range all {
		was, is := listOf(w, n, request.Confirmed), listOf(next, n, request.Confirmed)
		if len(is) != 1 || is[0].TxID != was[0].TxID || is[0].Number != was[0].Number {
			t.Fatalf("treasury %d had %+v, and its successor has %+v", n, was, is)
		}
	}
	if made := next.Overview().Totals.Templates; made != 0 || next.Requests() != uint64(len(all)) {
		t.Errorf("the successor has %d templates and %d requests", made, next.Requests())
	}
}

func TestRulesCarryOverThroughTwoSuccessions(t *testing.T) {
	w := worldOf(5, func(p *charter.Policy) { p.Addresses, p.ReviewAbove, p.Delay = 7, 400_003, time.Hour })
	wantCodes(t, askEach(w, "a", 1, 2, 3, 4), "", "", "", "") // the last is pending
	w.Send(request.Withdrawal{Treasury: 3, ID: "barred", Cancel: true})
	w.Settle(50)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1})
	carry(w, charter.Change{Action: charter.Retire, Treasury: 2, Successor: elsewhere[0]})
	policy := must(w.Account(3)).Policy().Append(nil)
	for _, threshold := range []int{4, 3} {
		w = succeedGroup(t, w, threshold)
		restart(w)
		wantCodes(t, askEach(w, "b", 1, 2), request.CodePaused, request.CodeClosed)
		wantCodes(t, askEach(w, "a", 1, 2, 3, 4), "", "", "", request.CodeExpired)
		wantCodes(t, askEach(w, "barred", 3), request.CodeCancelled)
		retired, ranges := must(w.Account(2)).Rules(), must(w.Ranges(0))
		if retired.Successor != elsewhere[0] || !bytes.Equal(retired.Policy.Append(nil), policy) || w.Overview().Paused != 1 {
			t.Errorf("the successor has %+v in %+v", retired, w.Overview())
		}
		if len(ranges) != 4 || ranges[3].Addresses != 7 {
			t.Errorf("the successor watches %+v", ranges)
		}
	}
}

func TestNoIDIsRefusedForFundsThatAreOnTheirWay(t *testing.T) {
	w := succeedGroup(t, worldOf(2, nil), 4)
	ask := func(id string) request.Code {
		for range 10 {
			if got := askEach(w, id, 1)[0]; got != request.CodeUndecided {
				return got
			}
		}
		return request.CodeUndecided
	}
	w.DepositTo(1, 1000)
	wantCodes(t, []request.Code{ask("a")}, request.CodeShortOfFunds)
	w.DepositTo(1, 995_000)
	w.Settle(10)
	wantCodes(t, []request.Code{ask("a"), ask("b"), ask("c")}, "", "", request.CodeInsufficientFunds)
}

func TestTheSweepOfAGroupHeedsLaterPausesAndRetirements(t *testing.T) {
	w := worldOf(5, nil)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1})
	carry(w, charter.Change{Action: charter.Pause, Treasury: 2})
	carry(w, charter.Change{Action: charter.Retire, Treasury: 2, Successor: elsewhere[0]})
	next := succeedGroup(t, w, 4)
	before, _, _ := exportGroup(w)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 3})
	carry(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	swept := noteOutputs(w)
	if carry(w, sweepGroup(next.Group.Charter)); !w.Settle(50) || len(swept) != 0 {
		t.Fatalf("a paused group is busy, or made %d sweeps", len(swept))
	}
	carry(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	w.Settle(50)
	for n, want := range []bool{true, true, false, false, true} {
		if got := swept[string(homeOf(next, uint32(n)))]; got > 0 != want || len(swept) != 3 {
			t.Errorf("treasury %d swept %d, among %d", n, got, len(swept))
		}
	}
	if after, _, _ := exportGroup(w); !bytes.Equal(before, after) || !must(w.Bequests(3))[0].Outdated {
		t.Error("the handover changed, or hides that treasury 3 did")
	}
}

func TestTheCloseOfAGroupHoldsAtOnceAndAwaitsEveryRequest(t *testing.T) {
	w := worldOf(2000, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 10, time.Minute })
	askEach(w, "gathers", 1500)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1500})
	carry(w, closeGroup)
	if w.Objection(sweepGroup(heir)) == nil {
		t.Error("a sweep may overtake the close")
	}
	wantCodes(t, askEach(w, "late", 0, 1999), request.CodeClosed, request.CodeClosed)
	w.Settle(50)
	if _, _, unsettled := exportGroup(w); !slices.Equal(unsettled, []uint32{1500}) {
		t.Errorf("the handover waits for %v", unsettled)
	}
	carry(w, charter.Change{Action: charter.Cancel, Treasury: 1500, Cancels: &charter.Selection{Requester: requester, IDs: []string{"gathers"}}})
	if _, _, unsettled := exportGroup(w); unsettled != nil {
		t.Errorf("after the cancel, the handover waits for %v", unsettled)
	}
	if w.Create(1, w.Policy()); w.Treasuries() != 2000 {
		t.Error("a closed group created a treasury")
	}
}

func TestACancelAfterTheCloseKeepsNoFundsFromTheSweep(t *testing.T) {
	w := worldOf(3, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 10, time.Minute })
	askEach(w, "gathers", 1, 2)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 1})
	carry(w, charter.Change{Action: charter.Pause, Treasury: charter.Group})
	carry(w, closeGroup)
	carry(w, charter.Change{Action: charter.Pause, Treasury: 2})
	for _, n := range []uint32{1, 2} {
		carry(w, charter.Change{Action: charter.Cancel, Treasury: n, Cancels: &charter.Selection{Requester: requester, IDs: []string{"gathers"}}})
	}
	carry(w, charter.Change{Action: charter.Resume, Treasury: charter.Group})
	if left := must(w.Bequests(0)); left[1].Outdated || !left[2].Outdated {
		t.Errorf("outdated by a cancel: %t; by a pause and a cancel: %t", left[1].Outdated, left[2].Outdated)
	}
	swept := noteOutputs(w)
	if carry(w, sweepGroup(heir)); !w.Settle(50) || len(swept) != 2 {
		t.Errorf("%d treasuries were swept, and only the one that was paused after the close should not be", len(swept))
	}
}

func TestANewPolicyAfterTheCloseKeepsNoPausedTreasuryFromItsSweep(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 2)
		w.DepositTo(1, 1e6)
		carryOut(w, charter.Change{Action: charter.Pause, Treasury: 1})
		carryOut(w, charter.Change{Action: charter.Close, Treasury: charter.Group})
		rotated := *w.Policy()
		rotated.Requesters = keysOf(spare)
		carryOut(w, charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &rotated})
		switchPlan(w)
		carryOut(w, sweepGroup(heir))
		if left := must(w.Account(1)).Summary().Balance; left > 0 {
			t.Fatalf("%d satoshis stay under the old keys", left)
		}
	})
}

func TestAMoveGoesByThePolicyOfTheCloseOnlyWhereTheHeirHasIt(t *testing.T) {
	w := groupUnder(treasury.Version, 2, screening)
	carryOut(w, closeGroup)
	w.Settle(100)
	plain := w.Group.Charter.Policy
	plain.ScreenDeposits, plain.Approvers = false, nil
	for n := range uint32(2) {
		carryOut(w, charter.Change{Action: charter.SetPolicy, Treasury: n, Policy: &plain, EndsScreening: true})
		if rulesIn(w, n).Policy.ScreenDeposits {
			t.Fatalf("treasury %d still screens", n)
		}
	}
	own := w.Group.Charter.Address()
	for name, c := range map[string]struct {
		treasury uint32
		from     charter.Predecessor
		screens  bool
	}{
		"a further treasury":    {1, charter.Predecessor{Address: own}, true},
		"treasury 0":            {0, charter.Predecessor{Address: own}, false},
		"a salvage's successor": {1, charter.Predecessor{Address: own, Salvage: charter.FromFolders}, false},
		"a later group":         {1, charter.Predecessor{Address: "another", Earlier: own}, false},
		"the salvage itself":    {1, w.Group.Charter.Predecessor, false},
	} {
		if got, _, err := w.Remains().Screens(c.treasury, &charter.Charter{Predecessor: c.from}); err != nil || got != c.screens {
			t.Errorf("%s: screens is %v, with the error %v", name, got, err)
		}
	}
}
