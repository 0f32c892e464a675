package admin_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/order"
	"quorate/internal/server/admin"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

const alertsFile = "../../../packaging/monitoring/alerts.yml"

type object = map[string]any

func needPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs Prometheus's promtool")
	}
}

// wantAlert has Prometheus judge an alert's condition after ten minutes of series, with one value a minute.
func wantAlert(t *testing.T, name string, firing int, series []object) {
	rules, err := os.ReadFile(alertsFile)
	require.NoError(t, err)
	rule := regexp.MustCompile(`alert: ` + name + `\s+expr: (.*)`).FindSubmatch(rules)[1]
	query := object{"expr": "group(" + string(rule) + ") or vector(0)", "eval_time": "10m", "exp_samples": []object{{"labels": "{}", "value": firing}}}
	text, err := json.Marshal(object{"tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{query}}}})
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(file, text, 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func scrape(t *testing.T, s admin.Signer) map[string]string {
	r, w := httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil), httptest.NewRecorder()
	admin.Handler(func() []admin.Group { return []admin.Group{{Name: "main", Signer: s}} }).ServeHTTP(w, r)
	require.Equal(t, http.StatusOK, w.Code)
	text, values := w.Body.String(), map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^(quorate_.*) (\S+)$`).FindAllStringSubmatch(text, -1) {
		values[line[1]] = line[2]
	}
	return values
}

// seriesOf has one scrape's values for two minutes, and then the other's.
func seriesOf(before, after map[string]string) (series []object) {
	for name, value := range after {
		if earlier, ok := before[name]; ok {
			series = append(series, object{"series": name, "values": earlier + "+0x1 " + value + "+0x8"})
		}
	}
	return series
}

func TestAnAlertWarnsOnceTwoSignersHaveNoLedger(t *testing.T) {
	needPromtool(t)
	g, two := signertest.Start(t), order.Set(0).With(5).With(6)
	g.Pay("first")
	before := scrape(t, g.Signer(0))
	g.Ledger.KeepFrom(two)
	g.Await("two have no ledger", two, func(h signer.Health) bool { return !h.LedgerConnected })
	g.Await("all are linked, and their word has come", order.Set(0).With(0), func(h signer.Health) bool {
		return h.Peers[5].Unable && h.Peers[6].Unable && !slices.ContainsFunc(h.Peers, func(p signer.PeerHealth) bool { return !p.Connected })
	})
	wantAlert(t, "QuorateNoFailureToSpare", 1, seriesOf(before, scrape(t, g.Signer(0))))
}

func TestAnAlertWarnsOfARepairedLog(t *testing.T) {
	needPromtool(t)
	g := signertest.Start(t)
	g.Pay("a-damaged-id")
	g.Pay("later")
	g.Await("it has both", order.Set(0).With(0), func(h signer.Health) bool { return h.Summary.Totals.Confirmed == 2 })
	before := scrape(t, g.Signer(0))
	wantAlert(t, "QuorateDiskDamaged", 0, seriesOf(before, before))
	require.NoError(t, g.Signer(0).Stop())
	paths, err := filepath.Glob(filepath.Join(g.Dirs[0], "current/blocks/*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("a-damaged-id"), []byte("A-damaged-id")), 0o600))
	}
	g.Run(0)
	g.Await("it is mended", order.Set(0).With(0), func(h signer.Health) bool { return h.Ready })
	if g.Logged(0, "damaged") == 0 {
		t.Fatal("it found no damage")
	}
	wantAlert(t, "QuorateDiskDamaged", 1, seriesOf(before, scrape(t, g.Signer(0))))
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	needPromtool(t)
	cases := filepath.Join(filepath.Dir(alertsFile), "alerts_test.yml")
	out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", cases).CombinedOutput()
	require.NoError(t, err, "%s", out)
	names := func(file string) []string {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`Quorate[A-Z]\w+`).FindAllString(string(text), -1))))
	}
	require.Equal(t, names(alertsFile), names(cases))
	require.Equal(t, names(alertsFile), names("../../../docs/monitoring.md"))
}
