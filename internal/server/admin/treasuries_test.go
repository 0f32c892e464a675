package admin

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
)

func TestManyTreasuriesAddNoSeriesAndAreShownInPages(t *testing.T) {
	f := newFake("ready")
	h := Handler(only(Group{Name: "main", Signer: f}))
	series := strings.Count(expect(t, h, "/metrics", http.StatusOK), "\nquorate_")
	policy := f.Charter().Policy
	policy.Requesters = []charter.Requester{{Name: "custodian", Key: policy.Requesters[0].Key}}
	f.Create(slices.Repeat([]*charter.Policy{&policy}, 50)...)
	f.DepositTo(27, 0, 1, 123_456_789)
	f.Change(charter.Change{Action: charter.Pause, Treasury: 21})
	w := request.NewWithdrawal(bitcoin.Regtest, "order", apitest.Address(1), 1000)
	w.Treasury = 27
	expect(t, h, "/?treasury=27", http.StatusOK, "Balance and pool of treasury 27", "1.23456789", "custodian", "treasury=39#", "treasury=27&amp;list=40#treasuries")
	expect(t, h, "/?treasury=27&list=40", http.StatusOK, "Balance and pool of treasury 27", "1.23456789", "treasury=50#", "list=20#")
	_, err := f.Submit(t.Context(), &request.Batch{Key: [32]byte(policy.Requesters[0].Key), Items: []request.Withdrawal{w}})
	check(t, err)

	metrics := expect(t, h, "/metrics", http.StatusOK,
		`quorate_treasuries{group="main"} 51`, `quorate_paused_treasuries{group="main"} 1`, `quorate_requests_total{group="main",status="confirmed"} 1`)
	if now := strings.Count(metrics, "\nquorate_"); now != series {
		t.Errorf("%d series have become %d", series, now)
	}
	expect(t, h, "/?treasury=27&requester=custodian&id=order", http.StatusOK, "<dd>confirmed</dd>")
	expect(t, h, "/?treasury=28&requester=custodian&id=order", http.StatusOK, "has made no request")
	for _, bad := range []string{"51", "all", "-1"} {
		expect(t, h, "/?treasury="+bad, http.StatusNotFound)
	}
}
