package host_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/lab/local"
)

// writeCertificate writes a 90-day certificate with its key, and returns a pool that trusts it.
func writeCertificate(t *testing.T, path string, end time.Time) *x509.CertPool {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{DNSNames: []string{"signer.test"}, NotBefore: end.AddDate(0, 0, -90), NotAfter: end}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	must(t, os.WriteFile(path, text, 0o600))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(text)
	return pool
}

func TestACertificateNearItsEndIsReportedAndRenewedByAReload(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	file, pair := c.takeOver(), filepath.Join(t.TempDir(), "pair.pem")
	plain, err := os.ReadFile(file)
	must(t, err)
	text := strings.Replace(string(plain), "[api]\n", fmt.Sprintf("[api]\ncertificate = %q\nkey = %[1]q\n", pair), 1)
	must(t, os.WriteFile(file, []byte(text), 0o644))

	for days, want := range map[int]string{-1: "expired at", 3: "expires at", 100: "is not valid before", 60: ""} {
		writeCertificate(t, pair, time.Now().AddDate(0, 0, days))
		out, err := exec.Command(binary, "config", "check", file).CombinedOutput()
		if err != nil || strings.Contains(string(out), "api.certificate "+want) != (want != "") {
			t.Errorf("with %d days left, config check says: %s (%v)", days, out, err)
		}
	}

	writeCertificate(t, pair, time.Now().AddDate(0, 0, -1))
	stop, end := c.run(file), time.Now().AddDate(0, 0, 60)
	trust := &tls.Config{RootCAs: writeCertificate(t, pair, end), ServerName: "signer.test"}
	c.reload(file, text)
	c.eventually("an ordinary client accepts the certificate", func() bool {
		conn, err := tls.Dial("tcp", withoutScheme(c.Directory().Treasuries[0].Signers[0].API), trust)
		return err == nil && conn.Close() == nil
	})
	answer, err := http.Get(c.Signer(0).AdminURL() + "/metrics")
	must(t, err)
	defer func() { must(t, answer.Body.Close()) }()
	metrics, err := io.ReadAll(answer.Body)
	if want := fmt.Sprint(`quorate_certificate_expiry_time_seconds{listener="api"} `, float64(end.Unix())); !strings.Contains(string(metrics), want) {
		t.Errorf("the metrics lack %s (%v)", want, err)
	}
	must(t, stop())
}
