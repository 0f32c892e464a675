package sched

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	_ "unsafe" // for linkname
)

// The runtime promises to keep these three: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// syncAside returns how long the disk took, without the wait for a P afterwards.
func syncAside(f File) (time.Duration, error) {
	return callAside(syscall.SYS_FDATASYNC, "fdatasync", f.Fd())
}

func syncWholeAside(f WholeFile) error {
	_, err := callAside(syscall.SYS_FSYNC, "fsync", f.Fd())
	return err
}

func callAside(call uintptr, name string, fd uintptr) (time.Duration, error) {
	syncing.Add(1)
	defer syncing.Add(-1)
	for {
		took, errno := blocking(call, fd, 0)
		if errno == 0 {
			return took, nil
		}
		if errno != syscall.EINTR {
			return took, os.NewSyscallError(name, errno)
		}
	}
}

// blocking makes a system call without a P. Nothing in between may allocate, or grow the stack.
//
//go:nosplit
//go:norace
func blocking(call, a, b uintptr) (time.Duration, syscall.Errno) {
	entersyscallblock()
	start := nanotime()
	_, _, errno := syscall.RawSyscall6(call, a, b, 0, 0, 0, 0)
	took := nanotime() - start
	exitsyscall()
	return time.Duration(took), errno
}

var syncing atomic.Int32 // calls of callAside

// yieldToSyncs offers the core to other threads while a sync is under way. The kernel lets a busy thread use up
// its slice first, so a sync of 0.3 ms would take 5.
func yieldToSyncs() {
	if syncing.Load() > 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // it can't fail
	}
}
