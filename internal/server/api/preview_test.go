package api

import (
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func TestEstimate(t *testing.T) {
	h := start(t)
	key := h.Secrets.Requester
	one := fmt.Sprintf(`{"withdrawals":[{"address":%q,"amount":50000}]`, apitest.Address(1))
	if got := ok[wire.Estimates](h, h.read(key, "estimate", one+"}")).Estimates; len(got) != 1 || got[0].Fee == 0 || got[0].Limit != 5000 || !got[0].Allowed {
		t.Errorf("%+v", got)
	}
	h.refused(h.read(key, "estimate", one+`,"after":{"requests":1,"amount":-1}}`), 400, request.CodeMalformed, "after")
	h.refused(h.read(key, "estimate", `{"withdrawals":[{"address":"x","amount":50000}]}`), 400, request.CodeInvalidAddress, "address")
}

func TestOnlyOperatorsSeeAnothersIDsInACancel(t *testing.T) {
	h := start(t)
	operator, requester := h.Secrets.Keys[0].Identity, h.Secrets.Requester
	cancel := charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{Requester: "another", IDs: []string{"secret"}}}
	body := fmt.Sprintf(`{"change":%q}`, base64.StdEncoding.EncodeToString(cancel.Append(nil)))
	if got := ok[wire.Preview](h, h.read(operator, "preview", body)); got.Touches.Requests != 0 || len(got.Missed) != 1 {
		t.Errorf("%+v", got)
	}
	h.refused(h.read(requester, "preview", body), 403, request.CodeForbidden, "key")
	h.refused(h.read(operator, "preview", `{"change":"AQ=="}`), 400, request.CodeMalformed, "change")
	ok[struct{}](h, h.approval(0, cancel, time.Now().Add(time.Hour)))
	shown, hidden := ok[wire.Rules](h, h.read(operator, "rules", "")), ok[wire.Rules](h, h.read(requester, "rules", ""))
	if len(shown.PendingDecisions) != 1 || len(shown.Pending)+len(hidden.Pending)+len(hidden.PendingDecisions) != 0 {
		t.Error("the pending cancel is shown to the wrong reader")
	}
}

func TestAnEstimateQuotesNoFeeForWhatThePolicyForbids(t *testing.T) {
	h := start(t)
	policy := policyFor("shop", shop, h.Charter().Policy)
	policy.MinAmount, policy.MaxAmount, policy.Deny = 10_000, 90_000, []string{apitest.Address(2)}
	policy.Requesters[0].Limits.MaxAmount = 60_000
	h.Create(policy)
	body := fmt.Sprintf(`{"withdrawals":[{"address":%q,"amount":50000},{"address":%[2]q,"amount":9999},`+
		`{"address":%[2]q,"amount":90001},{"address":%[2]q,"amount":60001},{"address":%[2]q,"amount":50000}]}`, apitest.Address(2), apitest.Address(1))
	for own, key := range map[request.Code][]byte{request.CodeAmountLimit: shop, "": operator} {
		got := ok[wire.Estimates](h, h.readAt(1, key, "estimate", body)).Estimates
		for i, want := range []request.Code{request.CodeAddressDenied, request.CodeAmountTooSmall, request.CodeAmountLimit, own, ""} {
			if e := got[i]; e.Refusal != want || e.Allowed != (want == "") || e.Allowed != (e.Fee > 0) {
				t.Errorf("entry %d: %+v, want the refusal %q", i, e, want)
			}
		}
	}
}
