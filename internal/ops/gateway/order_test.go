package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func TestTheItemsOfEachCallAreRecordedInTheirOrder(t *testing.T) {
	g := newWorld(t).start(0)
	var calls sync.WaitGroup
	for call, size := range []int{1000, 1000, 300, 300, 499, 2} {
		items := make([]string, size)
		for i := range items {
			items[i] = item(fmt.Sprint(call, "-", i), 1<<40)
		}
		calls.Go(func() {
			results := g.pay("withdrawals", strings.TrimSpace(strings.Repeat("refused:amount_limit ", size)), items...)
			if !slices.IsSortedFunc(results, func(a, b client.Result) int { return cmp.Compare(a.Number, b.Number) }) {
				t.Errorf("a call of %d lost its order", size)
			}
		})
	}
	calls.Wait()
	g.pay("withdrawals", "refused:cancelled refused:cancelled", `{"id":"a","cancel":true}`, item("a", 1000))
}

// A repeat by the back end looks like one by the gateway's own client.
func TestNoAnswerClaimsToBeARetry(t *testing.T) {
	g := newWorld(t).start(0)
	for range 2 {
		if r := g.pay("withdrawals?wait=confirmed", "confirmed", item("a", 1000))[0]; r.Retry {
			t.Errorf("it answered %+v", r)
		}
	}
}

func TestAPauseHoldsUpNoCancelAndNoOtherTreasurysRows(t *testing.T) {
	w := newWorld(t)
	w.group.Change(charter.Change{Action: charter.Pause, Treasury: 1})
	items := []string{item("paused", 1<<40, `,"treasury":1`), `{"id":"b","cancel":true,"treasury":1}`}
	for i := range 600 {
		items = append(items, item(fmt.Sprint(i), 1<<40, `,"treasury":0`))
	}
	g, want := w.start(client.All), "refused:amount_limit refused:cancelled"+strings.Repeat(" refused:amount_limit", 600)
	var call sync.WaitGroup
	defer call.Wait()
	call.Go(func() { g.pay("withdrawals", want, items...) })
	w.eventually("the others were recorded during the pause", func() bool {
		return w.group.Totals().Refused >= 600 && get[wire.Results](g, "treasuries/1/status?id=b").Results[0].Status == client.Refused
	})
	w.group.Change(charter.Change{Action: charter.Resume, Treasury: 1})
}
