package api

import (
	"fmt"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/server/api/apitest"
)

func TestOnlyWhoeverHasTheCharterLearnsWhatIsBarred(t *testing.T) {
	h := start(t)
	own := fmt.Sprintf("%x", h.Charter().Fingerprint())
	for _, query := range []string{"?", "?fingerprint=&", "?fingerprint=" + own[1:] + "&"} {
		h.refused(h.plain("barred"+query+"address="+apitest.Address(1), ""), 403, request.CodeForbidden, "fingerprint")
	}
	h.refused(h.plain("barred?address=nowhere&fingerprint="+own, ""), 400, request.CodeMalformed, "address")
}
