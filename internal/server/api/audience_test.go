package api_test

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// That is how clients of 0.2.0 sign, for a trial and for production alike.
func TestNoGroupTakesTheAddressAlone(t *testing.T) {
	networks := []bitcoin.Network{bitcoin.Mainnet, bitcoin.Testnet, bitcoin.Signet, bitcoin.Regtest}
	for i, network := range slices.Repeat(networks, treasury.Version) {
		g := apitest.New(30, func(c *charter.Charter) { c.Network, c.PlanVersion = network, 1+i/len(networks) })
		key, address := g.Secrets.Requester, g.Charter().Address()
		body := []byte(`{"withdrawals":[{"id":"a","address":"nobody","amount":1000}]}`)
		signature := request.Sign(key, address, body)
		submit := httptest.NewRequest("POST", "/v1/treasuries/"+address+"/withdrawals", bytes.NewReader(body))
		submit.Header.Set(wire.HeaderKey, hex.EncodeToString(key[32:]))
		submit.Header.Set(wire.HeaderSignature, hex.EncodeToString(signature[:]))
		read := httptest.NewRequest("GET", "/v1/treasuries/"+address+"/balance", nil)
		read.Header.Set("Authorization", wire.NewCredential(key, address, time.Now().Add(time.Minute)).Header())
		for _, r := range []*http.Request{submit, read} {
			w := httptest.NewRecorder()
			api.Handler(func(string) (api.Group, bool) { return g, true }).ServeHTTP(w, r)
			if w.Code != http.StatusUnauthorized || !strings.Contains(w.Body.String(), "the charter") {
				t.Errorf("%s, %s: %d %s", network, r.Method, w.Code, w.Body)
			}
		}
	}
}
