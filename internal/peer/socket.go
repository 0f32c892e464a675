package peer

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// socket is the TCP connection under TLS.
type socket struct {
	net.Conn
	heard atomic.Bool // bytes have arrived, even if they are not yet a whole frame

	mu   sync.Mutex // TLS may also write while it reads, to answer a key update
	held *[]byte    // collects TLS records during writeOnce
}

func newSocket(conn net.Conn) *socket {
	// A backlog should wait in the groups' queues, which take turns, and not in the kernel's.
	// Without the option the link still works.
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWrite)
		})
	}
	return &socket{Conn: conn}
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.heard.Store(true)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(p)
	}
	*s.held = append(*s.held, p...)
	return len(p), nil
}

// writeOnce sends data through conn in one system call, where TLS would make one for each 16 KiB.
func (s *socket) writeOnce(conn *tls.Conn, data []byte) error {
	held := buffers.Get().(*[]byte)
	defer buffers.Put(held)
	s.mu.Lock()
	*held, s.held = (*held)[:0], held
	s.mu.Unlock()

	_, err := conn.Write(data)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held = nil; err == nil && len(*held) > 0 {
		_, err = s.Conn.Write(*held)
	}
	return err
}
