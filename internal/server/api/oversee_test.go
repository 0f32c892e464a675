package api

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

func previewOfCancel(treasury uint32, requester string) string {
	cancel := charter.Change{Action: charter.Cancel, Treasury: treasury, Cancels: &charter.Selection{Requester: requester, IDs: []string{"secret"}}}
	return fmt.Sprintf(`{"change":%q}`, base64.StdEncoding.EncodeToString(cancel.Append(nil)))
}

func TestAnOperatorsCredentialForOneTreasuryReadsNoOther(t *testing.T) {
	h := many(t)
	h.expect(h.submissionAt(2, backEnd, "?wait=confirmed", pay("secret", 1234)), "secret confirmed")
	for _, own := range []uint32{0, 1} {
		for range 2 { // before and after the signer has remembered it
			for path, body := range map[string]string{"treasuries": "", "handover": "", "handover/treasuries": "", "handover/requests": "", "preview": previewOfCancel(2, "two")} {
				h.refused(h.readAt(own, operator, path, body), http.StatusForbidden, request.CodeForbidden, "Authorization")
			}
		}
		for _, rt := range routes {
			if rt.method != http.MethodGet || rt.path == "events" || rt.path == "confirmations" {
				continue
			}
			for _, query := range []string{"", "?requester=*", "?requester=two", "?requester=2/two", "?requester=2/two&id=secret"} {
				answer, err := http.DefaultClient.Do(h.readAt(own, operator, rt.path+query, ""))
				h.must(err)
				body, err := io.ReadAll(answer.Body)
				h.must(err)
				h.must(answer.Body.Close())
				if strings.Contains(string(body), "secret") {
					t.Errorf("%s%s at treasury %d shows %s", rt.path, query, own, body)
				}
			}
		}
	}

	ok[wire.Preview](h, h.readAt(1, operator, "preview", previewOfCancel(1, "one")))
	ok[wire.Preview](h, h.at(1, h.readAt(request.All, operator, "preview", previewOfCancel(2, "two"))))
	ok[wire.Handover](h, h.at(1, h.readAt(request.All, operator, "handover", "")))
	if got := ok[wire.Treasuries](h, h.at(1, h.readAt(request.All, operator, "treasuries", ""))); len(got.Treasuries) != 4 {
		t.Errorf("a credential for all lists %+v", got)
	}
}
