package salvage_test

import (
	"context"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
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
		"the truth":            {[]charter.Assignment{{Payment: may, Request: 1}, {Payment: june, Request: 2}, {Payment: theft}}, true},
		"swapped ids":          {[]charter.Assignment{{Payment: may, Request: 2}, {Payment: june, Request: 1}}, false},
		"a wrong part":         {[]charter.Assignment{{Payment: may, Request: 2}}, false},
		"a payee as a foreign": {[]charter.Assignment{{Payment: june}}, false},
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
	if left := must(salvage.CheckAssigned(t.Context(), next, next.Group.Charter, d, nil, []charter.Assignment{{Payment: june}})); len(left) != 1 {
		t.Error("another group's payment passes for checked")
	}
}
