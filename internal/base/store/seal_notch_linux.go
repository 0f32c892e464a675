package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// notchPrefix begins the name of a seal's extended attribute, which ends with the seal's length. It is in the name
// because a program that copies attributes puts old values back, but leaves a new name alone.
const notchPrefix = "user.quorate.length."

// notchSeal makes a seal unlike all its copies so far, without a sync. It needs a file system that keeps these steps in
// order, or a power loss could leave the attribute ahead of the length. After a failure the seal only says less.
func notchSeal(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer release(file)
	info, err := file.Stat()
	if err != nil || file.Truncate(info.Size()+1) != nil {
		return
	}
	if unix.Fsetxattr(int(file.Fd()), notchPrefix+strconv.FormatInt(info.Size()+1, 10), nil, 0) == nil {
		_ = unix.Fremovexattr(int(file.Fd()), notchPrefix+strconv.FormatInt(info.Size(), 10))
	}
}

// notchedLength returns the greatest length that a seal is known to have had.
func notchedLength(path string) (length int, _ error) {
	names := make([]byte, 64<<10) // the kernel's limit
	size, err := unix.Listxattr(path, names)
	if errors.Is(err, errors.ErrUnsupported) {
		return 0, nil
	} else if err != nil {
		return 0, &fs.PathError{Op: "listxattr", Path: path, Err: err}
	}
	for name := range bytes.SplitSeq(names[:size], []byte{0}) {
		if digits, ok := bytes.CutPrefix(name, []byte(notchPrefix)); ok {
			n, _ := strconv.Atoi(string(digits))
			length = max(length, n)
		}
	}
	return length, nil
}
