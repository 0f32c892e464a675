package replica

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan/plantest"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

// quickly bounds work that takes milliseconds, and would take minutes if it grew with the square of its size.
func quickly(t *testing.T, times int, step func(i int)) {
	t.Helper()
	began := time.Now()
	for i := range times {
		if step(i); time.Since(began) > 10*time.Second {
			t.Fatalf("only %d of %d steps were done in time", i, times)
		}
	}
}

func TestAWaiterLeavesQuicklyHoweverManyWantItsRequests(t *testing.T) {
	ws := founded(t, seven).running.waiters
	var all []*waiter
	told := 0
	for range 600 {
		records := slices.Repeat([]request.Record{{Number: 1, Status: request.Received}}, 1000)
		w := &waiter{want: request.Submitted, records: records, done: func([]request.Record, error) { told++ }}
		ws.add(w)
		all = append(all, w)
	}
	quickly(t, len(all)-2, func(i int) { ws.remove(all[i]) })
	ws.tell(request.Record{Number: 1, Status: request.Committed})
	ws.tell(request.Record{Number: 1, Status: request.Submitted})
	if ws.remove(all[len(all)-1]); told != 2 || len(ws.waiting) > 0 || ws.awaitEvents() {
		t.Errorf("%d waiters were told, and %d requests are still awaited", told, len(ws.waiting))
	}
}

func TestAnOldRequestIsNotSoughtInEveryLink(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e8))
	c := newConfirmations(new(outbox), w.Group.Committee.NewVerifier(), plantest.Runner(t, w), nil)
	for number := range uint64(4000) {
		payments := []payment{{request: number + 2}}
		c.chain.Extend(start, receipt.NewTree(make([]receipt.Hash, 1)), receipt.Hash{}, payments)
		c.paid.add(c.chain.Head().Height, payments)
	}
	quickly(t, 5_000_000, func(int) {
		if _, found := c.find(1, 0); found {
			t.Fatal("found a request that no link has")
		}
	})
	const last = 4001
	c.paid.forget(c.chain.Head().Height - 1)
	for number := range uint64(last + paidInPage) {
		if kept := c.paid.find(number).height > 0; kept != (number == last) {
			t.Fatalf("only the link of request %d is left, and the index has request %d: %v", last, number, kept)
		}
	}
	if len(c.paid.byPage) != 1 || len(c.paid.byPage[last/paidInPage]) != 1 || len(c.paid.links) != 1 {
		t.Errorf("for one request the index keeps %d links and the runs %v", len(c.paid.links), c.paid.byPage)
	}
}
