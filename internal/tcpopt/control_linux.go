package tcpopt

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Control is for a [net.Dialer] or a [net.ListenConfig], whose connections inherit the options.
//
// It replaces BBR, which some kernels have as their default. BBR paces a round's short bursts by the
// connection's average rate, and every ten seconds allows only four packets in flight for 200 ms. Across
// regions that holds up every message for several round trips: see journal/regions.md.
func Control(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		// The kernel may lack CUBIC or reserve it, but any process may have Reno.
		if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
