package cpu

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestBusyCountsAllUseOfTheAllowedCores(t *testing.T) {
	proc := t.TempDir()
	if err := errors.Join(
		os.Mkdir(filepath.Join(proc, "7"), 0o700), os.Symlink("7", filepath.Join(proc, "self")),
		os.WriteFile(filepath.Join(proc, "7", "status"), []byte("Cpus_allowed_list:\t1-2,9\n"), 0o600), // 9 is offline
	); err != nil {
		t.Fatal(err)
	}
	var used time.Duration
	var idle, waiting int // hundredths of a second
	m, now := newMeter(proc, func() time.Duration { return used }), time.Unix(1, 0)
	for _, second := range []struct {
		name                string
		used, idle, waiting int
		want                float64
	}{
		{"the first reading", 0, 100, 0, 1},
		{"an idle machine", 0, 100, 0, 0},
		{"waiting for the disk", 10, 50, 30, 0.2},
		{"other processes", 10, 5, 0, 0.95},
		{"a serial process", 90, 55, 0, 0.9},
	} {
		used += time.Duration(second.used) * 10 * time.Millisecond
		idle, waiting, now = idle+second.idle, waiting+second.waiting, now.Add(time.Second)
		stat := fmt.Sprintf("cpu0 0 0 0 0 0 0 0 0 0 0\ncpu1 0 0 0 %d %d 0 0 0 0 0\ncpu2 0 0 0 %[1]d %d 0 0 0 0 0\n", idle, waiting)
		if err := os.WriteFile(filepath.Join(proc, "stat"), []byte(stat), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := m.Busy(now); math.Abs(got-second.want) > 1e-6 {
			t.Errorf("%s: got %v, want %v", second.name, got, second.want)
		}
	}
}

func TestASystemThatDoesNotTellCountsAsFull(t *testing.T) {
	m := newMeter(filepath.Join(t.TempDir(), "none"), Process)
	for second := range int64(3) {
		if got := m.Busy(time.Unix(second, 0)); got != 1 {
			t.Errorf("got %v", got)
		}
	}
}
