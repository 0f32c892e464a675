package store

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// birthOf returns a file's time of birth, or zero if its file system keeps none, and whether something is mounted there.
func birthOf(path string) (born uint64, mounted bool, err error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s); errors.Is(err, unix.ENOSYS) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if s.Mask&unix.STATX_BTIME != 0 {
		born = uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec)
	}
	return born, s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
}
