// Package gentest checks that committed assembly is what its generator writes, and that it takes constant time.
package gentest

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

const variable = "QUORATE_GENERATE"

// Main is the body of a generator's TestMain. It lets the test's own program stand in for the generator.
func Main(m *testing.M, generate func()) {
	if os.Getenv(variable) != "" {
		generate()
		return
	}
	m.Run()
}

// Check fails unless the file is the generator's output.
func Check(t *testing.T, file string) {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), variable+"=1")
	want, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	got, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	// The first line is a comment that names the command.
	_, want, _ = bytes.Cut(want, []byte("\n"))
	_, got, _ = bytes.Cut(got, []byte("\n"))
	if len(want) == 0 || !bytes.Equal(got, want) {
		t.Errorf("%s is not what gen writes: run go generate in its package", file)
	}
}
