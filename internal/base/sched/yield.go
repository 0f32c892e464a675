package sched

import (
	"os"
	"runtime"
	"syscall"
)

// Yielder lets everything else in a one-core process run, including what waits for the network.
//
// runtime.Gosched won't do: while any goroutine can run, Go polls the network only every 10 ms, and each
// message of a round would wait that long. So this waits for a pipe of its own, which only a poll can wake.
type Yielder struct {
	in  syscall.RawConn
	out *os.File
}

// NewYielder opens the pipe, which stays open for as long as the process runs.
func NewYielder() (*Yielder, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	in, err := r.SyscallConn()
	return &Yielder{in, w}, err
}

// Yield is for one goroutine. If the pipe fails, the signer is merely slower under load.
func (y *Yielder) Yield() {
	yieldToSyncs()
	var token [1]byte
	sent := false
	_ = y.in.Read(func(fd uintptr) (done bool) {
		if !sent {
			sent = true
			_, err := y.out.Write(token[:])
			return err != nil
		}
		_, _ = syscall.Read(int(fd), token[:])
		return true
	})
	runtime.Gosched() // the poll puts the goroutine that it woke last first
}
