package treasury_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestSuccessorsKeepWhoRejectedARequestAndWhy(t *testing.T) {
	w, reason := newWorld(reviewing(0)), strings.Repeat("x", request.MaxReason)
	answer(w, "rejected", 20_000)
	answer(w, "cancelled", 20_000)
	sendAs(w, "ann", rejection("rejected", 20_000, reason))
	cancelOwn(w, "cancelled")
	for _, threshold := range []int{4, 5} {
		w = succeed(t, w, threshold, func(c *charter.Charter) { c.Members[0].Wallet = chartertest.New(8, 8).Charter.Members[7].Wallet })
		require.True(t, w.Settle(100))
		restart(w)
		wantAnswer(t, answer(w, "rejected", 20_000), request.Refused, request.CodeCancelled)
		require.Equal(t, []request.Rejection{{By: "ann", Reason: reason}}, answer(w, "rejected", 20_000).Rejections)
		require.Empty(t, answer(w, "cancelled", 20_000).Rejections)
	}

	file, predecessor := closeAndExport(t, w)
	older := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = 7, predecessor }).Charter
	require.ErrorContains(t, treasury.Found(memstore.New().State, older, nil, bytes.NewReader(file)), "plan_version of 8")
}
