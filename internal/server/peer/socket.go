package peer

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/cork"
	"quorate/internal/base/sched"
)

var started = time.Now()

// socket is the TCP connection under TLS.
type socket struct {
	*cork.Conn
	raw       syscall.RawConn
	heard     atomic.Bool  // bytes have arrived, even if they are not yet a whole frame
	busySince atomic.Int64 // as a duration after started; zero while the reader waits for bytes
}

func newSocket(conn net.Conn) *socket {
	corked := cork.New(conn)
	raw, _ := corked.SyscallConn() // it fails only for a nil connection
	// A backlog should wait in the groups' queues, which take turns, and not in the kernel's.
	// Without the option the link still works.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWrite)
	})
	return &socket{Conn: corked, raw: raw}
}

// Read differs from the connection's own in that it notes when there is nothing to read.
func (s *socket) Read(p []byte) (n int, err error) {
	waitErr := s.raw.Read(func(fd uintptr) bool {
		n, err = sched.ReadNow(fd, p)
		if errors.Is(err, unix.EAGAIN) {
			s.busySince.Store(0)
			return false
		}
		return true
	})
	if err = cmp.Or(waitErr, err); err != nil {
		return 0, err
	}
	if n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	s.heard.Store(true)
	s.busySince.CompareAndSwap(0, int64(time.Since(started)))
	return n, nil
}

// busyFor returns how long the reader has gone without running out of bytes.
func (s *socket) busyFor(now time.Time) time.Duration {
	if since := s.busySince.Load(); since != 0 {
		return now.Sub(started) - time.Duration(since)
	}
	return 0
}

// writeOnce sends data through conn in one system call, where TLS would make one for each 16 KiB.
func (s *socket) writeOnce(conn *tls.Conn, data []byte) error {
	return s.During(func() error {
		_, err := conn.Write(data)
		return err
	})
}
