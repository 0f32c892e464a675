package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/signer"
)

func TestAnApproversBadItemGetsItsOwnErrorBesideASoundOne(t *testing.T) {
	h := start(t)
	body := fmt.Sprintf(`{"withdrawals":[{"id":"a","address":%q,"amount":5000,"approve":"shop"},{"id":"b","address":%[1]q,"amount":"5000","approve":"shop"}]}`, apitest.Address(1))
	if e := ok[wire.Results](h, h.submission(operator, "", body)).Results[1].Error; e == nil || !e.Final || e.Field != "amount" {
		t.Errorf("an amount in quotes gets %+v", e)
	}
}

func TestCancelsPassTheirKeysWaitingWithdrawals(t *testing.T) {
	jam(t, func(h *harness, g *jammed) {
		defer close(g.open)
		ids := 0
		withdrawal := func() *http.Request { ids++; return h.submission(exchange, "", pay(fmt.Sprint(ids), 1000)) }
		h.postEach(withdrawal, submissionRoom/callWeight/2, false)
		if h.post(withdrawal(), 1, false).Code != http.StatusTooManyRequests {
			h.Fatal("the key's share is not full")
		}
		for _, n := range []int{1, 1000} {
			cancels := make([]string, n)
			for i := range cancels {
				cancels[i] = fmt.Sprintf(`{"id":"%d","cancel":true}`, i)
			}
			before := g.calls.Load()
			if h.post(h.submission(exchange, "", `{"withdrawals":[`+strings.Join(cancels, ",")+`]}`), 1, false); g.calls.Load() == before {
				h.Errorf("a batch of %d cancels did not reach the group", n)
			}
		}
	})
}

// cancelsMeanwhile is a group in which each request is cancelled while a call waits for it.
type cancelsMeanwhile struct{ *apitest.Group }

func (g cancelsMeanwhile) Await(ctx context.Context, refs []request.Ref, _ request.Status) ([]request.Record, error) {
	records, err := g.Lookup(ctx, refs)
	for i := range records {
		records[i].Status, records[i].Refusal = request.Refused, request.CodeCancelled
	}
	return records, err
}

func TestARejectionThatWaitsAnswersForOneMoment(t *testing.T) {
	h := start(t, func(c *charter.Charter) { c.Policy.ReviewAbove, c.Policy.Approvals, c.PlanVersion = 10_000, 1, 8 })
	h.Hold(true)
	ok[wire.Results](h, h.submission(shop, "", pay("a", 5000)))
	h.served = cancelsMeanwhile{h.Group}
	body := fmt.Sprintf(`{"withdrawals":[{"id":"a","address":%q,"amount":5000,"reject":"shop","reason":"no"}]}`, apitest.Address(1))
	got := ok[wire.Results](h, h.submission(operator, "?wait=confirmed", body)).Results[0]
	if got.Status != request.Refused || got.Error.Code != request.CodeCancelled {
		t.Errorf("it is %v, with %+v", got.Status, got.Error)
	}
}

// losesItsState is a signer that begins to recover just after it has answered.
type losesItsState struct {
	*apitest.Group
	asked *int
}

func (g losesItsState) Health() signer.Health {
	*g.asked++
	return signer.Health{Phase: "recovering"}
}

// A call of Health takes a round of the group, and has no figures while the signer recovers.
func TestReleasesAndRejectionsAreAnsweredWithoutHealth(t *testing.T) {
	body := fmt.Sprintf(`{"withdrawals":[{"id":"%064d:0","release":true},{"id":"a","address":%q,"amount":5000,"reject":"shop","reason":"no"}]}`, 1, apitest.Address(1))
	h, asked := start(t, func(c *charter.Charter) { c.Policy.ReviewAbove, c.Policy.Approvals = 10_000, 1 }), 0
	h.served = losesItsState{h.Group, &asked}
	results := ok[wire.Results](h, h.submission(operator, "", body)).Results
	for i, want := range []request.Code{request.CodeKeyNotListed, request.CodeUnknownRequest} {
		if e := results[i].Error; e == nil || e.Code != want {
			t.Errorf("item %d gets %+v, want %s", i, e, want)
		}
	}
	if asked > 0 {
		t.Errorf("the batch took %d calls of Health", asked)
	}
}
