package host_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
)

func TestByDefaultOnlyProbesAndMetricsNeedNoToken(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	p := c.Signer(0)
	paths := map[string]int{"/": 401, "/?group=t0&requester=shop&id=a": 401, "/debug/pprof/heap": 401, "/healthz": 200, "/metrics": 200}
	for path, want := range paths {
		require.Equal(t, want, c.get(p.AdminURL()+path), path)
	}
	c.eventually("it says that it is ready", func() bool { return c.get(p.AdminURL()+"/readyz") == http.StatusOK })
	file := filepath.Join(p.DataDir(), "admin.token")
	token, err := os.ReadFile(file)
	must(t, err)
	info, err := os.Stat(file)
	must(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	must(t, p.Kill())
	must(t, p.Restart())
	page := "http://:" + strings.TrimSpace(string(token)) + "@" + withoutScheme(p.AdminURL())
	c.eventually("the same token opens the page", func() bool { return c.get(page) == http.StatusOK })
}

func TestAReloadThatWouldTurnTLSOnIsRefused(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	p, pair := c.Signer(0), filepath.Join(t.TempDir(), "pair.pem")
	file := fleet.ConfigFile(c.dir, p.Name())
	plain, err := os.ReadFile(file)
	must(t, err)
	writeCertificate(t, pair, time.Now().AddDate(0, 0, 60))
	for _, port := range []string{"api", "admin"} {
		table := "[" + port + "]\n"
		must(t, os.WriteFile(file, []byte(strings.Replace(string(plain), table, table+fmt.Sprintf("certificate = %q\nkey = %[1]q\n", pair), 1)), 0o644))
		must(t, syscall.Kill(p.PID(), syscall.SIGHUP))
		c.eventually("the reload ends", func() bool {
			return logged(p, "reloaded")+logged(p, port+".certificate: TLS goes on or off only with a restart") > 0
		})
		require.Zero(t, logged(p, "reloaded"))
	}
}
