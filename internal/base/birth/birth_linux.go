package birth

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// statx returns a file's time of birth, or zero if its file system keeps none, and whether something is mounted there.
func statx(path string) (born uint64, mounted bool, err error) {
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

// getVersion is FS_IOC_GETVERSION, which package unix lacks. It differs from FS_IOC_GETFLAGS only in its letter.
const getVersion = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

// generation returns zero if the file system tells none.
func generation(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	switch number, err := unix.IoctlGetInt(int(file.Fd()), getVersion); {
	case err == nil:
		return uint64(number), nil
	case errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported):
		return 0, nil
	default:
		return 0, &fs.PathError{Op: "ioctl", Path: path, Err: err}
	}
}

// NumbersLast reports whether the file system at a path keeps its inode numbers from one mount to the next.
// One in user space, such as sshfs, may give them out in the order of look-ups.
func NumbersLast(path string) (bool, error) {
	fuse, err := isOfType(path, unix.FUSE_SUPER_MAGIC)
	return !fuse, err
}

func isOverlay(path string) (bool, error) { return isOfType(path, unix.OVERLAYFS_SUPER_MAGIC) }

func isOfType(path string, magic uint32) (bool, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(path, &s); err != nil {
		return false, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return uint32(s.Type) == magic, nil
}
