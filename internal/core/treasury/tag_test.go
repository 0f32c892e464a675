package treasury_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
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

// The two groups differ only in the requester's key, which the ledger doesn't show.
func TestATagLocksNothingAndNeedsTheCharter(t *testing.T) {
	sequences := func(key string) (all []uint32) {
		requester := chartertest.Key(key)
		w := newWorld(func(c *charter.Charter) { c.Policy.Requesters[0].Key = requester.Public().(ed25519.PublicKey) })
		w.Group.Requester = requester
		w.Planned = func(_ uint64, template *bitcoin.Template) {
			if template.Outputs[0].Amount != 5000 { // a fan-out
				return
			}
			tx := must(bitcoin.ParseTx(template.AppendUnsigned(nil)))
			if all = append(all, tx.Sequence(0)); tx.LockTime != 0 || tx.Sequence(0)&wire.SequenceLockTimeDisabled == 0 {
				t.Errorf("a payment has the lock time %#x and the sequence %#x", tx.LockTime, tx.Sequence(0))
			}
		}
		for id := range strings.FieldsSeq("a b c d e f g h i j") {
			w.Withdraw(id, 5000)
		}
		w.Settle(5000)
		return all
	}
	one, other := sequences("one"), sequences("other")
	if len(one) != 10 || slices.ContainsFunc(one, func(s uint32) bool { return slices.Contains(other, s) }) {
		t.Errorf("the tags are %x and %x", one, other)
	}
}
