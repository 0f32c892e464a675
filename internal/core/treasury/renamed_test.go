package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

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

// Member 6 has an older program, and has put the retry in its block.
func TestNoRetryIsPaidWhileAQuorumWaitsForAnOlderProgram(t *testing.T) {
	for version, name := range map[int]string{2: requester, 3: "newcomer"} {
		w := oldWorld()
		label := map[int]string{2: requester, 3: "third"}[version]
		listKey(w, "interim", label)
		answer(w, "invoice", 5000)
		listKey(w, requester, requester)
		upgradeTo(w, version)
		listKey(w, name, label)
		batch := func(ids ...string) *request.Batch {
			b := &request.Batch{Key: [32]byte(w.Group.Requester[32:])}
			for _, id := range ids {
				b.Items = append(b.Items, request.Withdrawal{ID: id, Script: treasurytest.Payee, Amount: 5000})
			}
			return b
		}
		both, alone := must(w.Screen(batch("other", "invoice"))), must(w.Screen(batch("other")))
		if len(both) != 2 || !undecided(both[0]) || code(both[1]) != request.CodeAmbiguous || both[1].Err.Final() || alone != nil {
			t.Errorf("rules %d: a signer says %+v to another id and the retry, and %+v to that id alone", version, both, alone)
		}
		endangers := func(id string) bool {
			return w.Endangers(&treasury.Payload{Speaks: version, Batches: []*request.Batch{batch(id)}})
		}
		tooFew := endangers("invoice")
		if awaitOlder(w, version); tooFew || !w.Exposed() || !endangers("invoice") || endangers("other") {
			t.Errorf("rules %d: a signer would wait for the wrong blocks", version)
		}
		w.Withdraw("other", 5000)
		if awaitOlder(w, version); w.Requests() != 2 || w.NextVersion() != version {
			t.Fatalf("rules %d: another id leaves %d requests, and rules %d next", version, w.Requests(), w.NextVersion())
		}
		w.Withdraw("invoice", 5000)
		if a := awaitOlder(w, version).Answers[0][0]; code(a) != request.CodeAmbiguous || w.Requests() != 2 || w.NextVersion() != 4 {
			t.Errorf("rules %d: %+v leaves %d requests, and rules %d next", version, a, w.Requests(), w.NextVersion())
		}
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

// Rules 2 would pay this retry, so a read must not ask for it yet.
func TestAnAmbiguousIDIsNeverUnknownOnTheWayToRules3(t *testing.T) {
	w := oldWorld()
	listKey(w, "interim", requester)
	answer(w, "invoice", 5000)
	listKey(w, requester, requester)
	for w.Speaks = 1; w.Speaks <= treasury.Version; w.Speaks++ {
		w.Settle(1000)
		restart(w)
		why := must(w.Lookup(requester, "invoice")).Ambiguous
		if why == nil || why.Final() || strings.Contains(why.Message, "version 3") != (w.Version() < 3) {
			t.Errorf("under rules %d: %v", w.Version(), why)
		}
		if never := must(w.Lookup(requester, "never sent")); never.Ambiguous != nil {
			t.Errorf("under rules %d, an id that nobody used: %+v", w.Version(), never)
		}
	}
}

// Rules 1 pass one name after another among two keys. Every read must then foretell what a retry finds.
func TestReadsAndRetriesFollowOneRule(t *testing.T) {
	names, keys := []string{requester, "b", "c"}, []string{requester, "second"}
	seen := map[string]int{}
	for seed := range uint64(40) {
		w, rng := oldWorld(), rand.New(rand.NewPCG(seed, 3))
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

// Three signers of 0.2.0 and two liars would be a quorum for paying it, so the other four can't decide otherwise.
func TestNoRetryIsPaidWhileOnlyFourAreUpgraded(t *testing.T) {
	knownbug.Expect(t, "the retry is a new request")
	w := oldWorld()
	listKey(w, "interim", requester)
	answer(w, "invoice", 5000)
	listKey(w, requester, requester)
	upgradeTo(w, 2)
	w.Withdraw("invoice", 5000)
	must(step(w, func(member int, p *treasury.Payload) bool {
		if member >= 3 {
			p.Speaks = treasury.Version
		}
		return true
	}))
	if w.Requests() != 1 {
		t.Error("the retry is a new request")
	}
}
