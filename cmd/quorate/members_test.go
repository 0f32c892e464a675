package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
)

// stayingWith checks a new wallet against seven signers that all give one account of their health.
func stayingWith(t *testing.T, health client.Health) error {
	g := chartertest.New(5, 7)
	var urls []string
	for member := range 7 {
		own := health
		own.Member = member
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(own) // the client may have gone
		}))
		defer signer.Close()
		urls = append(urls, signer.URL)
	}
	c, err := client.New(client.Config{Charter: g.Charter, Key: g.Keys[0].Identity, URLs: urls})
	require.NoError(t, err)
	defer c.Close()
	v := vote{session: session{Client: c, clientFlags: &clientFlags{timeout: time.Minute}}}
	return v.checkStaying(t.Context(), g.NewWallet(0), nil)
}

func TestOneSlowReadOfHealthStopsNoChangeOfMembers(t *testing.T) {
	require.NoError(t, stayingWith(t, client.Health{Phase: "ready", Ready: true, Signing: true}))
	require.NoError(t, stayingWith(t, client.Health{Phase: "catching-up", Signing: true}))
	require.ErrorContains(t, stayingWith(t, client.Health{Phase: "catching-up"}), "would stop payments")
	require.ErrorContains(t, stayingWith(t, client.Health{Phase: "no-quorum", Signing: true}), "would stop payments")
}
