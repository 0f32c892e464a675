package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A trap and its reply are the kernel's seccomp_notif and seccomp_notif_resp: see seccomp_unotify(2).
type trap struct {
	id         uint64
	pid, _     uint32
	syscall, _ uint32
	_          uint64
	args       [6]uint64
}

type trapReply struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

// start starts a process whose syncs, and questions about free space, wait for this disk's word.
// That takes no privilege, and no hook in the program.
func (d *disk) start(cmd *exec.Cmd, ended <-chan struct{}) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, since the filter stays on the thread
		listener, err := trapCalls(unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_STATFS, unix.SYS_FSTATFS)
		if err != nil {
			started <- fmt.Errorf("%w: %w", errNoTraps, err)
		} else if err := cmd.Start(); err != nil {
			started <- errors.Join(err, unix.Close(listener))
		} else {
			go d.serve(listener, ended)
			started <- nil
		}
	}()
	return <-started
}

func trapCalls(calls ...uint32) (listener int, err error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for i, call := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jt: uint8(len(calls) - i)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

func (d *disk) serve(listener int, ended <-chan struct{}) {
	var replies sync.WaitGroup
	for !closed(ended) {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, 100); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var t trap
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&t))); errno != 0 {
			continue // a signal took the call back
		}
		replies.Go(func() {
			reply := d.answer(t, ended)
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply))) // fails if it was killed
		})
	}
	replies.Wait()
	_ = unix.Close(listener)
}

func (d *disk) answer(t trap, ended <-chan struct{}) trapReply {
	proceed := trapReply{id: t.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if t.syscall == unix.SYS_STATFS || t.syscall == unix.SYS_FSTATFS {
		if d.full.Load() && reportFull(t) == nil { // an error shows as a group that never says no-room
			return trapReply{id: t.id}
		}
		return proceed
	}
	for from := time.Now(); time.Since(from) < time.Duration(d.delay.Load()) && !closed(ended); {
		time.Sleep(5 * time.Millisecond)
	}
	if d.exhausted.Load() {
		if path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", t.pid, t.args[0])); err == nil && !strings.Contains(path, storeSuffix) {
			d.failed.CompareAndSwap(nil, &path)
		}
		return trapReply{id: t.id, errno: -int32(unix.ENOSPC)}
	}
	return proceed
}

// reportFull answers a statfs with 1 MiB free of 32 GiB.
func reportFull(t trap) error {
	stat := unix.Statfs_t{Bsize: 4096, Frsize: 4096, Blocks: 8 << 20, Bfree: 256, Bavail: 256}
	size := int(unsafe.Sizeof(stat))
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(&stat))}
	local.SetLen(size)
	_, err := unix.ProcessVMWritev(int(t.pid), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(t.args[1]), Len: size}}, 0)
	return err
}
