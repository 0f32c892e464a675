package backend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheExampleReconcilesMovesThatItDidNotAskFor(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, `{"results":[],"opening":9000,"next":3,"more":false,"rows":[
			{"kind":"frozen","amount":5000,"fee":0,"change":0,"balance":9000,"frozen_change":5000},
			{"kind":"return","amount":4600,"fee":400,"change":0,"balance":9000,"frozen_change":-5000},
			{"kind":"merge","amount":0,"fee":300,"change":-300,"balance":8700},
			{"kind":"payment","amount":1000,"fee":100,"change":-1100,"balance":7600},
			{"kind":"payment","amount":2000,"fee":100,"change":-100,"balance":7500},
			{"kind":"sweep","amount":7400,"fee":100,"change":-7500,"balance":0}]}`)
	}))
	defer gateway.Close()
	s, dir := stage{t}, t.TempDir()
	s.must(os.WriteFile(filepath.Join(dir, "token"), []byte("token"), 0o600))
	example := []string{python, "../../examples/backend/backend.py", "--db", filepath.Join(dir, "db"), "--gateway", gateway.Listener.Addr().String(), "--state", dir}
	if sums := s.run(example, "reconcile"); !strings.HasSuffix(sums, "- 0 paid - 600 in fees - 1000 paid for others - 7400 swept = 0") {
		t.Error(sums)
	}
}

// A refused id that is sent to another treasury is paid there, and refunded when the first one's webhook comes.
func TestTheManualGivesOneRuleForARefusedID(t *testing.T) {
	s := stage{t}
	if row := regexp.MustCompile("(?m)^\\| `refused` .*").FindString(s.read("../../docs/backend.md")); !strings.Contains(row, "`treasury`") {
		t.Errorf("the check before a refund leaves out the treasury: %s", row)
	}
	pages, err := filepath.Glob("../../docs/*.md")
	s.must(err)
	moves := regexp.MustCompile(`(?i)(send|give) (it|another treasury) only .{0,60}refused|may send this id to another treasury`)
	for _, page := range pages {
		if advice := moves.FindString(s.read(page)); advice != "" {
			t.Errorf("%s moves an id to another treasury: %s", page, advice)
		}
	}
}
