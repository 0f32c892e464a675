// Package durable makes the names of files and folders survive a power loss.
//
// A synced file is lost all the same if any folder on the way to it has not synced its entry. That
// a folder exists proves nothing: an installer may have just made it, or a run that then died.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// SyncName syncs every folder above path, which must exist. If the way there has symbolic links, it
// also syncs the folders above the place that they lead to.
func SyncName(path string) error { return syncName(path, syncFolder) }

// Remove removes a file for good.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncAbove(path, syncFolder)
}

func syncName(path string, sync func(folder string) error) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil && resolved != path {
		err = SyncAbove(resolved, sync)
	}
	if err != nil {
		return err
	}
	return SyncAbove(path, sync)
}

// SyncAbove is [SyncName] for a file system without links, whose folders sync syncs.
func SyncAbove(path string, sync func(folder string) error) error {
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if err := sync(filepath.Dir(path)); err != nil && !beyondReach(err) {
			return err
		}
	}
	return nil
}

// beyondReach reports whether an error says that this process can never sync the folder: it may
// only pass through it, as through another user's home, or the folder is on a read-only image.
func beyondReach(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
