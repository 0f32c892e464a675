package main

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

// TestMain lets the test's own program stand in for the generator.
func TestMain(m *testing.M) {
	if os.Getenv("QUORATE_GENERATE") != "" {
		main()
		return
	}
	m.Run()
}

func TestTheCommittedAssemblyIsTheOutput(t *testing.T) {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "QUORATE_GENERATE=1")
	want, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	got, err := os.ReadFile("../kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	// The first line is a comment that names the command.
	_, want, _ = bytes.Cut(want, []byte("\n"))
	_, got, _ = bytes.Cut(got, []byte("\n"))
	if len(want) == 0 || !bytes.Equal(got, want) {
		t.Error("kernels_amd64.s is not what gen writes: run go generate ./internal/lanes")
	}
}
