package treasury_test

import (
	"testing"

	"quorate/internal/core/request"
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

func TestAKeyFirstListedUnderRules2HasNoPast(t *testing.T) {
	w := oldWorld()
	answer(w, "invoice", 5000)
	listKey(w, "successor", "second")
	upgrade(w)
	listKey(w, "newcomer", "third")
	a := answer(w, "invoice", 5000)
	if w.Settle(1000); a.Retry || a.Requester != "newcomer" || w.Summary().Totals.Paid != 10_000 {
		t.Errorf("%d was paid, and the newcomer got %+v", w.Summary().Totals.Paid, a)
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
	if found := must(w.Lookup("successor", "1")); found.Status != request.Unknown {
		t.Errorf("a look-up shows another's request: %+v", found)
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
