package usage

import (
	"syscall"

	"github.com/vishvananda/netlink"
)

// readSockets returns the traffic of each TCP socket, by inode. /proc has no
// traffic for a process, so this asks what ss asks. If the kernel will not
// say, traffic reads as zero.
func readSockets() map[uint64]traffic {
	sockets := map[uint64]traffic{}
	for _, family := range []uint8{syscall.AF_INET, syscall.AF_INET6} {
		answers, _ := netlink.SocketDiagTCPInfo(family)
		for _, a := range answers {
			if a.TCPInfo != nil {
				sockets[uint64(a.InetDiagMsg.INode)] = traffic{a.TCPInfo.Bytes_acked, a.TCPInfo.Bytes_received}
			}
		}
	}
	return sockets
}
