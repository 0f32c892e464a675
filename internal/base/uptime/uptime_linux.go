package uptime

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// boot is 0 if the kernel's id for this boot can't be read.
var boot = sync.OnceValue(func() uint32 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 {
		return 0
	}
	// A container can shift the clock. A kernel that lacks this file has no such containers.
	shift, _ := os.ReadFile("/proc/self/timens_offsets")
	sum := sha256.Sum256(append(id, shift...))
	return binary.LittleEndian.Uint32(sum[:]) | 1
})

func ofHost() (Reading, bool) {
	var t unix.Timespec
	if boot() == 0 || unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) != nil {
		return Reading{}, false
	}
	return Reading{boot(), time.Duration(t.Nano()).Milliseconds()}, true
}
