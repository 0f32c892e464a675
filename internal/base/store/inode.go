package store

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// birthmark returns a stamp of a file's inode number and time of birth. It leaves out the device, whose number can
// change at a reboot.
func birthmark(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	born, _, err := birthOf(path)
	return stamp(info.Sys().(*syscall.Stat_t).Ino, born), err
}

// isAnchor reports whether an operator has put a folder on a disk of its own, by a mount or a symbolic link.
func isAnchor(path string) (bool, error) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&fs.ModeSymlink != 0 {
		return err == nil, err
	}
	above, aboveErr := os.Stat(filepath.Dir(path))
	_, mounted, err := birthOf(path)
	if err := cmp.Or(aboveErr, err); err != nil {
		return false, err
	}
	return mounted || info.Sys().(*syscall.Stat_t).Dev != above.Sys().(*syscall.Stat_t).Dev, nil
}
