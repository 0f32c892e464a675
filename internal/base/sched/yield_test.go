package sched

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

// With runtime.Gosched in its place, a message waits for thousands of turns.
func TestAWorkerThatYieldsLetsMessagesIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	y, err := NewYielder()
	if err != nil {
		t.Fatal(err)
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = w.Close(), r.Close() }()
	var read atomic.Int64
	go func() {
		for message := make([]byte, 1); ; read.Add(1) {
			if _, err := io.ReadFull(r, message); err != nil {
				return
			}
		}
	}()
	const messages = 100
	turns := make([]int, messages)
	for sent := range int64(messages) {
		if _, err := w.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		for ; read.Load() == sent; turns[sent]++ {
			y.Yield()
		}
	}
	// The runtime's other threads may hold a message for as long as the kernel keeps them off a core,
	// which no worker can help. That befalls a few messages in a million, and a bad yield nearly all.
	const heldUp, mostTurns = 2, 10
	slices.Sort(turns)
	if turns[messages-heldUp-1] > mostTurns {
		t.Errorf("more than %d messages took over %d turns: %v", heldUp, mostTurns, turns)
	}
}
