package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// Two charters on the same keys share an address, so a signature must name the charter.
func TestACredentialHoldsInOnlyOneOfTwoRegtestGroups(t *testing.T) {
	c := tryTwoGroups(t, treasury.Version)
	require.NotContains(t, c.Audiences(), c.Address(), "a lying signer could pass a batch on")
}

// The blocks of an earlier release's group may hold a signature for the address alone, but no signer takes one.
func TestACredentialHoldsInOnlyOneOfTwoOldRegtestGroups(t *testing.T) {
	for version := 1; version < treasury.Version; version++ {
		tryTwoGroups(t, version)
	}
}

func tryTwoGroups(t *testing.T, version int) *charter.Charter {
	plan := func(c *charter.Charter) { c.PlanVersion = version }
	a, b := apitest.New(30, plan), apitest.New(30, plan, func(c *charter.Charter) { c.Policy.MinAmount = 1000 })
	require.NotEqual(t, a.Charter().Fingerprint(), b.Charter().Fingerprint())
	address := a.Charter().Address()
	accepts := func(g api.Group, header, audience string) bool {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/treasuries/"+address+"/balance", nil), httptest.NewRecorder()
		r.Header.Set(header, wire.NewCredential(a.Secrets.Requester, audience, time.Now().Add(time.Minute)).Header())
		api.Handler(func(string) (api.Group, bool) { return g, true }).ServeHTTP(w, r)
		return w.Code == http.StatusOK
	}
	for _, header := range []string{"Authorization", wire.HeaderCredential} {
		require.False(t, accepts(a, header, address) || accepts(b, header, address), "a group takes the address alone")
		require.True(t, accepts(a, header, a.Charter().ReadAudience()))
		require.False(t, accepts(b, header, a.Charter().ReadAudience()), "both groups accept one credential")
	}
	return a.Charter()
}

func TestAnOldRegtestGroupTakesOnlyABatchThatNamesItsCharter(t *testing.T) {
	for _, version := range []int{1, 5} {
		g := apitest.New(30, func(c *charter.Charter) { c.PlanVersion = version })
		c, key := g.Charter(), g.Secrets.Requester
		status := func(audience string, body []byte) int {
			r, w := httptest.NewRequest(http.MethodPost, wire.Prefix+c.Address()+"/withdrawals", bytes.NewReader(body)), httptest.NewRecorder()
			r.Header.Set(wire.HeaderKey, fmt.Sprintf("%x", key.Public()))
			r.Header.Set(wire.HeaderSignature, fmt.Sprintf("%x", request.Sign(key, audience, body)))
			api.Handler(func(string) (api.Group, bool) { return g, true }).ServeHTTP(w, r)
			return w.Code
		}
		body := fmt.Appendf(nil, `{"withdrawals":[{"id":"a","address":%q,"amount":1000}]}`, c.Address())
		require.Equal(t, http.StatusUnauthorized, status(c.Address(), body))
		require.Equal(t, http.StatusOK, status(c.Audience(), request.AppendTag(body, c.Fingerprint())))
	}
}
