package api

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// search makes the call of release 0.6.0's command, which the description no longer has.
func (h *harness) search(key ed25519.PrivateKey, body string) wire.Error {
	answer, err := http.DefaultClient.Do(h.read(key, "repeats?page=0", body))
	h.must(err)
	var f wire.Failure
	h.must(json.UnmarshalRead(answer.Body, &f))
	h.must(answer.Body.Close())
	require.NotNil(h, f.Error)
	return *f.Error
}

func TestARequesterCannotConfirmAGuessAtAnothersRequest(t *testing.T) {
	h := start(t)
	ok[wire.Results](h, h.submission(exchange, "", pay("order-1", 50_000)))
	var told [][2]wire.Error
	for _, guess := range []string{"order-1", "order-2"} {
		stopped := fmt.Sprintf(`{"withdrawals":[{"id":%q,"address":%q,"amount":50000,"if_repeat":"stop"}]}`, guess, apitest.Address(1))
		r := ok[wire.Results](h, h.submission(shop, "", stopped)).Results[0]
		require.Equal(t, request.Unknown, r.Status)
		told = append(told, [2]wire.Error{h.search(shop, pay(guess, 50_000)), *r.Error})
	}
	require.Equal(t, told[0], told[1])
	require.Equal(t, request.CodeForbidden, told[0][0].Code, "the command of 0.6.0 must not take it for leave to pay")
	require.Equal(t, request.CodeMalformed, told[0][1].Code)
}

func TestAGroupHasASolePayerOnlyIfItNeverHadAnother(t *testing.T) {
	for name, change := range map[string]func(*harness, charter.Policy){
		"a second treasury": func(h *harness, p charter.Policy) { h.Create(&p) },
		"a requester that has left": func(h *harness, p charter.Policy) {
			both := p
			both.Requesters = append(slices.Clip(p.Requesters), charter.Requester{Name: "till", Key: chartertest.Key("till").Public().(ed25519.PublicKey)})
			h.Change(charter.Change{Action: charter.SetPolicy, Policy: &both})
			h.Change(charter.Change{Action: charter.SetPolicy, Policy: &p})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, func(c *charter.Charter) { c.Policy = *policyFor("shop", shop, c.Policy) })
			require.True(t, ok[wire.Rules](h, h.read(shop, "rules", "")).SolePayer)
			require.Equal(t, request.CodeNotFound, h.search(shop, pay("a", 1000)).Code)
			change(h, h.Charter().Policy)
			require.False(t, ok[wire.Rules](h, h.read(shop, "rules", "")).SolePayer)
			require.Equal(t, request.CodeForbidden, h.search(shop, pay("a", 1000)).Code)
		})
	}
}
