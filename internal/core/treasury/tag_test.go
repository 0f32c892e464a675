package treasury_test

import (
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// Each group stands for one that was restored to the same state, and then got payments of one address and amount.
func TestATransactionIsPlannedAgainOnlyForTheSameIDs(t *testing.T) {
	txid := func(requester, ids string) bitcoin.TxID {
		w := newWorld(sharing(2, 0), func(c *charter.Charter) { c.Policy.Requesters[0].Name = requester })
		for id := range strings.FieldsSeq(ids) {
			w.Withdraw(id, 5000)
		}
		n := w.Step().Planned.To - 1
		planned, _ := w.TemplateID(n)
		restart(w)
		if template, ok := w.Template(n); !ok || template.ID() != planned {
			t.Fatalf("%s of %s is stored as %+v", ids, requester, template)
		}
		return planned
	}
	seen := map[bitcoin.TxID]string{}
	for _, requester := range []string{"shop", "desk"} {
		for _, ids := range []string{"a", "b", "a b", "b a", "a c", "ab c", "a bc"} {
			id := txid(requester, ids)
			if seen[id] != "" || txid(requester, ids) != id {
				t.Errorf("%s of %s has the transaction of %q, or a new one each time", ids, requester, seen[id])
			}
			seen[id] = ids + " of " + requester
		}
	}
}
