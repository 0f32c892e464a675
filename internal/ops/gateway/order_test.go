package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"quorate/client"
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
