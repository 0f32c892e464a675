package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// The oldest clients sign for the address alone, which two charters on the same keys share.
func TestACredentialHoldsInOnlyOneOfTwoRegtestGroups(t *testing.T) {
	knownbug.Expect(t, "both groups accept one credential")
	a, b := apitest.New(30), apitest.New(30, func(c *charter.Charter) { c.Policy.MinAmount = 1000 })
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
}
