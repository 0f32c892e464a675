package aio

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ReadCached fills p from the kernel's cache, and reports whether that had all of it. It never waits for a disk.
// Its only error is [errors.ErrUnsupported], where the file system can't tell.
func ReadCached(fd uintptr, p []byte, offset int64) (bool, error) {
	n, err := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, errors.ErrUnsupported) {
		return false, errors.ErrUnsupported
	}
	return err == nil && n == len(p), nil
}
