package tcpopt

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// afterBBR stands in for a kernel whose default is BBR, if this one has it.
func afterBBR(network, address string, conn syscall.RawConn) error {
	_ = conn.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	return Control(network, address, conn)
}

func TestBothEndsLeaveBBR(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: afterBBR}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() (net.Conn, error) { return (&net.Dialer{Control: afterBBR}).Dial("tcp", listener.Addr().String()) }
	for _, open := range []func() (net.Conn, error){dial, listener.Accept} {
		conn, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		var name string
		raw, _ := conn.(syscall.Conn).SyscallConn()
		_ = raw.Control(func(fd uintptr) { name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if name != "cubic" && name != "reno" {
			t.Errorf("the end at %v uses %q: %v", conn.LocalAddr(), name, err)
		}
	}
}
