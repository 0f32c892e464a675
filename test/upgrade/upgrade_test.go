// Package upgrade runs earlier releases, built from this repository's history, and replaces them with
// the present program while payments are in flight. The releases' own command lines are the clients.
package upgrade

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"quorate/internal/lab/testbin"
)

var present string

func TestMain(m *testing.M) { testbin.Main(m, &present) }

// release is built on first use, beside the present program.
type release struct {
	commit string
	once   sync.Once
	err    error
}

var (
	v010 = &release{commit: "d9c197f"}
	v020 = &release{commit: "bf87e32"}
	v030 = &release{commit: "36f56d3"}
)

func (r *release) program(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		t.Skip("it needs the repository's history")
	}
	dir := filepath.Join(filepath.Dir(present), r.commit)
	r.once.Do(func() {
		const script = `mkdir "$1"; git -C ../.. archive "$0" | tar -x -C "$1"; cd "$1"; go build -trimpath ./cmd/quorate`
		if out, err := exec.Command("sh", "-euc", script, r.commit, dir).CombinedOutput(); err != nil {
			r.err = fmt.Errorf("%w\n%s", err, out)
		}
	})
	if r.err != nil {
		t.Fatal(r.err)
	}
	return filepath.Join(dir, "quorate")
}
