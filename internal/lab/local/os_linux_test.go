package local

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessKeepsItsCoreAcrossRestarts(t *testing.T) {
	cores, err := allowedCores()
	must(t, err)
	p := &Process{argv: []string{"sleep", "60"}, cores: cores[len(cores)-1:], logFile: filepath.Join(t.TempDir(), "log")}
	for range 2 {
		must(t, p.Restart())
		var set unix.CPUSet
		must(t, unix.SchedGetaffinity(p.PID(), &set))
		must(t, p.Kill())
		if set != *coreSet(p.cores) || p.PID() != 0 || p.Err() != nil {
			t.Errorf("ran on %d cores, and ended as pid %d with %v", set.Count(), p.PID(), p.Err())
		}
	}
	if after, err := allowedCores(); err != nil || len(after) != len(cores) {
		t.Errorf("the parent went from cores %v to %v (%v)", cores, after, err)
	}
}

func TestTooFewCoresAreRefused(t *testing.T) {
	_, err := Start(t.Context(), t.TempDir(), Options{Binary: binary, SignerCores: 1000})
	if err == nil || !strings.Contains(err.Error(), "needs 7001 cores") {
		t.Errorf("got %v", err)
	}
}
