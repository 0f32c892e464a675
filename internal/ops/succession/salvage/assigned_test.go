package salvage_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

func (g *group) Transaction(_ context.Context, _ []byte, id bitcoin.TxID) (ledger.Transaction, error) {
	for _, t := range g.spends {
		if t.ID() == id {
			return ledger.Transaction{Raw: t.AppendUnsigned(nil)}, nil
		}
	}
	return ledger.Transaction{}, ledger.ErrNotFound
}

func TestNoAssignmentContradictsATag(t *testing.T) {
	g := newGroup(sharing(2))
	g.Withdraw("may", 5000)
	g.pay("june", 5000)
	g.spendElsewhere(thief, 9000)
	next := g.succeed(t, g.lost(), nil)
	var d succession.Doubts
	d.Payments, _, _ = next.Unassigned(0)
	d.Requests = []request.Record{g.record("may"), g.record("june")}
	may, june, theft := paymentOf(d.Requests[0]), paymentOf(d.Requests[1]), g.output(len(g.spends)-1, 0)
	for name, test := range map[string]struct {
		list  []charter.Assignment
		sound bool
	}{
		"the truth":                {[]charter.Assignment{{Payment: may, Request: 1}, {Payment: june, Request: 2}}, true},
		"a theft, on a word alone": {[]charter.Assignment{{Payment: theft}}, false},
		"swapped ids":              {[]charter.Assignment{{Payment: may, Request: 2}, {Payment: june, Request: 1}}, false},
		"a wrong part":             {[]charter.Assignment{{Payment: may, Request: 2}}, false},
		"a payee as a foreign":     {[]charter.Assignment{{Payment: june}}, false},
	} {
		var books []succession.Told
		for _, a := range test.list {
			if a.Request > 0 {
				r := d.Requests[a.Request-1]
				books = append(books, succession.Told{Requester: r.Requester, ID: r.ID, Outpoint: a.Payment})
			}
		}
		if left, err := salvage.CheckAssigned(t.Context(), g, g.Group.Committee, d, books, test.list); (err == nil) != test.sound || len(left) > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
	d.Crowded = true
	for payment, dropped := range map[bitcoin.Outpoint]bool{theft: true, june: false} {
		if _, err := salvage.CheckAssigned(t.Context(), g, g.Group.Committee, d, nil, []charter.Assignment{{Payment: payment}}); (err == nil) != dropped {
			t.Errorf("to make room, %s gives %v", payment.Text(), err)
		}
	}
	if left := must(salvage.CheckAssigned(t.Context(), next, next.Group.Committee, d, nil, []charter.Assignment{{Payment: june}})); len(left) != 1 {
		t.Error("another group's payment passes for checked")
	}
}

func TestAProvenIDThatTheSalvagesRecordsLackedCanBeAssigned(t *testing.T) {
	g, id := newGroup(latest), strings.Repeat("may", 42)
	g.pay(id, 5000)
	next := g.succeed(t, g.lost(), nil)
	next.pay("own", 6000)
	next.wantAmbiguous(t, 5000, id, "june")
	var d succession.Doubts
	d.Payments, _, _ = next.Unassigned(0)
	may, cursor, totals := g.record(id), next.Cursor(), next.Summary().Totals
	books := []succession.Told{{Requester: may.Requester, ID: may.ID, Outpoint: paymentOf(may)}}
	list := must(d.Settle(books, nil))
	must(salvage.CheckAssigned(t.Context(), g, g.Group.Committee, d, books, list))
	vote, _ := succession.Spell(books, list)
	next.enact(charter.Change{Action: charter.Assign, Assigns: &vote})
	next.restart()
	next.wantPaid(t, id, paymentOf(may))
	if next.Cursor() != cursor || next.Summary().Totals != totals {
		t.Errorf("it made %d events, and the totals are %+v", next.Cursor()-cursor, next.Summary().Totals)
	}
	next.resend(t, 5000, map[string]request.Status{id: request.Confirmed, "june": request.Confirmed}, 2)

	third := next.succeed(t, next.backup(), sent(5000, id))
	third.wantPaid(t, id, paymentOf(may))
	third.resend(t, 5000, map[string]request.Status{id: request.Confirmed, "june": request.Confirmed}, 0)
}

func TestAnAdoptionChangesNoOutcome(t *testing.T) {
	g := newGroup(latest)
	g.pay("may", 5000)
	next := g.succeed(t, g.lost(), nil)
	next.pay("taken", 6000)
	taken, payment := next.record("taken"), paymentOf(g.record("may"))
	whole := charter.Adoption{Payment: payment, Requester: chartertest.RequesterName, ID: strings.Repeat("x", 100)}.Entries()
	for name, list := range map[string]charter.Assignments{
		"an id that is used":     charter.Adoption{Payment: payment, Requester: chartertest.RequesterName, ID: "taken"}.Entries(),
		"an unknown requester":   charter.Adoption{Payment: payment, Requester: "nobody", ID: "may"}.Entries(),
		"another payment":        charter.Adoption{Payment: paymentOf(taken), Requester: chartertest.RequesterName, ID: "may"}.Entries(),
		"an empty id":            charter.Adoption{Payment: payment, Requester: chartertest.RequesterName}.Entries(),
		"a name that is cut off": whole[:len(whole)-1],
	} {
		next.enact(charter.Change{Action: charter.Assign, Assigns: &list})
		if next.Requests() != 1 || !isAmbiguous(next.send("may", 5000)) {
			t.Errorf("%s is adopted", name)
		}
	}
	next.wantPaid(t, "taken", paymentOf(taken))
}

// A wallet has paid "may". The books give that payment to "june", which has the same address and amount.
func TestWrongBooksLeaveNoPaidIDUnpaid(t *testing.T) {
	g := newGroup(latest)
	g.spendElsewhere(treasurytest.Payee, 5000)
	next := g.succeed(t, g.backup(), sent(5000, "may", "june"))
	d := succession.Doubts{Requests: []request.Record{must(next.Remains().Request(1)), must(next.Remains().Request(2))}}
	d.Payments, _, _ = next.Unassigned(0)
	books := []succession.Told{{Requester: d.Requests[1].Requester, ID: "june", Outpoint: g.output(0, 0)}}
	for _, d.Crowded = range []bool{false, true} {
		_, err := salvage.CheckAssigned(t.Context(), g, g.Group.Committee, d, books, must(d.Settle(books, nil)))
		if refused, _ := errors.AsType[salvage.Unprovable](err); len(refused) != 1 {
			t.Errorf("the paid id can pass for unpaid: %v", err)
		}
	}
	next.wantAmbiguous(t, 5000, "may", "june", "may again")
}
