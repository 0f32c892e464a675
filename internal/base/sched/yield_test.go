package sched

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// A message gets in by two steps: a poll takes it from the kernel, and its reader gets the P. In between,
// another of the runtime's threads may hold it for as long as the kernel keeps that thread off a core.
// No worker can help that, so each step has its own test, and neither counts that time.

const messages = 1000

func oneCoreYielder(t *testing.T) *Yielder {
	procs := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(procs) })
	y, err := NewYielder()
	if err != nil {
		t.Fatal(err)
	}
	return y
}

// Each message is taken back after one yield. A later poll finds nothing, so its reader wakes only if a
// poll had found it by then. With runtime.Gosched in Yield's place, the reader sleeps on.
func TestOneYieldFindsAWaitingMessage(t *testing.T) {
	y := oneCoreYielder(t)
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = w.Close(), r.Close() }()
	in, err := r.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	for sent := range messages {
		woken, message := awaitPoll(in), []byte{1}
		if _, err := w.Write(message); err != nil {
			t.Fatal(err)
		}
		y.Yield()
		var takeBack error
		if err := in.Control(func(fd uintptr) { _, takeBack = syscall.Read(int(fd), message) }); errors.Join(err, takeBack) != nil {
			t.Fatal(err, takeBack)
		}
		select {
		case err := <-woken:
			if err != nil {
				t.Fatal(err)
			}
		case <-time.After(20 * time.Second): // only turns a hang into a failure
			t.Fatalf("no poll found message %d during a yield", sent)
		}
	}
}

// awaitPoll returns once a reader waits for in. The reader reads nothing, and only tells that it was woken.
func awaitPoll(in syscall.RawConn) <-chan error {
	waiting, woken := make(chan struct{}), make(chan error, 1)
	go func() {
		calls := 0
		woken <- in.Read(func(uintptr) (done bool) {
			if calls++; calls == 1 {
				close(waiting)
			}
			return calls > 1
		})
	}()
	<-waiting
	return woken
}

// A poll puts a reader in the P's own queue, as go does, or in the shared one, as runtime.Gosched does.
func TestAWorkerThatYieldsLetsAWokenReaderRun(t *testing.T) {
	const mostTurns = 10
	y := oneCoreYielder(t)
	for sent := range messages {
		var read atomic.Bool
		go func() {
			if sent%2 == 1 {
				runtime.Gosched()
			}
			read.Store(true)
		}()
		for turns := 0; !read.Load(); turns++ {
			if turns == mostTurns {
				t.Fatalf("reader %d has not run after %d turns", sent, turns)
			}
			y.Yield()
		}
	}
}
