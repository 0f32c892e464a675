package api

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func TestRepeatsShowOnlyAWholeMatchInTheCallersTreasury(t *testing.T) {
	h := start(t)
	policy := policyFor("shop", shop, h.Charter().Policy)
	var last ed25519.PrivateKey
	for n := range byte(3) {
		last = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{200 + n}, 32))
		policy.Requesters = append(policy.Requesters, charter.Requester{Name: fmt.Sprint("till-", n), Key: last.Public().(ed25519.PublicKey)})
	}
	h.Create(policy, policy)
	h.DepositTo(1, 0, 10, 1_000_000)
	body := func(amount int, ids ...string) string {
		var items []string
		for _, id := range ids {
			items = append(items, fmt.Sprintf(`{"id":%q,"address":%q,"amount":%d}`, id, apitest.Address(1), amount))
		}
		return `{"withdrawals":[` + strings.Join(items, ",") + `]}`
	}
	ok[wire.Results](h, h.submissionAt(1, last, "", body(50_000, "theirs")))
	ok[wire.Results](h, h.submissionAt(1, last, "", body(apitest.MaxAmount+1, "refused")))
	ok[wire.Results](h, h.submissionAt(1, shop, "", body(50_000, "own")))
	ask := func(treasury uint32, body string) (found []int) {
		for page, pages := 0, 1; page < pages; page++ {
			told := ok[wire.Repeats](h, h.readAt(treasury, shop, fmt.Sprint("repeats?page=", page), body))
			found, pages = append(found, told.Repeats...), told.Pages
		}
		return found
	}
	ids := []string{"own", "theirs", "new"}
	require.Equal(t, []int{1}, ask(1, body(50_000, ids...)))
	require.Empty(t, ask(2, body(50_000, ids...)))
	require.Empty(t, ask(1, body(50_001, ids...)))
	require.Empty(t, ask(1, strings.ReplaceAll(body(50_000, ids...), apitest.Address(1), apitest.Address(2))))
	require.Empty(t, ask(1, body(apitest.MaxAmount+1, "refused")))
	for len(ids) < wire.MaxIDs { // a page then covers one requester
		ids = append(ids, fmt.Sprint("new-", len(ids)))
	}
	require.Equal(t, []int{1}, ask(1, body(50_000, ids...)))
	h.refused(h.readAt(1, shop, "repeats", body(50_000)), 400, request.CodeMalformed, "withdrawals")
}

// The holder of a paid file of one row knows no more than this caller does, and must be stopped before it sends.
func TestARequesterCannotConfirmAGuessAtAnothersRequest(t *testing.T) {
	knownbug.Expect(t, "the guess is confirmed")
	h := start(t)
	policy, other := policyFor("shop", shop, h.Charter().Policy), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{200}, 32))
	policy.Requesters = append(policy.Requesters, charter.Requester{Name: "till", Key: other.Public().(ed25519.PublicKey)})
	h.Create(policy)
	h.DepositTo(1, 0, 10, 1_000_000)
	body := fmt.Sprintf(`{"withdrawals":[{"id":"order-1","address":%q,"amount":50000}]}`, apitest.Address(1))
	ok[wire.Results](h, h.submissionAt(1, other, "", body))
	if told := ok[wire.Repeats](h, h.readAt(1, shop, "repeats", body)); len(told.Repeats) > 0 {
		t.Error("the guess is confirmed")
	}
}
