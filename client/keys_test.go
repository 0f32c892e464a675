package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/api"
)

func TestASecondGroupOfAProcessIsReachedWithRootsSet(t *testing.T) {
	h := start(t)
	var ring tlsid.Keyring
	ring.Add(shop)
	ring.Add(h.group.Secrets.Keys[0].Identity)
	server := httptest.NewUnstartedServer(api.Handler(func(string) (api.Group, bool) { return h.group, true }))
	server.Config.ErrorLog = h.fakes[0].server.Config.ErrorLog
	server.Listener = tls.NewListener(server.Listener, ring.Server())
	server.Start()
	defer server.Close()
	urls := slices.Clone(h.config.URLs)
	urls[0] = "https://" + server.Listener.Addr().String()
	_, err := h.another(func(c *Config) { c.URLs, c.RootCAs = urls, x509.NewCertPool() }).Health(h.ctx, 0)
	h.must(err)
}

func TestAnEncryptedKeyLoads(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(keys.PassphraseVariable, identity.String())
	file := filepath.Join(t.TempDir(), "requester.pem")
	if err := keys.SaveKey(file, shop, new(keys.Lock)); err != nil {
		t.Fatal(err)
	}
	if key, err := LoadKey(file); err != nil || !key.Equal(shop) {
		t.Fatal(err)
	}
}
