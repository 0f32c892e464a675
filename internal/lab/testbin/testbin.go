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

	"quorate/internal/base/mounts"
)

// Main is the body of a TestMain. It builds the program, sets *path to it, and runs the tests.
func Main(m *testing.M, path *string) {
	dir, err := os.MkdirTemp("", "quorate")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	*path = filepath.Join(dir, "quorate")
	if err := Build(*path); err != nil {
		panic(err)
	}
	m.Run()
}

// Build puts the program at path. Unlike "go build", "go run" caches what it links, so only the first
// test to ask waits for the linker. The programs that a test then starts don't see the host's table of mounts.
func Build(path string) error {
	if err := os.Setenv(mounts.Variable, os.DevNull); err != nil {
		return err
	}
	if out, err := exec.Command("go", "run", "-exec", "cp", "quorate/cmd/quorate", path).CombinedOutput(); err != nil {
		return fmt.Errorf("building the program: %w\n%s", err, out)
	}
	return nil
}
