package local

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id            uint64
		thread, flags uint32
		number, arch  uint32
		from          uint64
		args          [6]uint64
	}
	release struct {
		id, value    uint64
		errno, flags uint32
	}
)

// slowSyncs delays each sync of the calling thread, and of any program that it starts. The kernel holds the call and
// tells this process, so the program needs no change and its core does next to nothing for it. The thread must be locked
// for good. Close the result once the program has ended.
func (d SlowDisk) slowSyncs(backupFolder string) (*os.File, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	// Without the second flag, each of Go's signals would begin the delay anew. The third keeps the kernel from slowing the program.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("slow syncs need a seccomp listener, which Linux has from 5.19: %w", errno)
	}
	if err := unix.SetNonblock(int(fd), true); err != nil {
		return nil, errors.Join(err, unix.Close(int(fd)))
	}
	listener := os.NewFile(fd, "seccomp")
	go d.serve(listener, backupFolder)
	return listener, nil
}

// serve holds each call for its time, until the listener is closed. The kernel then fails any further sync.
func (d SlowDisk) serve(listener *os.File, backupFolder string) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(fd uintptr) bool {
		for readable(fd) { // or the next call would block
			var call heldCall
			if ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != nil {
				continue // a signal took it back
			}
			go func() {
				sleepExactly(d.delay(call, backupFolder))
				r := release{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
				_ = raw.Control(func(fd uintptr) { _ = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r)) }) // fails if the caller was killed
			}()
		}
		return false
	})
}

func (d SlowDisk) delay(call heldCall, backupFolder string) time.Duration {
	if d.Sync == d.BackupSync {
		return d.Sync
	}
	if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", call.thread, call.args[0])); strings.HasPrefix(path, backupFolder) {
		return d.BackupSync
	}
	return d.Sync
}

func readable(fd uintptr) bool {
	for {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return polled[0].Revents&unix.POLLIN != 0
		}
	}
}

func ioctl(fd, request uintptr, arg unsafe.Pointer) error {
	for {
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(arg)); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return errno
		}
	}
}

// sleepExactly uses a timer of the kernel's, since Go's own are up to a millisecond late in an idle process.
func sleepExactly(d time.Duration) {
	if d <= 0 {
		return
	}
	due := time.Now().Add(d)
	if fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
		timer := os.NewFile(uintptr(fd), "timer")
		defer func() { _ = timer.Close() }()
		if unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}, nil) == nil {
			_, _ = timer.Read(make([]byte, 8))
		}
	}
	time.Sleep(time.Until(due)) // nothing is left, unless the above failed
}
