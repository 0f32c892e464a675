package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// handToOwner gives what root has made in a group's folder to the owner of the data, whose service could not open it
// otherwise. It follows no link, since that owner could point one anywhere.
func handToOwner(data, folder string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(data)
	if err != nil {
		return unlessAbsent(err)
	}
	defer func() { _ = root.Close() }()
	top, statErr := root.Stat(".")
	within, err := filepath.Rel(data, folder)
	if err := errors.Join(statErr, err); err != nil || ownerOf(top).Uid == 0 {
		return err
	}
	if info, err := root.Lstat(within); err != nil || !info.IsDir() {
		return unlessAbsent(err)
	}
	return fs.WalkDir(root.FS(), within, func(path string, _ fs.DirEntry, err error) error {
		info, statErr := root.Lstat(path)
		if err := errors.Join(err, statErr); err != nil || ownerOf(info).Uid != 0 {
			return err
		}
		return root.Lchown(path, int(ownerOf(top).Uid), int(ownerOf(top).Gid))
	})
}

func ownerOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
