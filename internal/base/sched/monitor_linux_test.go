package sched

import (
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// The monitor takes the P of a goroutine that blocks in a system call, and starts a thread for it.
func TestOnlyTheMonitorHasExtraSlack(t *testing.T) {
	const goroutines = 200
	var slow atomic.Int64
	var done sync.WaitGroup
	for range goroutines {
		done.Go(func() {
			if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack == 1_000_000 {
				slow.Add(1)
			}
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 200e6}, nil)
		})
	}
	if done.Wait(); slow.Load() > 0 {
		t.Errorf("%d of %d goroutines ran on a thread with the monitor's slack", slow.Load(), goroutines)
	}
	if threadsByMonitor() == 0 {
		t.Error("no thread with the monitor's slack started another")
	}
}
