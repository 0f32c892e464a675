package sched

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// The monitor takes the P of a goroutine that blocks in a system call, and starts a thread for it.
func TestOnlyTheMonitorHasExtraSlack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const goroutines = 100
	var gate [2]int // a pipe that the poller doesn't know, so that each read takes a thread
	if err := unix.Pipe2(gate[:], unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(gate[0]) }()
	var slow, begun atomic.Int64
	var done sync.WaitGroup
	for range goroutines {
		done.Go(func() {
			if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack >= monitorSlack {
				slow.Add(1)
			}
			if begun.Add(1) == goroutines {
				_ = unix.Close(gate[1])
			}
			_, _ = unix.Read(gate[0], make([]byte, 1))
		})
	}
	if done.Wait(); slow.Load() > 0 {
		t.Errorf("%d of %d goroutines ran on a thread with the monitor's slack", slow.Load(), goroutines)
	}
	// The monitor must still have its slack after it has made a thread.
	if made := threadsByMonitor(); made < goroutines/10 {
		t.Errorf("the monitor had its slack when it made %d threads, of about %d", made, goroutines)
	}
}
