package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func TestAnApprovalThatDidNotCountNamesItsReason(t *testing.T) {
	for _, c := range []struct {
		objection string
		version   uint64
		want      string
	}{
		{"too much is left", 0, "too much is left"},
		{"too much is left", 1, "too much is left"},
		{"", 0, "objected to it for a moment"},
		{"", 1, "another change took effect first"},
	} {
		signers := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = wire.Preview{}
			if c.objection != "" && strings.HasSuffix(r.URL.Path, "/preview") {
				w.WriteHeader(http.StatusBadRequest)
				answer = map[string]any{"error": wire.NewError(request.Errorf(request.CodeInvalidApproval, "change", "%s", c.objection))}
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		t.Cleanup(signers.Close)
		g := chartertest.New(5, 7)
		caller, err := client.New(client.Config{Charter: g.Charter, Key: g.Requester, URLs: slices.Repeat([]string{signers.URL}, 7)})
		require.NoError(t, err)
		t.Cleanup(caller.Close)

		v := vote{
			session: session{Client: caller, clientFlags: &clientFlags{timeout: time.Minute}},
			change:  charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: &charter.Replacement{Closes: charter.Closure{Below: 1}}},
			now:     review.Rules{Version: c.version},
		}
		require.ErrorContains(t, v.errUncounted(t.Context()), c.want)
	}
}
