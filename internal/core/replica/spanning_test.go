package replica

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func TestABatchThatSpansTreasuriesWaitsWithTheLongLineThatItAddsTo(t *testing.T) {
	w := treasurytest.Speaking(6).New(memstore.New().State, treasurytest.Coins(1, 1e6)) // so that requests wait for the one coin
	policy := w.Group.Charter.Policy
	w.Create(3, &policy)
	w.DepositTo(1, 1e9)
	w.Settle(50)
	w.LedgerDown = true
	for i := range 900 {
		w.Send(request.Withdrawal{Treasury: 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 5000})
	}
	w.Step()
	runner := plantest.Runner(t, w)
	treasuryOf := func(b *request.Batch) (n uint32) {
		must(t, plan.Look(w.Treasury, func(v *plan.View) error {
			n = shareOf(b, runner.Keys(), v, 100).Treasury
			return nil
		}))
		return n
	}
	for _, c := range []struct {
		treasuries []uint32
		want       uint32
	}{
		{[]uint32{2, 1}, 1},
		{[]uint32{0, 1, 2, 3}, 1},
		{[]uint32{2, 3}, request.All},
		{append(slices.Repeat([]uint32{2, 3}, 50), 1), request.All},
	} {
		b := &request.Batch{Key: [32]byte(policy.Requesters[0].Key)}
		for _, n := range c.treasuries {
			b.Items = append(b.Items, request.Withdrawal{Treasury: n})
		}
		if got := treasuryOf(b); got != c.want {
			t.Errorf("with %d requests waiting in treasury 1, a batch for %v takes the share of %d", w.Waiting(), c.treasuries, got)
		}
	}

	w.Carry(w.Inform(charter.Change{Action: charter.Pause, Treasury: 1}))
	w.Settle(50)
	if o := w.Overview(); o.Paused != 1 || o.Waiting < 100 {
		t.Fatalf("no paused treasury has a long line: %+v", o)
	}
	b := &request.Batch{Key: [32]byte(policy.Requesters[0].Key), Items: []request.Withdrawal{{Treasury: 2}, {Treasury: 1}}}
	if got := treasuryOf(b); got != request.All {
		t.Error("a batch waits with the line of a paused treasury, to which it can't add")
	}
}
