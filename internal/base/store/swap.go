package store

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A damaged part of a disk is rebuilt in a folder beside it, and two renames then swap that in.
const freshSuffix, oldSuffix = ".new", ".old"

// swapIn puts the rebuilt folder in the place of dir.
func swapIn(files vfs.FS, dir string) error {
	if err := files.Rename(dir, dir+oldSuffix); err != nil {
		return err
	}
	if err := cmp.Or(files.Rename(dir+freshSuffix, dir), syncDir(files, filepath.Dir(dir))); err != nil {
		return err
	}
	return files.RemoveAll(dir + oldSuffix)
}

// settleSwap clears up after a crash in the rebuilding of dir. Between the renames, it puts the old folder back.
// An old folder with no fresh one beside it was replaced, perhaps long ago, and must never come back.
func settleSwap(files vfs.FS, dir string) error {
	disk := filepath.Dir(dir)
	names, err := files.List(disk)
	there := func(path string) bool { return slices.Contains(names, filepath.Base(path)) }
	if err != nil || !there(dir+freshSuffix) && !there(dir+oldSuffix) {
		return err
	}
	if !there(dir) && there(dir+freshSuffix) && there(dir+oldSuffix) {
		if err := files.Rename(dir+oldSuffix, dir); err != nil {
			return err
		}
	}
	// Nothing is removed that a power loss could still give its name back.
	if err := syncDir(files, disk); err != nil {
		return err
	}
	return cmp.Or(files.RemoveAll(dir+freshSuffix), files.RemoveAll(dir+oldSuffix), syncDir(files, disk))
}
