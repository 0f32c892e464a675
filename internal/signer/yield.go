package signer

import (
	"os"
	"syscall"
)

// yielder lets everything else in a one-core process run, including what waits for the network.
//
// runtime.Gosched won't do: while any goroutine can run, Go polls the network only every 10 ms, and each
// message of a round would wait that long. So this waits for a pipe of its own, which only a poll can wake.
type yielder struct {
	in  syscall.RawConn
	out *os.File
}

func newYielder() (*yielder, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	in, err := r.SyscallConn()
	return &yielder{in, w}, err
}

// yield is for one goroutine. If the pipe fails, the signer is merely slower under load.
func (y *yielder) yield() {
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
}
