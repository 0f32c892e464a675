package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A damaged part of a disk is rebuilt in a folder beside it, and two renames then swap that in. The old part moves
// to replacedDir, since the new one may lack something that it holds: see [Folder.DropReplaced].
const (
	freshSuffix, oldSuffix = ".new", ".old"
	replacedDir            = "replaced"
)

// swapIn puts the rebuilt folder in the place of dir.
func swapIn(files vfs.FS, dir string) error {
	if err := files.Rename(dir, dir+oldSuffix); err != nil {
		return err
	}
	if err := files.Rename(dir+freshSuffix, dir); err != nil {
		return err
	}
	return settleSwap(files, dir)
}

// settleSwap clears up after the rebuilding of dir. After a crash between the renames, it puts the old folder back.
// An old folder with no fresh one beside it was replaced, perhaps long ago, and must never come back.
func settleSwap(files vfs.FS, dir string) error {
	disk := filepath.Dir(dir)
	names, err := files.List(disk)
	there := func(path string) bool { return slices.Contains(names, filepath.Base(path)) }
	if err != nil || !there(dir+freshSuffix) && !there(dir+oldSuffix) {
		return err
	}
	undo := !there(dir) && there(dir+freshSuffix) && there(dir+oldSuffix)
	if undo {
		if err := files.Rename(dir+oldSuffix, dir); err != nil {
			return err
		}
	}
	// Nothing is moved or removed that a power loss could still give its name back.
	if err := syncDir(files, disk); err != nil {
		return err
	}
	if !undo && there(dir+oldSuffix) {
		if err := putAway(files, dir+oldSuffix, filepath.Join(disk, replacedDir, filepath.Base(dir))); err != nil {
			return err
		}
	}
	return cmp.Or(files.RemoveAll(dir+freshSuffix), syncDir(files, disk))
}

func settleSwaps(files vfs.FS, disk string) error {
	for _, name := range []string{stateDir, blocksDir, historyDir} {
		if err := settleSwap(files, filepath.Join(disk, name)); err != nil {
			return err
		}
	}
	return nil
}

// putAway durably renames a folder. If the name is taken, it adds .2, .3 and so on.
func putAway(files vfs.FS, dir, name string) error {
	if err := makeDir(files, filepath.Dir(name)); err != nil {
		return err
	}
	for n, free := 2, name; ; n, free = n+1, fmt.Sprintf("%s.%d", name, n) {
		if _, err := files.Stat(free); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return cmp.Or(files.Rename(dir, free), syncDir(files, filepath.Dir(free)), syncDir(files, filepath.Dir(dir)))
	}
}

// DropReplaced deletes the damaged parts that [Salvage] has replaced. Call it only once the disk is known to
// be whole again. It first makes that durable.
func (f *Folder) DropReplaced() error {
	if _, err := f.files.Stat(f.replaced); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := cmp.Or(f.State.Sync(), f.Blocks.Sync(), f.History.Sync()); err != nil {
		return err
	}
	return f.files.RemoveAll(f.replaced)
}
