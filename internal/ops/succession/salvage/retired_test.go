package salvage_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession/salvage"
)

func TestALatePaymentOfARetiredTreasuryCanBeAssigned(t *testing.T) {
	g := newGroup(latest)
	g.grow(1)
	g.ConfirmAfter = 1e6
	mined := len(g.spends)
	g.Send(request.Withdrawal{Treasury: 1, ID: "late", Script: treasurytest.Payee, Amount: 5000})
	g.Step()
	g.vote(charter.Change{Action: charter.Retire, Treasury: 1, Successor: address(thief)})
	g.spends = g.spends[:mined]
	late := g.recordIn(1, "late")
	vote := charter.Change{Action: charter.Assign, Treasury: 1, Assigns: &charter.Assignments{
		{Payment: paymentOf(late), Request: late.Number, Script: string(late.Script), Amount: late.Amount},
	}}

	for plan, want := range map[int]request.Status{7: request.Received, treasury.Version: request.Confirmed} {
		var file bytes.Buffer
		written := must(salvage.Write(&file, g.original(), g.payments(), from(nil)))
		next := newGroup(func(d *memstore.Disk) *treasurytest.World {
			return treasurytest.Speaking(plan).Successor(d.State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) {
				c.Threshold, c.Predecessor, c.PlanVersion = 4, written.Predecessor, plan
			})
		})
		next.vote(vote)
		require.Equal(t, want, next.recordIn(1, "late").Status, "under plan %d", plan)
		require.Zero(t, next.Overview().Totals.Paid)
	}
}
