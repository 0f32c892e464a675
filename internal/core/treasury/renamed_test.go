package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// oldWorld is under plan 1 until it is upgraded.
func oldWorld() *treasurytest.World {
	return treasurytest.Founded(memstore.New().State, treasurytest.Coins(10, 1e8))
}

func upgrade(w *treasurytest.World) {
	w.Speaks = treasury.Version
	w.Step()
	restart(w)
}

// robbedUnder is [robbedWorld] under an earlier plan.
func robbedUnder(plan int) *treasurytest.World {
	w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(3000, 100_000))
	w.Speaks = plan
	w.Settle(10)
	return rob(w)
}

func TestAKeyThatRules1RenamedPaysNothingAgain(t *testing.T) {
	for _, label := range []string{requester, "not in the charter"} {
		w := oldWorld()
		for _, name := range []string{requester, "second", "third"} {
			listKey(w, name, label)
			answer(w, "as "+name, 5000)
		}
		upgrade(w)
		for _, name := range []string{requester, "second", "third"} {
			if a := ask(w, "as "+name, 5000); !a.Retry || a.Requester != name {
				t.Errorf("%s: %+v", label, a)
			}
		}
		if a := ask(w, "as second", 6000); !a.Conflict {
			t.Errorf("%s: another payment under an id that a retry has found: %+v", label, a)
		}
		if found := must(w.Lookup("third", "as "+requester)); found.Number != 1 {
			t.Errorf("%s: a look-up of the request under the charter's name: %+v", label, found)
		}
		listKey(w, requester, label)
		if name := w.Rules().Policy.Requesters[0].Name; name != "third" {
			t.Errorf("%s: the key went back to %s", label, name)
		}
	}
}

func TestAKeyThatRules1RenamedAndNamedBackPaysNothingAgain(t *testing.T) {
	w := oldWorld()
	listKey(w, "interim", requester)
	answer(w, "invoice", 5000)
	listKey(w, requester, requester)
	upgrade(w)
	a := answer(w, "invoice", 5000)
	if w.Settle(1000); !a.Retry || w.Summary().Totals.Paid != 5000 {
		t.Errorf("%d was paid, and the retry got %+v", w.Summary().Totals.Paid, a)
	}
}

// The newcomer may be a stranger, or have the key that rules 1 listed as payroll. Nothing tells which.
func TestANewNameIsNeitherPaidNorToldPaidWhatARetiredOneWas(t *testing.T) {
	w := oldWorld()
	listKey(w, "payroll", "third")
	answer(w, "invoice", 5000)
	listKey(w, "successor", "second")
	upgrade(w)
	listKey(w, "newcomer", "third")
	if found := must(w.Lookup("newcomer", "invoice")); found.Status != request.Unknown || found.Ambiguous == nil {
		t.Errorf("the newcomer's look-up: %+v", found)
	}
	w.Withdraw("invoice", 5000)
	w.Withdraw("invoice", 7000)
	for _, a := range w.Step().Answers[0] {
		if code(a) != request.CodeAmbiguous || a.Err.Final() || w.Requests() != 1 {
			t.Errorf("with %d requests, the newcomer got %+v", w.Requests(), a)
		}
	}
	a := answer(w, "invoice", 6000)
	if w.Settle(1000); a.Retry || a.Requester != "newcomer" || w.Summary().Totals.Paid != 11_000 {
		t.Errorf("%d was paid, and another payment under the id got %+v", w.Summary().Totals.Paid, a)
	}
}

func TestAKeyThatRules1MovedBetweenListedNamesPaysNothingAgain(t *testing.T) {
	w := oldWorld()
	list := func(a, b string) {
		setPolicy(w, func(p *charter.Policy) {
			p.Requesters = keysOf("moved", "other")
			p.Requesters[0].Name, p.Requesters[1].Name = a, b
		})
	}
	list("a", "b")
	w.Group.Requester = chartertest.Key("moved")
	answer(w, "invoice", 5000)
	list("b", "a")
	upgrade(w)
	if a := answer(w, "invoice", 5000); code(a) != request.CodeAmbiguous || w.Requests() != 1 {
		t.Errorf("with %d requests, the retry got %+v", w.Requests(), a)
	}
}

func TestALookUpFindsWhatARetryFinds(t *testing.T) {
	w := oldWorld()
	listKey(w, "before", "not in the charter")
	answer(w, "invoice", 5000)
	listKey(w, "after", "not in the charter")
	upgrade(w)
	a := answer(w, "invoice", 5000)
	if found := must(w.Lookup("after", "invoice")); !a.Retry || found.Number != a.Number {
		t.Errorf("a retry (%v) finds request %d, and a look-up says %v", a.Retry, a.Number, found.Status)
	}
}

// The successor may be another requester that numbers its requests alike.
func TestARetiredNamesIDsAreFreeUntilARetryClaimsThem(t *testing.T) {
	w := oldWorld()
	answer(w, "1", 5000)
	answer(w, "2", 5000)
	listKey(w, "successor", "second")
	upgrade(w)
	if found := must(w.Lookup("successor", "1")); found.Status != request.Unknown || found.Ambiguous == nil {
		t.Errorf("a look-up of what may be another's request: %+v", found)
	}
	if a := ask(w, "1", 6000); code(a) != "" || a.Retry || a.Conflict || must(w.Lookup("successor", "1")).Number != 3 {
		t.Errorf("another payment under the id: %+v", a)
	}
	w.Withdraw("2", 5000)
	in := w.Next()
	tryUnnoticed(t, w.Treasury, w.Epoch, in)
	w.Run(in)
	listKey(w, "successor", "third")
	if found := must(w.Lookup("successor", "2")); found.Number != 2 {
		t.Errorf("after a retry, a new key and a restart: %+v", found)
	}
}

func TestWhatRules2AnsweredWithAnOldRecordIsNotPaidUnderRules3(t *testing.T) {
	w := oldWorld()
	listKey(w, "before", "not in the charter")
	answer(w, "invoice", 5000)
	listKey(w, "other", "other")
	w.Speaks = 2
	w.Settle(1000)
	listKey(w, "after", "not in the charter")
	first := ask(w, "invoice", 5000)
	upgrade(w)
	if a := ask(w, "invoice", 5000); !first.Retry || !a.Retry || w.Requests() != 1 {
		t.Errorf("%+v, and then %+v", first, a)
	}
}

func TestTheChartersNameNeedsNoClaim(t *testing.T) {
	w := oldWorld()
	answer(w, "invoice", 5000)
	listKey(w, "renamed", requester)
	upgrade(w)
	if found := must(w.Lookup("renamed", "invoice")); found.Number != 1 {
		t.Errorf("a look-up before any retry: %+v", found)
	}
	if a := ask(w, "invoice", 6000); !a.Conflict {
		t.Errorf("another payment before any retry: %+v", a)
	}
}

// Rules 1 pass one name after another among two keys. Every read must then foretell what a retry finds.
func TestReadsAndRetriesFollowOneRule(t *testing.T) {
	names, keys := []string{requester, "b", "c"}, []string{requester, "second"}
	seen := map[string]int{}
	for seed := range uint64(40) {
		w := oldWorld()
		rng := rand.New(rand.NewPCG(seed, 3))
		const ids = 5
		var name string
		for id := range ids {
			answer(w, fmt.Sprint(id), 5000)
			name = names[rng.IntN(len(names))]
			listKey(w, name, keys[rng.IntN(len(keys))])
		}
		upgrade(w)
		for id := range ids + 1 {
			read := must(w.Lookup(name, fmt.Sprint(id)))
			a := answer(w, read.ID, 5000)
			after, sent := must(w.Lookup(name, read.ID)), id < ids
			found, ambiguous := read.Status != request.Unknown, read.Ambiguous != nil
			if a.Retry != sent || (found || ambiguous) != sent || found && read.Number != a.Number || after.Number != a.Number || after.Ambiguous != nil {
				t.Fatalf("seed %d: read %+v, was answered %+v, and read %+v", seed, read, a, after)
			}
			seen[fmt.Sprint(found, found && read.Requester != name, ambiguous)]++
		}
	}
	if len(seen) != 4 {
		t.Errorf("some kind of answer never came: %v", seen)
	}
}

func TestWhatRules1RenamedIsHandedOver(t *testing.T) {
	w := oldWorld()
	listKey(w, "before", requester)
	ids := []string{"claimed and stored", "claimed", "unclaimed"}
	for _, id := range ids {
		answer(w, id, 5000)
	}
	listKey(w, "after", requester)
	upgrade(w)
	answer(w, ids[0], 5000)
	check(w.Flush(nil))
	answer(w, ids[1], 5000)
	named := func(c *charter.Charter) { c.Policy.Requesters[0].Name = "after" }
	next := succeed(t, succeed(t, w, 4, named), 5, named, newKey)
	if a := answer(w, ids[2], 5000); code(a) != request.CodeClosed {
		t.Errorf("the closed group answers %+v", a)
	}
	for _, id := range ids[:2] {
		if a := answer(next, id, 6000); !a.Conflict {
			t.Errorf("another payment under %q: %+v", id, a)
		}
	}
	if a := answer(next, ids[2], 5000); !a.Retry || a.Status != request.Confirmed || next.Requests() != 3 {
		t.Errorf("a retry: %+v", a)
	}
}

// Plan 2 would pay the first name's retry, and plan 3 the second's.
func TestNoRetryIsPaidWhicheverPlanTheGroupHadReached(t *testing.T) {
	for plan := 1; plan <= 4; plan++ {
		for name, label := range map[string]string{requester: requester, "newcomer": "third"} {
			w := oldWorld()
			listKey(w, "interim", label)
			answer(w, "invoice", 5000)
			listKey(w, requester, requester)
			w.Speaks = plan
			w.Settle(1000)
			upgrade(w)
			listKey(w, name, label)
			if why := must(w.Lookup(name, "invoice")).Ambiguous; why == nil || why.Final() || must(w.Lookup(name, "never sent")).Ambiguous != nil {
				t.Errorf("from plan %d, %s reads %v", plan, name, why)
			}
			a, own := answer(w, "invoice", 5000), name == requester // the newcomer may be a stranger, and must not be told paid
			if a.Retry != own || (code(a) == request.CodeAmbiguous) == own || w.Requests() != 1 {
				t.Errorf("from plan %d, the retry of %s got %+v", plan, name, a)
			}
		}
	}
}

func TestRequestsFromEarlierRulesAreHeldForAnyKeyOfTheirName(t *testing.T) {
	for _, version := range []int{1, 2} {
		for before := range 3 { // how many of the runbook's steps come before the upgrade
			w := robbedUnder(version)
			steps := []func(){func() { decide(w, charter.Pause) }, func() { listKeys(w, spare) }, func() { decide(w, charter.Resume) }}
			for _, step := range slices.Insert(steps, before, func() { upgrade(w) }) {
				step()
			}
			wantHeld(t, w, "loot", "all its requester's keys")
			listKeys(w, stolen, spare)
			wantAllPaid(t, w)
		}
	}
}

func TestAStolenKeyThatRules1RenamedIsHeldUnderTheChartersNameToo(t *testing.T) {
	w := robbedUnder(1)
	decide(w, charter.Pause)
	both := append(keysOf(spare), charter.Requester{Name: "renamed", Key: keysOf(stolen)[0].Key})
	setPolicy(w, func(p *charter.Policy) { p.Requesters = both })
	upgrade(w)
	followRunbook(w)
	wantHeld(t, w, "loot", "all its requester's keys")
	setPolicy(w, func(p *charter.Policy) { p.Requesters = both })
	wantAllPaid(t, w)
}
