package salvage_test

import (
	"context"
	"errors"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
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
		if left, err := salvage.CheckAssigned(t.Context(), g, g.Group.Charter, d, books, test.list); (err == nil) != test.sound || len(left) > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
	d.Crowded = true
	for payment, dropped := range map[bitcoin.Outpoint]bool{theft: true, june: false} {
		if _, err := salvage.CheckAssigned(t.Context(), g, g.Group.Charter, d, nil, []charter.Assignment{{Payment: payment}}); (err == nil) != dropped {
			t.Errorf("to make room, %s gives %v", payment.Text(), err)
		}
	}
	if left := must(salvage.CheckAssigned(t.Context(), next, next.Group.Charter, d, nil, []charter.Assignment{{Payment: june}})); len(left) != 1 {
		t.Error("another group's payment passes for checked")
	}
}

func TestAProvenIDThatTheSalvagesRecordsLackedCanBeAssigned(t *testing.T) {
	knownbug.Expect(t, "no vote can assign")
	g := newGroup(latest)
	g.pay("may", 5000)
	next := g.succeed(t, g.lost(), nil)
	var d succession.Doubts
	d.Payments, _, _ = next.Unassigned(0)
	may := g.record("may")
	books := []succession.Told{{Requester: may.Requester, ID: may.ID, Outpoint: paymentOf(may)}}
	list := must(d.Settle(books, nil))
	must(salvage.CheckAssigned(t.Context(), g, g.Group.Charter, d, books, list))
	if list[0].Request == succession.Uninherited {
		t.Error("the tag proves the id, and no vote can assign its payment")
	}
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
		_, err := salvage.CheckAssigned(t.Context(), g, g.Group.Charter, d, books, must(d.Settle(books, nil)))
		if refused, _ := errors.AsType[salvage.Unprovable](err); len(refused) != 1 {
			t.Errorf("the paid id can pass for unpaid: %v", err)
		}
	}
	next.wantAmbiguous(t, 5000, "may", "june", "may again")
}
