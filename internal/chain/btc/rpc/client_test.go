package rpc_test

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
)

func TestABusyNodeWithItsOwnCertificateAndAPassword(t *testing.T) {
	var calls atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch user, password, _ := r.BasicAuth(); {
		case user != "operator" || password != "a: b":
			w.WriteHeader(http.StatusUnauthorized)
		case calls.Add(1) < 3:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(w, `[{"id":0,"result":7}]`)
		}
	}))
	defer server.Close()
	password, certificate := filepath.Join(t.TempDir(), "password"), filepath.Join(t.TempDir(), "rpc.cert")
	if err := errors.Join(os.WriteFile(password, []byte("a: b\r\n"), 0o600),
		os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)); err != nil {
		t.Fatal(err)
	}
	for trusted, want := range map[string]error{"": ledger.ErrUnfit, certificate: nil} {
		client, err := rpc.New(rpc.Endpoint{URL: server.URL, User: "operator", PasswordFile: password, Certificate: trusted})
		if err != nil {
			t.Fatal(err)
		}
		var height int
		if err := client.Call(t.Context(), &height, "getblockcount"); !errors.Is(err, want) || err == nil && height != 7 {
			t.Errorf("trusting %q gave %d, %v", trusted, height, err)
		}
	}
}
