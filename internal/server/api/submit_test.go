package api

import (
	"strings"
	"testing"

	"quorate/internal/identity/charter"
)

func TestAnApprovalThatMayYetCountHasNoFinalAnswer(t *testing.T) {
	h := start(t)
	approval := strings.Replace(pay("a", 20_000), `"id"`, `"approve":"shop","id"`, 1)
	wantOpen := func(want string) {
		t.Helper()
		if e := h.expect(h.submission(operator, "", approval), want)[0].Error; e.Final || strings.Contains(e.Message, "nothing") {
			t.Errorf("it answered %+v", e)
		}
	}
	wantOpen("a unknown key_not_listed")
	p := h.Charter().Policy
	p.ReviewAbove, p.Approvals = 10_000, 1
	h.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
	wantOpen("a unknown unknown_request")
	h.expect(h.submission(shop, "", pay("a", 20_000)), "a pending")
	h.expect(h.submission(operator, "?wait=confirmed", approval), "a confirmed retry")
}
