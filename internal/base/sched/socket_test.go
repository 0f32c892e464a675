package sched

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connected(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	far, err = listener.AcceptTCP()
	if err := errors.Join(err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestAConnectionCarriesMoreThanItsBuffersHold(t *testing.T) {
	near, far := connected(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(sent)
	written := make(chan error, 1)
	go func() {
		_, err := NewTCPConn(near).Write(sent)
		written <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(NewTCPConn(far))
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, and %v", len(got), len(sent), err)
	}
}

func TestAWriteThatIsCutShortSaysHowMuchItSent(t *testing.T) {
	for want, interrupt := range map[error]func(*net.TCPConn) error{
		os.ErrDeadlineExceeded: func(c *net.TCPConn) error { return c.SetDeadline(time.Unix(1, 0)) },
		net.ErrClosed:          (*net.TCPConn).Close,
	} {
		near, far := connected(t)
		conn, sent, failures := NewTCPConn(near), 0, make(chan error, 2)
		go func() {
			_, err := conn.Read(make([]byte, 1))
			failures <- err
		}()
		go func() {
			var err error
			sent, err = conn.Write(make([]byte, 64<<20))
			failures <- err
		}()
		first, err := far.Read(make([]byte, 1))
		if err := errors.Join(err, interrupt(near)); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if err := <-failures; !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
		_ = near.Close() // it may be closed already
		if rest, err := io.Copy(io.Discard, far); err != nil || first+int(rest) != sent {
			t.Errorf("%d bytes were sent, and %d arrived, with %v", sent, first+int(rest), err)
		}
	}
}

func TestAConnectionFailsAsPackageNetsDoes(t *testing.T) {
	for want, spoil := range map[error]func(near, far *net.TCPConn) error{
		os.ErrDeadlineExceeded: func(near, _ *net.TCPConn) error { return near.SetDeadline(time.Unix(1, 0)) },
		net.ErrClosed:          func(near, _ *net.TCPConn) error { return near.Close() },
		syscall.ECONNRESET:     func(_, far *net.TCPConn) error { return errors.Join(far.SetLinger(0), far.Close()) },
	} {
		var got [2][2]net.OpError
		for i := range got {
			near, far := connected(t)
			conn := []net.Conn{near, NewTCPConn(near)}[i]
			if err := spoil(near, far); err != nil {
				t.Fatal(err)
			}
			for j, call := range []func([]byte) (int, error){conn.Read, conn.Write} {
				n, err := call(make([]byte, 1))
				failure, ok := errors.AsType[*net.OpError](err)
				if n != 0 || !ok || j == 0 && !errors.Is(err, want) {
					t.Fatalf("got %d and %v, want %v", n, err, want)
				}
				got[i][j] = net.OpError{Op: failure.Op, Net: failure.Net, Err: failure.Err}
			}
		}
		for j := range got[0] {
			if got[0][j].Error() != got[1][j].Error() || got[0][j].Timeout() != got[1][j].Timeout() {
				t.Errorf("got %v, want %v", &got[1][j], &got[0][j])
			}
		}
	}
}
