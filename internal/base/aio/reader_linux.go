//go:build amd64 || arm64

package aio

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const block = 4096 // direct reads are of whole blocks, and no device's are larger

// iocb and event are the kernel's, from linux/aio_abi.h, on a little-endian machine. An opcode of 0 is a read.
type (
	iocb struct {
		data         uint64
		_            [3]uint32
		file         uint32
		buffer, size uint64
		offset       int64
		_            [2]uint64
	}
	event struct {
		data, _ uint64
		result  int64
		_       int64
	}
)

// Reader reads pieces of one size. It is for one goroutine at a time.
type Reader struct {
	file    *os.File
	context uintptr
	size    int
	buffers []byte // outside Go's heap, since the kernel writes to them between calls

	free   []int // slots
	slots  [Depth]slot
	list   [Depth]*iocb
	events [Depth]event
}

type slot struct {
	iocb
	tag  uint64
	skip int // from its first block to the piece
}

// Memory returns the machine's memory in bytes.
func Memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only for a bad pointer
	return int64(info.Totalram) * int64(info.Unit)
}

// Open fails if the file system has no direct reads, or the kernel allows no more asynchronous ones.
func Open(path string, size int) (_ *Reader, err error) {
	r := &Reader{size: size}
	if r.file, err = os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0); err != nil {
		return nil, err
	}
	room := blocks(block - 1 + size)
	if r.buffers, err = unix.Mmap(-1, 0, Depth*room, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), r.file.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, Depth, uintptr(unsafe.Pointer(&r.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), unix.Munmap(r.buffers), r.file.Close())
	}
	for i := range r.slots {
		r.slots[i].iocb = iocb{data: uint64(i), file: uint32(r.file.Fd()), buffer: uint64(uintptr(unsafe.Pointer(&r.buffers[i*room])))}
		r.free = append(r.free, i)
	}
	return r, nil
}

func blocks(size int) int { return (size + block - 1) / block * block }

// Start begins to read the piece at offset(tag) for the first few tags, and returns for how many.
func (r *Reader) Start(tags []uint64, offset func(tag uint64) int64) (int, error) {
	n := min(len(tags), len(r.free))
	if n == 0 {
		return 0, nil
	}
	for i, tag := range tags[:n] {
		s, at := &r.slots[r.free[len(r.free)-1-i]], offset(tag)
		s.tag, s.skip, s.offset = tag, int(at%block), at-at%block
		s.size, r.list[i] = uint64(blocks(s.skip+r.size)), &s.iocb
	}
	started, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, r.context, uintptr(n), uintptr(unsafe.Pointer(&r.list)))
	if errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	r.free = r.free[:len(r.free)-int(started)]
	return int(started), nil
}

// Collect passes each read that has ended to done, with nil if it failed. The piece is valid only in that call. If
// asked, and any read is under way, it waits for one or for a signal.
func (r *Reader) Collect(wait bool, done func(tag uint64, piece []byte)) error {
	if len(r.free) == Depth {
		return nil
	}
	var least uintptr
	if wait {
		least = 1
	}
	n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, r.context, least, Depth, uintptr(unsafe.Pointer(&r.events)), 0, 0)
	if errno == unix.EINTR {
		return nil
	} else if errno != 0 {
		return os.NewSyscallError("io_getevents", errno)
	}
	for _, e := range r.events[:n] {
		s := &r.slots[e.data]
		var piece []byte
		if e.result >= int64(s.skip+r.size) {
			piece = r.buffers[int(e.data)*len(r.buffers)/Depth+s.skip:][:r.size]
		}
		r.free = append(r.free, int(e.data))
		done(s.tag, piece)
	}
	return nil
}

// Close waits for the reads that are under way. That takes the kernel some tens of milliseconds, even with none.
func (r *Reader) Close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, r.context, 0, 0); errno != 0 {
		return errors.Join(os.NewSyscallError("io_destroy", errno), r.file.Close()) // the buffers may be in use
	}
	return errors.Join(unix.Munmap(r.buffers), r.file.Close())
}
