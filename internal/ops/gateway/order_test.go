package gateway

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/core/request"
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

// A bump leaves as soon as its stage begins, and may need the volume that a cancel frees.
func TestBumpsShareNoStageWithACancel(t *testing.T) {
	bump, cancel := row{Withdrawal: &request.Withdrawal{ID: "stuck", Bump: 5}}, row{Withdrawal: &request.Withdrawal{ID: "large", Cancel: true}}
	rows := cancelsFirst([]row{bump, cancel, bump})
	require.Equal(t, []row{cancel}, rows[:stageLength(rows)])
	require.Equal(t, 2, stageLength(rows[1:]))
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

// The first claims the volume that is left, and the rest wait behind it.
func holdBehindALargeOne(t *testing.T) (shop *running, held []string) {
	w := newWorld(t)
	p := w.group.Charter().Policy
	p.VolumeLimit, p.VolumeWindow = 500_000, time.Hour
	p.Controls = charter.Controls{ReviewAbove: 2000, Approvals: 1, Approvers: []charter.Approver{{Name: "desk", Key: desk.Public().(ed25519.PublicKey)}}}
	w.adopt(0, &p)
	shop, amounts := w.start(0), append([]int64{150_000, 400_000}, slices.Repeat([]int64{3000}, 100)...)
	w.key = desk
	var items, approvals, ids []string
	for i, amount := range amounts {
		id := fmt.Sprint("r", i)
		items, approvals = append(items, item(id, amount)), append(approvals, item(id, amount, `,"approve":"exchange"`))
		ids = append(ids, id)
	}
	shop.pay("withdrawals", times(len(items), "pending"), items...)
	ask[wire.Results](w.start(0), 200, "POST", "withdrawals", `{"withdrawals":[`+strings.Join(approvals, ",")+`]}`)
	require.EqualValues(t, len(ids)-1, get[client.Balance](shop, "balance").HeldRequests, "the approvals kept their order")
	return shop, ids[1:]
}

func times(n int, outcome string) string { return strings.TrimSpace(strings.Repeat(outcome+" ", n)) }

func TestCancellingAListOfHeldRequestsPaysNone(t *testing.T) {
	shop, held := holdBehindALargeOne(t)
	results := ask[wire.Results](shop, 200, "POST", "cancel", `{"ids":["`+strings.Join(held, `","`)+`"]}`).Results
	require.Equal(t, times(len(held), "refused:cancelled"), outcomes(results))
}

func TestReplacingHeldRequestsInOneCallPaysNone(t *testing.T) {
	shop, held := holdBehindALargeOne(t)
	var items []string
	for _, id := range held {
		items = append(items, `{"id":"`+id+`","cancel":true}`, item(id+"-again", 3000))
	}
	items = append(items, item("new", 3000), `{"id":"new","cancel":true}`)
	shop.pay("withdrawals", times(len(held), "refused:cancelled pending")+" pending refused:cancelled", items...)
}
