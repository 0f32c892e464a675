package plan_test

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/past/convert"
	"quorate/internal/past/plan"
	"quorate/internal/past/plan/plantest"
)

// watchSagas, if set, sees each saga after each epoch.
var watchSagas func(*plantest.World)

func TestEveryGoldenHistoryConvertsWholeWhereverItStops(t *testing.T) {
	defer func() { watchSagas = nil }()
	met := map[string]int{}
	for name, golden := range map[string]func(*testing.T){
		"1": TestRules1DeriveAndStoreWhatTheFirstReleaseDid, "2": TestRules2DeriveWhatTheyAlwaysDid,
		"2 shared": TestRules2ShareWhatTheyAlwaysDid, "2 robbed": TestRules2StoreWhatTheSecondReleaseDid,
		"3": TestRules3DeriveAndStoreWhatTheThirdReleaseDid, "4": TestRules4DeriveAndStoreWhatTheFourthReleaseDid,
	} {
		t.Run(name, func(t *testing.T) {
			epochs := 0
			watchSagas = func(old *plantest.World) {
				if epochs++; epochs%131 == 1 {
					noteCases(met, old)
					checkConversion(t, old)
				}
			}
			golden(t)
		})
	}
	for name, count := range met {
		if count == 0 {
			t.Errorf("no cut had the case %q: %v", name, met)
		}
	}
	t.Log(met)
}

func noteCases(met map[string]int, old *plantest.World) {
	s, r := old.Summary(), old.Rules()
	for name, is := range map[string]bool{
		"any": true, "plan 1": s.Version == 1, "plan 2": s.Version == 2, "plan 3": s.Version == 3, "plan 4": s.Version == 4,
		"waiting": s.Waiting > 0, "held": s.HeldRequests > 0, "in flight": s.InFlight > 0, "uncommitted": old.Committed().Vote != old.Vote(),
		"volume": s.Volume > 0, "paused": r.Paused, "approvals": r.Pending != nil, "due": old.ChangeIsDue(),
		"closed": r.Closed, "sweeping": r.Successor != "", "successor": old.Group.Charter.IsSuccessor(),
	} {
		if met[name] += 0; is {
			met[name]++
		}
	}
}

func checkConversion(t *testing.T, old *plantest.World) {
	check(old.Flush(nil))
	kv, again := memstore.New().State, memstore.New().State
	treasurytest.Copy(kv, old.KV)
	treasurytest.Copy(again, old.KV)
	check(convert.State(kv, old.Group.Charter))
	check(convert.State(again, old.Group.Charter))
	check(convert.State(again, old.Group.Charter))
	before, after := dump(t, old.KV), dump(t, kv)
	if !maps.Equal(after, dump(t, again)) {
		t.Fatalf("epoch %d: two conversions differ", old.Epoch)
	}
	w := treasurytest.Resume(kv, old.Group)
	for key, page := range before {
		if space := key[0]; (space == 0x16 || space == 0x17 || space == 0x18 && w.Summary().HeldRequests == 0) && after[key] != page {
			t.Fatalf("epoch %d: page %x of the coins, ids or records changed", old.Epoch, key)
		}
	}
	same := func(what string, got, want any) {
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("plan %d, epoch %d: %s became %+v from %+v", old.Version(), old.Epoch, what, got, want)
		}
	}
	compareFigures(same, w, old)
	compareHistory(same, w, old)
	checkPaysAll(t, w, old)
}

func compareFigures(same func(string, any, any), w *treasurytest.World, old *plantest.World) {
	s, was := w.Summary(), old.Summary()
	for _, name := range []string{"Epoch", "Position", "Time", "Available", "Pending", "FeeRate", "Coins", "InFlight"} {
		same(name, reflect.ValueOf(s).FieldByName(name), reflect.ValueOf(was).FieldByName(name))
	}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(was.Totals)) {
		same(field.Name, reflect.ValueOf(s.Totals).FieldByName(field.Name), reflect.ValueOf(was.Totals).FieldByName(field.Name))
	}
	same("what is unpaid", []any{s.Owed + s.Held, s.Waiting + s.HeldRequests}, []any{was.Owed + was.Held, was.Waiting + was.HeldRequests})
	same("the chain", []any{w.Vote(), w.Committed(), w.Confirmations(), w.LedgerHash()}, []any{old.Vote(), old.Committed(), old.Confirmations(), old.LedgerHash()})
	if was.Version >= 3 { // earlier ones held nothing, so the cut may
		same("holds and volume", []any{s.Held, s.HeldRequests, s.Volume}, []any{was.Held, was.HeldRequests, was.Volume})
	}
	r, rules := w.Rules(), old.Rules()
	same("the rules", []any{r.Version, r.Paused, *r.Policy, r.Closed, r.Successor, len(r.Pending), w.ChangeIsDue()},
		[]any{rules.Version, rules.Paused, *rules.Policy, rules.Closed, rules.Successor, len(rules.Pending), old.ChangeIsDue()})
	for i, p := range rules.Pending {
		got := r.Pending[i]
		same("a pending change", []any{got.Members, got.Change.Action, got.Change.Successor}, []any{p.Members, p.Change.Action, p.Change.Successor})
		same("a pending policy", got.Change.Policy, p.Change.Policy)
	}
}

func compareHistory(same func(string, any, any), w *treasurytest.World, old *plantest.World) {
	sameRecord := func(got, want request.Record) {
		if got.Waiting, got.Fee, got.Itemized = want.Waiting, 0, false; !reflect.DeepEqual(got, want) {
			same("a request", got, want)
		}
	}
	for n := range old.Requests() {
		want := must(old.Request(n + 1))
		sameRecord(must(w.Lookup(want.Requester, want.ID)), want)
	}
	same("the templates in flight", slices.Collect(w.InFlight()), slices.Collect(old.InFlight()))
	for n := range old.InFlight() {
		got, _ := w.Template(n)
		want, _ := old.Template(n)
		same("a template's equality", bytes.Equal(got.AppendUnsigned(nil), want.AppendUnsigned(nil)) && slices.Equal(got.Inputs, want.Inputs), true)
	}
	for cursor := old.Cursor() - min(old.Cursor(), 1500); cursor < old.Cursor(); {
		want, next, err := old.Events(cursor, old.Cursor(), plan.Filter{Statuses: 0xff, Deposits: true}, 500)
		check(err)
		got, _, err := w.Events(cursor, next, treasury.Filter{Statuses: 0xff, Deposits: true}, 500)
		check(err)
		for i := range want {
			sameRecord(got[i].Record, want[i].Record)
			if same("an event's kind", got[i].Deposit == nil, want[i].Deposit == nil); want[i].Deposit != nil {
				same("a deposit", *got[i].Deposit, treasury.Deposit{Coin: *want[i].Deposit})
			}
		}
		cursor = next
	}
}

// checkPaysAll has the live plan finish the work. A request that had a transaction keeps it, and each has all its events.
func checkPaysAll(t *testing.T, w *treasurytest.World, old *plantest.World) {
	w.ConfirmAfter = 6
	for w.Step(); w.Rules().Paused || w.ChangeIsDue(); w.Step() {
		for member := range 5 {
			w.Approve(&charter.Approval{Member: member, Change: charter.Change{Action: charter.Resume, Version: w.RulesVersion()}, Expires: w.Time().Add(time.Hour)})
		}
	}
	settled, s := w.Settle(20_000), w.Summary()
	admitted := w.Requests() - old.Group.Charter.Predecessor.Requests
	transactions := s.Totals.Templates - old.Summary().Totals.Templates + old.Summary().InFlight
	if !settled || s.Totals.Received != s.HeldRequests || s.Cursor != admitted+3*s.Totals.Confirmed+s.Totals.Deposits+transactions {
		t.Fatalf("after the cut at epoch %d, with %d requests: %+v", old.Epoch, admitted, s)
	}
	checkStatement(t, w, old)
	for n := range old.InFlight() {
		txid, _ := old.TemplateID(n)
		for _, number := range old.Pays(n) {
			if got := must(w.Request(number)); got.Status != request.Confirmed || got.TxID != txid {
				t.Fatalf("after the cut at epoch %d, the payment in %v became %+v", old.Epoch, txid, got)
			}
		}
	}
}

// checkStatement wants the books to open with the coins that the ledger had at the cut, and to lead to those left now.
func checkStatement(t *testing.T, w *treasurytest.World, old *plantest.World) {
	balance := old.Summary().Available + old.Summary().Pending
	for n := range old.InFlight() {
		template, _ := old.Template(n)
		for _, in := range template.Inputs {
			balance += in.Amount
		}
		for _, out := range template.Outputs {
			if out.Pays(old.Group.Charter.Wallet().Script()) {
				balance -= out.Amount
			}
		}
	}
	for s := (treasury.Statement{More: true}); s.More; balance = s.Closing {
		if s = must(w.First().Statement(treasury.Period{After: s.Next, Until: w.Cursor()}, 1000)); s.Opening != balance {
			t.Fatalf("after the cut at epoch %d, the statement has %d where the ledger has %d", old.Epoch, s.Opening, balance)
		}
	}
	if s, err := w.First().Statement(treasury.Period{To: 1, Until: w.Cursor()}, 1000); err == nil && old.Cursor() > 0 {
		t.Fatalf("after the cut at epoch %d, a period before the books has the statement %+v", old.Epoch, s)
	}
	if balance != w.Summary().Available {
		t.Fatalf("after the cut at epoch %d, the statement closes with %d, not %d", old.Epoch, balance, w.Summary().Available)
	}
}
