package salvage_test

import (
	"bytes"
	"strings"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

// The group paid an id, was restored to before that, and then refused it.
func TestNoRefusalStandsAgainstItsOwnPayment(t *testing.T) {
	for name, test := range map[string]struct {
		retry  request.Withdrawal
		sent   []salvage.Sent
		proven bool
	}{
		"a retry":        {request.Withdrawal{Script: treasurytest.Payee, Amount: 5000}, nil, true},
		"another amount": {request.Withdrawal{Script: treasurytest.Payee, Amount: 6000}, sent(5000, "order"), false},
		"a cancel":       {request.Withdrawal{Cancel: true}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			g, restored := newGroup(latest), newGroup(latest)
			g.pay("order", 5000)
			strict := *restored.Policy()
			strict.MaxAmount, test.retry.ID = 4000, "order"
			restored.enact(charter.Change{Action: charter.SetPolicy, Policy: &strict})
			restored.Send(test.retry)
			restored.Step()
			if restored.pay("alike", 5000); restored.record("order").Status != request.Refused {
				t.Fatalf("it is %+v", restored.record("order"))
			}

			var blind bytes.Buffer
			must(salvage.Write(&blind, restored.Remains(), restored.payments(), from(nil)))
			if _, err := salvage.Check(&blind, restored.Remains(), g.payments(), from(test.sent)); err == nil {
				t.Error("a handover with the refusal passed")
			}
			next := g.succeed(t, restored.Remains(), test.sent)
			if !test.proven {
				next.wantAmbiguous(t, 5000, "order")
				next.assign(paymentOf(g.record("order")), 1)
			}
			next.wantPaid(t, "order", paymentOf(g.record("order")))
			next.resend(t, 5000, map[string]request.Status{"alike": request.Refused}, 0)
		})
	}
}

func TestAWalletsDefaultSequenceIsNoTag(t *testing.T) {
	g := newGroup(latest)
	g.spendElsewhere(thief, 900_000)
	g.spends[0].Sequence = 0x80000000
	if s := must(salvage.Write(new(bytes.Buffer), g.original(), g.payments(address(thief)), from(nil))); s.Unassigned != 1 || s.Salvage != charter.FromFolders {
		t.Errorf("%+v", s)
	}
}

// Only a folder shows a deposit that a reorganisation undid, and from which a signed payment can still be mined.
func TestOnBitcoinASalvageInDoubtCallsNoIDUnpaid(t *testing.T) {
	for _, few := range []bool{false, true} {
		g, records := newGroup(latest), from(sent(5000, "open"))
		records.FewFolders = few
		var file bytes.Buffer
		s := must(salvage.Write(&file, g.original(), g.payments(), records))
		c := chartertest.New(2, 2, func(c *charter.Charter) {
			c.PlanVersion, c.Predecessor = treasury.Version, s.Predecessor
			c.Chain = must(charter.ParseChain("1:"+strings.Repeat("ab", 32), charter.DefaultConfirmations))
		}).Charter
		state := memstore.New().State
		must(0, treasury.Found(state, c, nil, &file))
		if got := must(must(treasury.Open(state, c.Founding())).Lookup(chartertest.RequesterName, "open")); (got.Ambiguous != nil) != few {
			t.Errorf("with few folders: %v, it reads %+v", few, got)
		}
	}
}
