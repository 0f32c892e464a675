package openfiles

import (
	"time"

	"golang.org/x/sys/unix"
)

// queued returns how long a socket that has sent nothing has been connected, and whether its client has sent anything.
// If the kernel can't say, it passes for new.
func queued(fd uintptr) (waited time.Duration, spoke bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, true
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond, info.Bytes_received > 0
}
