package salvage_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

func (g *group) vote(change charter.Change) {
	g.Carry(change)
	g.Step()
	g.Step()
}

// grow adds funded treasuries.
func (g *group) grow(count int) {
	first := g.Treasuries()
	g.Create(count, &g.Group.Charter.Policy)
	g.fundFrom(first)
}

func (g *group) fundFrom(first uint32) {
	for n := first; n < g.Treasuries(); n++ {
		g.DepositTo(n, 1e7)
	}
	g.Step()
	g.Settle(5000)
}

// payIn returns the first answer.
func (g *group) payIn(n uint32, id string, amount bitcoin.Amount) request.Answer {
	g.Send(request.Withdrawal{Treasury: n, ID: id, Script: treasurytest.Payee, Amount: amount})
	answer := g.Step().Answers[0][0]
	g.Settle(5000)
	return answer
}

func (g *group) recordIn(n uint32, id string) request.Record {
	return must(g.Lookup(request.Qualify(n, chartertest.RequesterName), id))
}

func sentIn(n uint32, amount int64, ids ...string) []salvage.Sent {
	all := sent(amount, ids...)
	for i := range all {
		all[i].Requester = request.Qualify(n, all[i].Requester)
	}
	return all
}

func (g *group) wantSameIn(t *testing.T, old *group, n uint32, id string, amount bitcoin.Amount) {
	t.Helper()
	g.payIn(n, id, amount)
	if got, want := g.recordIn(n, id), old.recordIn(n, id); got.Status != want.Status || paymentOf(got) != paymentOf(want) || got.Status < request.Confirmed {
		t.Errorf("%q in treasury %d was %+v, and is %+v", id, n, want, got)
	}
}

func TestSeveralTreasuriesKeepTheirOwnIDs(t *testing.T) {
	g := newGroup(latest)
	g.grow(3)
	for n := range uint32(3) {
		g.payIn(n, "same", 5000)
	}
	g.payIn(3, "refused", 1e9)
	next := g
	for range 2 {
		next = next.succeed(t, next.original(), nil)
		next.fundFrom(1)
		for n := range uint32(3) {
			next.wantSameIn(t, g, n, "same", 5000)
		}
		if next.wantSameIn(t, g, 3, "refused", 1e9); next.Overview().Totals.Paid != 0 {
			t.Errorf("a successor paid %d", next.Overview().Totals.Paid)
		}
	}
	if next.payIn(3, "same", 5000); next.Overview().Totals.Paid != 5000 {
		t.Errorf("for an id that is new in its treasury, it paid %d", next.Overview().Totals.Paid)
	}
}

func TestAPaymentWithNoIDBlocksOnlyItsOwnTreasury(t *testing.T) {
	g := newGroup(latest)
	g.grow(2)
	disk := g.backup()
	g.payIn(2, "forgotten", 5000)
	next := g.succeed(t, disk, nil)
	next = next.succeed(t, next.Remains(), nil) // the doubt is handed on
	next.restart()
	next.fundFrom(1)
	for n := uint32(1); n < 3; n++ {
		if !must(next.Account(n)).Rules().Paused {
			t.Errorf("treasury %d runs under a policy that may be outdated", n)
		}
		next.vote(charter.Change{Action: charter.Resume, Treasury: n})
	}
	for n, blocked := range []bool{false, false, true} {
		if a := next.payIn(uint32(n), "forgotten", 5000); isAmbiguous(a) != blocked {
			t.Errorf("treasury %d answers %+v", n, a)
		}
	}
	list, more, err := next.Unassigned(0)
	if err != nil || more || len(list) != 1 || list[0].Treasury != 2 {
		t.Fatalf("it lists %+v, %v, %v", list, more, err)
	}
	next.vote(charter.Change{Action: charter.Assign, Treasury: 2, Assigns: &charter.Assignments{{Payment: list[0].Outpoint}}})
	if a := next.payIn(2, "new", 5000); a.Err != nil {
		t.Errorf("once it is settled: %+v", a)
	}
}

func TestATreasuryThatNoFolderKnowsKeepsItsIDs(t *testing.T) {
	g := newGroup(latest)
	disk, unheard := g.backup(), g.backup()
	g.grow(2)
	g.payIn(1, "paid", 5000)
	g.payIn(2, "refused", 2e6)
	_, err := salvage.Write(new(bytes.Buffer), unheard, g.payments(), salvage.Records{From: []string{chartertest.RequesterName}})
	if missing, _ := errors.AsType[salvage.Unheard](err); len(missing) != 2 {
		t.Errorf("without their records: %v", err)
	}
	next := g.succeed(t, disk, slices.Concat(sentIn(1, 5000, "paid"), sentIn(2, 2e6, "refused")))
	next.fundFrom(1)
	if listed := must(next.Account(1)).Rules().Policy.Requesters; len(listed) > 0 {
		t.Errorf("nobody gave it a policy, yet it lists %v", listed)
	}
	renaming := next.Group.Charter.Policy
	renaming.Requesters = []charter.Requester{{Name: "misremembered", Key: renaming.Requesters[0].Key}}
	next.vote(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &next.Group.Charter.Policy})
	next.vote(charter.Change{Action: charter.SetPolicy, Treasury: 2, Policy: &renaming})
	next.wantSameIn(t, g, 1, "paid", 5000)
	if a := next.payIn(2, "refused", 2e6); !isAmbiguous(a) || next.Overview().Totals.Paid != 0 {
		t.Errorf("under another name it answers %+v, and pays %d", a, next.Overview().Totals.Paid)
	}
}

func TestTheCheckRefusesAHandoverThatLacksAFoldersVote(t *testing.T) {
	for name, vote := range map[string]func(*group){
		"a creation": func(g *group) { g.grow(1) },
		"a pause":    func(g *group) { g.vote(charter.Change{Action: charter.Pause, Treasury: 1}) },
		"a retirement": func(g *group) {
			g.vote(charter.Change{Action: charter.Retire, Treasury: 1, Successor: address(thief)})
		},
		"a limit": func(g *group) {
			policy := g.Group.Charter.Policy
			policy.MaxAmount--
			g.vote(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &policy})
		},
	} {
		g := newGroup(latest)
		g.grow(1)
		var file bytes.Buffer
		before := g.payments()
		must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
		vote(g)
		if _, err := salvage.Check(&file, g.backup(), before, from(nil)); err == nil {
			t.Errorf("it passed without %s", name)
		}
		if err := g.checkAt(g.backup(), g.backup(), nil); err != nil {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// Operators may have paid an id with a wallet, which takes coins from any treasury.
func TestAPaymentFromMixedCoinsBlocksTheTreasuryThatAskedForIt(t *testing.T) {
	g := newGroup(latest)
	g.grow(1)
	g.spendElsewhere(treasurytest.Payee, 5000)
	g.mixed = true
	if a := g.succeed(t, g.Remains(), sentIn(1, 5000, "urgent")).payIn(1, "urgent", 5000); !isAmbiguous(a) {
		t.Errorf("it answers %+v", a)
	}
}

func TestASuccessorWithNoFolderIsSalvagedFromItsOwnHandover(t *testing.T) {
	first := newGroup(latest)
	first.grow(1)
	first.payIn(1, "inherited", 5000)
	var file bytes.Buffer
	must(salvage.Write(&file, first.original(), first.payments(), from(nil)))
	second := first.succeed(t, first.original(), nil)
	second.fundFrom(1)
	second.payIn(1, "own", 6000)
	if _, err := treasury.NoRemains(memstore.New().State, second.Group.Charter, nil); err == nil {
		t.Error("it did without the file")
	}
	third := second.succeed(t, must(treasury.NoRemains(memstore.New().State, second.Group.Charter, &file)), sentIn(1, 6000, "own"))
	third.wantSameIn(t, first, 1, "inherited", 5000)
	third.wantSameIn(t, second, 1, "own", 6000)
}

func (g *group) original() treasury.Remains {
	disk := g.backup()
	disk.Original = true
	return disk
}

func TestOnlyAnOriginalFolderEndsTheDoubt(t *testing.T) {
	g := newGroup(latest)
	g.grow(1)
	for _, disk := range []treasury.Remains{g.original(), g.backup(), g.lost()} {
		s := must(salvage.Write(new(bytes.Buffer), disk, g.payments(), from(nil)))
		if (s.Salvage == charter.FromFolders) != disk.Original || salvage.Found(disk, g.payments(), s, nil).Original != disk.Original {
			t.Errorf("original: %v, lost: %v; the salvage is %s", disk.Original, disk.Lost(), s.Salvage)
		}
	}
}

func TestNoRecordAddsATreasury(t *testing.T) {
	g := newGroup(latest)
	g.grow(1)
	var file bytes.Buffer
	must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
	stray := []string{request.Qualify(2, chartertest.RequesterName)}
	for _, records := range []salvage.Records{from(sentIn(900, 5000, "stray")), {From: stray}, {Later: stray}} {
		for _, disk := range []func() treasury.Remains{g.original, g.lost} {
			_, writing := salvage.Write(new(bytes.Buffer), disk(), g.payments(), records)
			_, checking := salvage.Check(bytes.NewReader(file.Bytes()), disk(), g.payments(), records)
			for _, err := range []error{writing, checking} {
				if e, _ := errors.AsType[treasury.NoSuchTreasury](err); e.Count != 2 {
					t.Errorf("%+v: %v", records, err)
				}
			}
		}
	}
}
