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
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// Two charters on the same keys share an address, so a signature must name the charter.
func TestACredentialHoldsInOnlyOneOfTwoRegtestGroups(t *testing.T) {
	c := tryTwoGroups(t, treasury.Version)
	require.NotContains(t, c.Audiences(), c.Address(), "a lying signer could pass a batch on")
}

// Those of earlier releases take the address alone, as the oldest clients need. Hosts whose
// keys were copied before either ran know of no other charter, so neither is strict.
func TestACredentialHoldsInOnlyOneOfTwoOldRegtestGroups(t *testing.T) {
	knownbug.Expect(t, "both groups accept one credential")
	tryTwoGroups(t, 5)
}

func tryTwoGroups(t *testing.T, version int) *charter.Charter {
	plan := func(c *charter.Charter) { c.PlanVersion = version }
	a, b := apitest.New(30, plan), apitest.New(30, plan, func(c *charter.Charter) { c.Policy.MinAmount = 1000 })
	require.NotEqual(t, a.Charter().Fingerprint(), b.Charter().Fingerprint())
	address := a.Charter().Address()
	credential := wire.NewCredential(a.Secrets.Requester, address, time.Now().Add(time.Minute)).Header()
	accepts := func(g api.Group) bool {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/treasuries/"+address+"/balance", nil), httptest.NewRecorder()
		r.Header.Set("Authorization", credential)
		api.Handler(func(string) (api.Group, bool) { return g, true }).ServeHTTP(w, r)
		return w.Code == http.StatusOK
	}
	if accepts(a) && accepts(b) {
		t.Error("both groups accept one credential")
	}
	return a.Charter()
}

type strict struct{ api.Group }

func (g strict) Charter() *charter.Charter { return g.Group.Charter().Strict() }

func TestAStrictSignerTakesNoBatchForTheAddressAlone(t *testing.T) {
	for _, version := range []int{1, 5} {
		g := apitest.New(30, func(c *charter.Charter) { c.PlanVersion = version })
		c, key := g.Charter(), g.Secrets.Requester
		status := func(at api.Group, audience string, body []byte) int {
			r, w := httptest.NewRequest(http.MethodPost, wire.Prefix+c.Address()+"/withdrawals", bytes.NewReader(body)), httptest.NewRecorder()
			r.Header.Set(wire.HeaderKey, fmt.Sprintf("%x", key.Public()))
			r.Header.Set(wire.HeaderSignature, fmt.Sprintf("%x", request.Sign(key, audience, body)))
			api.Handler(func(string) (api.Group, bool) { return at, true }).ServeHTTP(w, r)
			return w.Code
		}
		body := fmt.Appendf(nil, `{"withdrawals":[{"id":"a","address":%q,"amount":1000}]}`, c.Address())
		require.Equal(t, http.StatusUnauthorized, status(strict{g}, c.Address(), body))
		require.Equal(t, http.StatusOK, status(g, c.Address(), body))
		require.Equal(t, http.StatusOK, status(strict{g}, c.Audience(), request.AppendTag(body, c.Fingerprint())))
	}
}
