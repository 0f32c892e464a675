package backend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/lab/local"
)

// Another module can import nothing internal, so this also shows that the example needs no such type.
func TestTheGoExampleRunsInAnotherModuleWithoutCgo(t *testing.T) {
	t.Parallel()
	s, dir := stage{t}, t.TempDir()
	root, err := filepath.Abs("../..")
	s.must(err)
	// With the project's own requirements, the go command needs no network.
	for from, to := range map[string]string{"go.mod": "go.mod", "go.sum": "go.sum", "examples/pay/main.go": "main.go"} {
		text, err := os.ReadFile(filepath.Join(root, from))
		s.must(err)
		s.must(os.WriteFile(filepath.Join(dir, to), text, 0o600))
	}
	goCommand := []string{"env", "CGO_ENABLED=0", "GOWORK=off", "go", "-C", dir}
	s.run(goCommand, "mod", "edit", "-module", "example.com/shop", "-require", "quorate@v0.0.0", "-replace", "quorate="+root)
	s.run(goCommand, "build", "-buildvcs=false", "-o", "pay")

	dev := filepath.Join(dir, "dev")
	cluster, err := local.Start(t.Context(), dev, local.Options{Binary: program, Addresses: 10, TLS: true,
		Fund: func(_ int, ledger *remote.Client, script []byte) error {
			return ledger.Mint(t.Context(), script, "funds", []bitcoin.Amount{1e8})
		}})
	s.must(err)
	defer func() { s.must(cluster.Stop()) }()
	pay := []string{filepath.Join(dir, "pay"), dev}
	if first, again := s.run(pay), s.run(pay); first != again || !strings.Contains(first, "50000 satoshis arrived at address 1") {
		t.Errorf("it printed:\n%s\nand then:\n%s", first, again)
	}
}
