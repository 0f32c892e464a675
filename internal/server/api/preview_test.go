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
