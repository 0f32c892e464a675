package salvage_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

func TestASuccessorLearnsOfPaymentsThatWereMinedAfterItsFounding(t *testing.T) {
	g := newGroup(latest)
	g.grow(2)
	mined := len(g.spends)
	for n := range uint32(3) {
		g.Send(request.Withdrawal{Treasury: n, ID: "late", Script: treasurytest.Payee, Amount: 5000})
		g.Step()
	}
	all := g.spends
	g.spends = all[:mined]
	var file bytes.Buffer
	must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
	next := g.succeed(t, g.original(), nil)
	g.spends = all

	var votes []charter.Change
	for _, disk := range []treasury.Remains{g.lost(), g.original()} {
		paid := g.payments()
		if _, err := salvage.Check(bytes.NewReader(file.Bytes()), disk, g.payments(), from(nil)); err == nil {
			t.Error("a handover that can be made anew passes")
		}
		paid.Final, votes = true, nil
		for _, late := range salvage.Found(disk, paid, must(salvage.Check(bytes.NewReader(file.Bytes()), disk, paid, from(nil))), nil).Late {
			if late.Request != next.recordIn(late.Treasury, "late").Number {
				t.Errorf("it finds %+v", late)
			}
			list := charter.Assignments{{Payment: late.Outpoint, Request: late.Request, Script: late.Script, Amount: late.Amount}}
			votes = append(votes, charter.Change{Action: charter.Assign, Treasury: late.Treasury, Assigns: &list})
		}
		if len(votes) != 3 || g.Group.Charter.CheckChange(votes[0]) == nil {
			t.Fatalf("it finds %d payments, or a group that follows no salvage takes them", len(votes))
		}
	}

	unproven := (*votes[2].Assigns)[0]
	(*votes[2].Assigns)[0].Request = 0
	for _, vote := range append(votes, votes[2]) {
		next.vote(vote)
	}
	for range 2 {
		if !isAmbiguous(next.payIn(2, "late", 5000)) || !isAmbiguous(next.payIn(2, "anew", 5000)) {
			t.Error("a late payment with no id blocks nothing")
		}
		next.restart()
	}
	if h := must(next.original().Header(0)); len(h.Unassigned) != 1 {
		t.Errorf("it would hand on %+v", h.Unassigned)
	}
	next.vote(charter.Change{Action: charter.Assign, Treasury: 2, Assigns: &charter.Assignments{{Payment: unproven.Payment, Request: unproven.Request}}})
	g.Settle(5000)
	for n := range uint32(3) {
		next.wantSameIn(t, g, n, "late", 5000)
	}
}

func TestAnUnpaidIDCanBeCancelledAtAResumedSuccessor(t *testing.T) {
	for n := range uint32(2) {
		g, all := newGroup(latest), uint32(0)
		if n > 0 {
			g.grow(1)
			all = charter.Group
		}
		g.spendElsewhere(treasurytest.Payee, 6000)
		g.spends[0].Treasury = n
		next := g.succeed(t, g.original(), append(sentIn(n, 5000, "unpaid", "by a vote"), sentIn(n, 6000, "in doubt")...))
		older := next.original()
		next.vote(charter.Change{Action: charter.Pause, Treasury: all})
		next.vote(charter.Change{Action: charter.Cancel, Treasury: n, Cancels: &charter.Selection{Requester: chartertest.RequesterName, IDs: []string{"by a vote", "in doubt"}}})
		next.Send(request.Withdrawal{Treasury: n, ID: "unpaid", Cancel: true})
		next.Step()
		next.restart()
		if err := next.checkAt(older, next.original(), nil); err != nil {
			t.Errorf("a folder from before the cancels: %v", err)
		}
		wantAdvice(t, next.checkAt(next.original(), older, nil), "salvage this one")
		for _, at := range []*group{next, next.succeed(t, next.original(), nil)} {
			for _, id := range []string{"unpaid", "by a vote"} {
				if r := at.recordIn(n, id); r.Refusal != request.CodeCancelled {
					t.Errorf("in treasury %d: %+v", n, r)
				}
			}
			if r := at.recordIn(n, "in doubt"); r.Ambiguous == nil {
				t.Errorf("in treasury %d: %+v", n, r)
			}
		}
	}
}

func TestALatePaymentToTheTreasurysOwnHomeIsNoChange(t *testing.T) {
	g := newGroup(latest)
	g.Send(request.Withdrawal{ID: "home", Script: g.Group.Charter.Wallet().Script(), Amount: 5000})
	g.Step()
	paid := g.payments()
	g.spends, paid.Final = nil, true
	var file bytes.Buffer
	must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
	if late := salvage.Found(g.original(), paid, must(salvage.Check(&file, g.original(), paid, from(nil))), nil).Late; len(late) != 1 || late[0].Request != 1 {
		t.Errorf("it finds %+v", late)
	}
}

// unresumed returns a successor that has inherited some ids unpaid.
func unresumed(ids ...string) *group {
	first := newGroup(latest)
	var file bytes.Buffer
	s := must(salvage.Write(&file, first.original(), first.payments(), from(sent(5000, ids...))))
	return newGroup(func(d *memstore.Disk) *treasurytest.World {
		return treasurytest.Successor(d.State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) { c.Threshold, c.Predecessor = 4, s.Predecessor })
	})
}

func TestAnOriginalFromBeforeTheResumeCanCheck(t *testing.T) {
	for _, open := range [][]string{nil, {"open"}} {
		g := unresumed(open...)
		older := g.original()
		g.enact(charter.Change{Action: charter.Resume})
		if err := g.checkAt(older, g.original(), nil); open != nil {
			wantAdvice(t, err, "salvage this folder")
			must(0, g.checkAt(g.original(), older, nil))
		} else if err != nil {
			t.Errorf("with no open id: %v", err)
		}
		g.pay("own", 6000)
		for _, salvaged := range []treasury.Remains{g.original(), g.backup()} {
			if err := g.checkAt(older, salvaged, nil); err != nil {
				t.Errorf("after a payment, with %q open: %v", open, err)
			}
		}
	}
}

func TestAnOriginalFromBeforeTheResumeTakesALaterCancel(t *testing.T) {
	g := unresumed("open", "cancelled")
	older := g.original()
	g.enact(charter.Change{Action: charter.Resume})
	g.Send(request.Withdrawal{ID: "cancelled", Cancel: true})
	g.Step()
	if err := g.checkAt(older, g.original(), nil); err != nil {
		t.Error(err)
	}
}

func TestAnIDThatNoResumeHasProvedUnpaidStaysAmbiguous(t *testing.T) {
	next := unresumed("open")
	for range 2 {
		next = next.succeed(t, next.original(), nil)
		next.Send(request.Withdrawal{ID: "open", Cancel: true})
		if a := next.Step().Answers[0][0]; !isAmbiguous(a) {
			t.Errorf("its cancel gets %+v", a)
		}
	}
}

func TestOriginalsFromBeforeAndAfterAResumeAndACreationAgreeOnAHandover(t *testing.T) {
	for name, vote := range map[string]func(*group){
		"a creation": func(g *group) { g.grow(1) },
		"a new key": func(g *group) {
			policy := *g.Rules().Policy
			policy.Requesters = []charter.Requester{{Name: chartertest.RequesterName, Key: chartertest.Key("till").Public().(ed25519.PublicKey)}}
			g.enact(charter.Change{Action: charter.SetPolicy, Policy: &policy})
		},
	} {
		g := unresumed("open")
		older := g.original()
		g.enact(charter.Change{Action: charter.Resume})
		vote(g)
		var file bytes.Buffer
		sum := must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
		_, err := salvage.Check(&file, older, g.payments(), from(nil))
		require.ErrorAs(t, err, new(salvage.OtherRules), name)

		old := g.Group.Charter
		checks := succession.NewStatements(&charter.Charter{Network: old.Network, Predecessor: sum.Predecessor}, g.Group.Committee)
		sign := func(member int, disk treasury.Remains) {
			require.NoError(t, checks.Add(salvage.Found(disk, g.payments(), sum, nil).Sign(g.Group.Committee, g.Group.Keys[member])))
		}
		sign(5, older)
		sign(6, g.backup())
		for member := range old.WeakQuorum() {
			require.Error(t, checks.CheckNewer(older.Epoch(), old), "%s: %d may all lie", name, member)
			sign(member, g.original())
			sign(member, g.original())
		}
		require.NoError(t, checks.CheckNewer(older.Epoch(), old), name)
		require.Error(t, checks.CheckNewer(g.original().Epoch(), old), "%s: nothing overrules the newest folder", name)
	}
}

func TestAnOriginalFromBeforeACreationTakesThatTreasuryPaused(t *testing.T) {
	g := unresumed("open")
	older := g.original()
	g.enact(charter.Change{Action: charter.Resume})
	g.grow(1)
	var file bytes.Buffer
	few := from(nil)
	few.FewFolders = true
	must(salvage.Write(&file, g.original(), g.payments(), few))
	if _, err := salvage.Check(&file, older, g.payments(), from(nil)); err != nil {
		t.Error(err)
	}
}
