package admin

import (
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
)

func TestThePageShowsPendingRequests(t *testing.T) {
	review := func(c *charter.Charter) { c.Policy.ReviewAbove, c.Policy.Approvals = 10_000, 2 }
	f := &fake{Group: apitest.New(10, review), phase: "ready"}
	f.withdraw(t, "<b>large", 20_000)
	h := Handler(only(Group{Name: "main", Signer: f}))
	expect(t, h, "/", 200, "Pending requests", "&lt;b&gt;large", apitest.Address(1), "it has 0 of 2 approvals", "2 approvals, or else expired after 24h")
}
