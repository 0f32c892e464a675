package treasury_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// besideBacklog has the requester pay up to its own limit in every few epochs, with 20,000 more held. The treasury's limit is
// less than those, and far more than is paid. "free" has no limit of its own, and "limited" and "behind" have.
func besideBacklog(plan int) *treasurytest.World {
	w := groupUnder(plan, 1, reviewing(0), func(c *charter.Charter) {
		c.Policy.VolumeLimit, c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits.VolumeLimit = 1e8, time.Second, 10*45_000
		for i, name := range []string{"free", "limited", "behind"} {
			limit := []bitcoin.Amount{0, 1e7, 50_000}[i]
			c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: name, Key: publicOf(name), Limits: charter.Limits{VolumeLimit: limit}})
		}
	})
	depositCoins(w, 0, 200, 1e8)
	for i := range 20 {
		var items, approvals []request.Withdrawal
		for j := range 1000 {
			id := fmt.Sprint(i*1000 + j)
			items, approvals = append(items, payout(id, 45_000)), append(approvals, approval(id, 45_000))
		}
		batchAs(w, requester, items...)
		batchAs(w, "ann", approvals...)
		batchAs(w, "bob", approvals...)
	}
	return w
}

// afterCancel orders a key's item right after the requester has cancelled an id.
func afterCancel(w *treasurytest.World, id, key string, item request.Withdrawal) request.Answer {
	in := w.Next()
	in[0].Payload.Batches = []*request.Batch{
		{Key: [32]byte(publicOf(requester)), Items: []request.Withdrawal{{ID: id, Cancel: true}}},
		{Key: [32]byte(publicOf(key)), Items: []request.Withdrawal{item}},
	}
	in[0].Payload.MarkSecondLook(1, 0)
	return w.Run(in).Answers[1][0]
}

func TestAHeldBacklogDelaysNoOtherRequester(t *testing.T) {
	for plan, delays := range map[int]bool{7: true, treasury.Version: false} {
		w, delayed := besideBacklog(plan), 0
		for i := range 300 { // the window passes, and slices of the backlog are released
			if undecided(batchAs(w, []string{"free", "limited"}[i%2], payout(fmt.Sprint(i), 5000))[0]) {
				delayed++
			}
			if i%7 == 0 {
				restart(w)
			}
		}
		require.Equal(t, delays, delayed > 0, "plan %d", plan)
		require.Less(t, w.Summary().HeldRequests, uint64(19_990))
		check(w.CheckLines())
	}
}

// heldForQuota has 10,000 of the requester's in the line of those that have a claim under their own limit, and then one of "behind".
func heldForQuota(t *testing.T, plan int) *treasurytest.World {
	w := groupUnder(plan, 1, reviewing(0), func(c *charter.Charter) {
		c.Policy.VolumeLimit, c.Policy.VolumeWindow, c.Policy.Requesters[0].Limits.VolumeLimit = 1e8, time.Hour, 40_000
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "free", Key: publicOf("free")},
			charter.Requester{Name: "behind", Key: publicOf("behind"), Limits: charter.Limits{VolumeLimit: 50_000}})
	})
	depositCoins(w, 0, 200, 1e8)
	answer(w, "small", 9000)
	sendAs(w, "behind", payout("small", 9000))
	var items, approvals []request.Withdrawal
	for i := range 10_000 { // above the limit, so that none yields to another
		items, approvals = append(items, payout(fmt.Sprint(i), 45_000)), append(approvals, approval(fmt.Sprint(i), 45_000))
	}
	batchAs(w, requester, items...)
	batchAs(w, "ann", approvals...)
	batchAs(w, "bob", approvals...)
	holdAs(t, w, "behind", 45_000, "first", "second")
	require.True(t, w.Settle(1000))
	return w
}

func awaitsHeld(a request.Answer) bool {
	return undecided(a) && strings.Contains(a.Err.Message, "held requests")
}

func TestCancelsInEveryEpochLeaveNoOtherRequesterUndecided(t *testing.T) {
	require.True(t, awaitsHeld(afterCancel(heldForQuota(t, 7), "0", "behind", payout("next", 9000))))
	w := heldForQuota(t, treasury.Version)
	for i := range 20 {
		wantAnswer(t, afterCancel(w, fmt.Sprint(2*i), "free", payout(fmt.Sprint(i), 5000)), request.Received, "")
		a := afterCancel(w, fmt.Sprint(2*i+1), "behind", payout("next", 9000))
		require.False(t, awaitsHeld(a) || a.Status == request.Received, "%+v", a)
		restart(w)
	}
}

func TestEndlessPassesOfOneLineHoldUpNoOther(t *testing.T) {
	w := heldForQuota(t, treasury.Version)
	batchAs(w, "behind", request.Withdrawal{ID: "first", Cancel: true})
	var last request.Answer
	for i := range 10 { // two passes take five epochs
		last = afterCancel(w, fmt.Sprint(i), "behind", payout("next", 9000))
		require.NotEqual(t, request.Received, last.Status, "it passed the second")
		restart(w)
	}
	require.False(t, awaitsHeld(last))
}

func TestARequesterWhoseOnlyHeldRequestHasGoneWaitsForNoPass(t *testing.T) {
	w := besideBacklog(treasury.Version)
	sendAs(w, "behind", payout("small", 9000))
	holdAs(t, w, "behind", 45_000, "only")
	wantAnswer(t, batchAs(w, "behind", request.Withdrawal{ID: "only", Cancel: true}, payout("next", 9000))[1], request.Received, "")
}

func TestAReviewThatPlan7BeganLetsNonePassAndEnds(t *testing.T) {
	w := holdingUnder(7, 30_000, func(c *charter.Charter) {
		c.Policy.Requesters[0].Limits.VolumeLimit = 50_000
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "behind", Key: publicOf("behind"), Limits: charter.Limits{VolumeLimit: 50_000}})
	})
	sendAs(w, "behind", payout("small", 9000))
	holdAs(t, w, "behind", 45_000, "first", "second")
	require.True(t, w.Settle(100))
	batchAs(w, "behind", request.Withdrawal{ID: "first", Cancel: true})
	switchPlan(w)
	wantAnswer(t, batchAs(w, "behind", payout("next", 9000))[0], request.Unknown, request.CodeUndecided)
	require.True(t, w.Settle(100))
	wantAnswer(t, sendAs(w, "behind", payout("next", 9000)), request.Unknown, request.CodeShortOfVolume)
	check(w.CheckLines())
}
