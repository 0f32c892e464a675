package gateway

import (
	"crypto/ed25519"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func TestARejectionReachesTheBackEndAsACancelWithItsTrueReason(t *testing.T) {
	w := newWorld(t)
	p := w.group.Charter().Policy
	p.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 1, Approvers: []charter.Approver{{Name: "desk", Key: desk.Public().(ed25519.PublicKey)}}}
	w.adopt(0, &p)
	b := w.backEnd()
	shop := b.follow(openState(t), 0, get[client.Balance](w.start(0), "balance").Cursor, 0)
	name := shop.pay("withdrawals", "pending pending", item("odd", 20_000), item("fine", 20_000))[0].Requester
	w.lies.Store(&[2]string{`"reason":"on a`, `"reason":"on no`})

	w.key = desk
	approver, no := w.start(0), `,"reject":"`+name+`","reason":"on a <list>"`
	approver.pay("withdrawals", "unknown:malformed unknown:not_found pending:conflict",
		item("odd", 20_000, `,"reject":"`+name+`"`), item("typo", 20_000, no), item("odd", 20_001, no))
	require.Nil(t, ask[wire.Results](approver, 200, "POST", "withdrawals", `{"withdrawals":[`+item("fine", 20_000, `,"approve":"`+name+`"`)+`]}`).Results[0].Error)
	shop.pay("withdrawals?wait=confirmed", "confirmed", item("fine", 20_000))
	results := approver.pay("withdrawals", "refused:cancelled confirmed:too_late", item("odd", 20_000, no), item("fine", 20_000, no))

	for i, r := range []client.Result{
		results[0],
		get[wire.Results](shop, "status?id=odd").Results[0],
		get[client.Page](shop, "withdrawals?status=refused").Results[0],
		shop.pay("withdrawals?itemize=true", "refused:cancelled", item("odd", 20_000))[0],
		shop.pay("withdrawals", "confirmed refused:cancelled", item("fine", 20_000), item("odd", 20_000))[1],
		ask[wire.Results](shop, 200, "POST", "cancel", `{"ids":["odd"]}`).Results[0],
	} {
		require.Equal(t, []client.Rejection{{By: "desk", Reason: "on a <list>"}}, r.Rejections.All(), "answer %d", i)
	}
	webhook := b.await(2)[1]
	require.Equal(t, "withdrawal.refused", b.parse(webhook).Type)
	require.Contains(t, webhook, `"rejections":[{"by":"desk","reason":"on a <list>"}]`)
}

func TestAnApprovalIsHeldUntilItsRequestHasTheStatusThatWasAsked(t *testing.T) {
	w := newWorld(t)
	p := w.group.Charter().Policy
	p.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 1, Approvers: []charter.Approver{{Name: "desk", Key: desk.Public().(ed25519.PublicKey)}}}
	w.adopt(0, &p)
	shop := w.start(0)
	yes := `,"approve":"` + shop.pay("withdrawals", "pending pending", item("late", 20_000), item("paid", 20_000))[0].Requester + `"`
	w.key = desk
	approver := w.start(0)
	w.group.Hold(true)
	var call sync.WaitGroup
	defer call.Wait()
	call.Go(func() {
		approver.pay("withdrawals?wait=confirmed", "confirmed unknown:not_found", item("paid", 20_000, yes), item("typo", 20_000, yes))
	})
	w.eventually("it was approved", func() bool { return get[wire.Results](shop, "status?id=paid").Results[0].Status == client.Committed })
	approver.pay("withdrawals?wait=committed", "committed", item("late", 20_000, yes))
	w.group.Hold(false)
}
