package sched

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// TCPConn is a connection whose reads and writes leave the monitor thread asleep.
//
// The monitor sleeps while the process is idle, and the next system call that might block wakes it. A lightly
// loaded signer goes idle hundreds of times a second, and each waking costs two switches of thread and a timer.
// A socket's calls never block, so the runtime needn't hear of them.
type TCPConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// NewTCPConn wraps conn.
func NewTCPConn(conn *net.TCPConn) *TCPConn {
	raw, _ := conn.SyscallConn() // it fails only for a nil connection
	return &TCPConn{conn, raw}
}

// Read implements [net.Conn].
func (c *TCPConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	waitErr := c.raw.Read(func(fd uintptr) (done bool) {
		n, err = ReadNow(fd, p)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if err = c.explain("read", waitErr, err); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

// Write implements [net.Conn].
func (c *TCPConn) Write(p []byte) (n int, err error) {
	waitErr := c.raw.Write(func(fd uintptr) (done bool) {
		for err = nil; err == nil && n < len(p); {
			var wrote int
			wrote, err = now(write, fd, p[n:])
			n += wrote
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	return n, c.explain("write", waitErr, err)
}

// explain gives an error the form that package net does, which net/http looks into.
func (c *TCPConn) explain(op string, waitErr, callErr error) error {
	if waitErr == nil && callErr == nil {
		return nil
	}
	cause := os.NewSyscallError(op, callErr)
	if waitErr != nil {
		cause = errors.Unwrap(waitErr)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// ReadNow makes one read of a descriptor that never blocks, as a [TCPConn] does.
func ReadNow(fd uintptr, p []byte) (int, error) { return now(read, fd, p) }

func now(call func(fd int, p []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := call(int(fd), p); !errors.Is(err, syscall.EINTR) {
			return max(n, 0), err
		}
	}
}
