package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func rejection(id string, amount bitcoin.Amount, reason string) request.Withdrawal {
	w := approval(id, amount)
	w.Reason = reason
	return w
}

func reviewedByOperators(c *charter.Charter) {
	c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Approvals: 2}
}

func TestARejectionIsFinalAndInTheBooks(t *testing.T) {
	w := newWorld(reviewing(0))
	wantAnswer(t, sendAs(w, "ann", rejection("a", 20_000, "early")), request.Unknown, request.CodeNotFound)
	answer(w, "a", 20_000)
	sendAs(w, "ann", approval("a", 20_000))
	wantAnswer(t, sendAs(w, requester, rejection("a", 20_000, "mine")), request.Unknown, request.CodeForbidden)
	wantAnswer(t, sendAs(w, "signer0", rejection("a", 20_000, "unlisted")), request.Unknown, request.CodeForbidden)
	require.True(t, sendAs(w, "ann", rejection("a", 20_001, "another")).Conflict)
	carryOut(w, charter.Change{Action: charter.Pause})
	wantAnswer(t, sendAs(w, "ann", rejection("a", 20_000, "on a list")), request.Refused, request.CodeCancelled)
	carryOut(w, charter.Change{Action: charter.Resume})
	restart(w)
	setPolicy(w, func(p *charter.Policy) { p.Approvers, p.Approvals = p.Approvers[1:], 1 })

	want := []request.Rejection{{By: "ann", Reason: "on a list"}}
	for _, a := range []request.Answer{sendAs(w, "bob", approval("a", 20_000)), sendAs(w, "bob", rejection("a", 20_000, "too")), answer(w, "a", 20_000)} {
		wantAnswer(t, a, request.Refused, request.CodeCancelled)
		require.Equal(t, want, a.Rejections)
	}
	wantStory(t, w, "a", request.Pending, request.Refused)
	events, _, err := w.Events(0, w.Cursor(), treasury.Filter{Statuses: 1<<request.Pending | 1<<request.Refused}, 10)
	require.NoError(t, err)
	require.Empty(t, events[0].Record.Rejections, "an event reads the same for ever")
	require.Equal(t, want, events[1].Record.Rejections)
	require.Zero(t, w.Summary().InReview)
}

func TestARejectionLeavesAnAdmittedRequestAlone(t *testing.T) {
	w := newWorld(reviewing(0))
	const unfunded = bitcoin.MaxAmount / 2 // so it is held, and has no template
	answer(w, "small", 10_000)
	answer(w, "held", unfunded)
	sendAs(w, "ann", approval("held", unfunded))
	sendAs(w, "bob", approval("held", unfunded))
	require.NotEqual(t, request.Refused, sendAs(w, "ann", rejection("small", 10_000, "no")).Status)
	wantAnswer(t, sendAs(w, "ann", rejection("held", unfunded, "no")), request.Received, "")
	require.Empty(t, cancelOwn(w, "held").Rejections)
}

func TestFaultyOperatorsCannotRejectAlone(t *testing.T) {
	w := newWorld(reviewedByOperators)
	for _, id := range []string{"paid", "cancelled", "rejected"} {
		answer(w, id, 20_000)
		for _, operator := range []string{"signer5", "signer6", "signer6"} {
			wantAnswer(t, sendAs(w, operator, rejection(id, 20_000, "no")), request.Pending, "")
		}
	}
	require.Contains(t, answer(w, "paid", 20_000).Waiting, "2 of 3 rejections, from signer5, signer6")
	sendAs(w, "signer0", approval("paid", 20_000))
	wantAnswer(t, sendAs(w, "signer1", approval("paid", 20_000)), request.Received, "")
	require.Empty(t, cancelOwn(w, "cancelled").Rejections)

	w.Group = w.Group.Replacing(6, "hal")
	restart(w)
	wantAnswer(t, sendAs(w, "hal", rejection("rejected", 20_000, "nor I")), request.Pending, "") // the leaver's word has lapsed
	a := sendAs(w, "signer0", rejection("rejected", 20_000, "never"))
	wantAnswer(t, a, request.Refused, request.CodeCancelled)
	require.Equal(t, []request.Rejection{{By: "signer5", Reason: "no"}, {By: "hal", Reason: "nor I"}, {By: "signer0", Reason: "never"}}, a.Rejections)
}

// To release 0.6.0 the item is invalid: it neither rejects, nor approves, nor asks for a payment.
func TestPlan6PassesOverARejection(t *testing.T) {
	w := groupUnder(6, 1, reviewing(0))
	answer(w, "a", 20_000)
	for _, key := range []string{"ann", "bob"} {
		require.NotNil(t, sendAs(w, key, rejection("a", 20_000, "no")).Err)
	}
	require.NotNil(t, sendAs(w, requester, rejection("b", 5000, "no")).Err)
	require.EqualValues(t, 1, w.Requests())
	wantAnswer(t, answer(w, "a", 20_000), request.Pending, "")
	switchPlan(w)
	wantAnswer(t, sendAs(w, "ann", rejection("a", 20_000, "no")), request.Refused, request.CodeCancelled)
}

func TestAListedApproverRejectsWhereThePolicyHasOnlyADelay(t *testing.T) {
	for plan, want := range map[int]request.Code{7: request.CodeForbidden, 8: request.CodeCancelled} {
		w := groupUnder(plan, 1, func(c *charter.Charter) {
			screenIn(&c.Policy)
			c.Policy.ReviewAbove, c.Policy.Delay = 10_000, time.Hour
		})
		wantAnswer(t, answer(w, "a", 20_000), request.Pending, "")
		wantAnswer(t, sendAs(w, "signer0", rejection("a", 20_000, "unlisted")), request.Unknown, request.CodeForbidden)

		// With no approvals to wait for, one that counted would end the delay.
		w.Send(rejection("unknown", 20_000, "first in its batch"))
		w.Send(approval("a", 20_000))
		in := w.Next()
		in[0].Payload.Batches[0].Key = [32]byte(publicOf("ann"))
		wantAnswer(t, w.Run(in).Answers[0][1], request.Unknown, request.CodeForbidden)

		require.Equal(t, want, code(sendAs(w, "ann", rejection("a", 20_000, "on a list"))))
	}
}

func TestOperatorsCannotRejectWhereThePolicyHasOnlyADelay(t *testing.T) {
	w := newWorld(latestPlan, func(c *charter.Charter) { c.Policy.ReviewAbove, c.Policy.Delay = 10_000, time.Hour })
	answer(w, "a", 20_000)
	wantAnswer(t, sendAs(w, "signer0", rejection("a", 20_000, "no")), request.Unknown, request.CodeForbidden)
}
