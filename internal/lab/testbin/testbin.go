// Package testbin builds the quorate program for tests that run it as real processes.
//
// The go command doesn't know that such a test depends on the program, and may show a cached
// result after the program has changed. Run them with -count=1, as "make test" does.
package testbin

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Main is the body of a TestMain. It builds the program, sets *path to it, and runs the tests.
func Main(m *testing.M, path *string) {
	dir, err := os.MkdirTemp("", "quorate")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	*path = filepath.Join(dir, "quorate")
	if out, err := exec.Command("go", "build", "-o", *path, "quorate/cmd/quorate").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	m.Run()
}
