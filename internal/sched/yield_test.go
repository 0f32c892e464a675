package sched

import (
	"io"
	"os"
	"runtime"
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
	turns := 0
	for sent := range int64(messages) {
		if _, err := w.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		for ; read.Load() == sent; turns++ {
			y.Yield()
		}
	}
	if turns > 10*messages {
		t.Errorf("%d messages took %d turns", messages, turns)
	}
}
