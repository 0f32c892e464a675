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

// A disk, or a part of one, is never rebuilt in place. Its successor is built beside it. The swap is committed when
// the old contents get their other name. After a crash the names say how far it got, and the next start finishes or drops it.
const (
	freshSuffix = ".new"   // unfinished, and deleted after a crash
	readySuffix = ".ready" // the finished successor
	oldSuffix   = ".old"   // all that the folder held before. It may have something that its successor lacks, so it is kept.
	replacedDir = "replaced"
)

// swapIn puts a finished folder, which lies beside dir, in the place of dir.
func swapIn(files vfs.FS, finished, dir string) error {
	if err := files.Rename(finished, dir+readySuffix); err != nil {
		return err
	}
	if err := syncDir(files, filepath.Dir(dir)); err != nil {
		return err
	}
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		if err := moveOut(files, dir); err != nil {
			return err
		}
	}
	return settleSwap(files, dir)
}

// settleSwap finishes a swap that was committed, and clears up after one that was not.
func settleSwap(files vfs.FS, dir string) error {
	for {
		// No step builds on a name that a power loss could still take back.
		if err := syncDir(files, filepath.Dir(dir)); err != nil {
			return err
		}
		if done, err := stepSwap(files, dir); done || err != nil {
			return err
		}
	}
}

func stepSwap(files vfs.FS, dir string) (done bool, err error) {
	names, err := files.List(filepath.Dir(dir))
	there := func(suffix string) bool { return slices.Contains(names, filepath.Base(dir)+suffix) }
	switch {
	case err != nil:
		return false, err
	case !there("") && there(freshSuffix) && there(oldSuffix): // an earlier release died between its two renames
		return false, files.Rename(dir+oldSuffix, dir)
	case there(freshSuffix):
		return false, files.RemoveAll(dir + freshSuffix)
	case there(readySuffix) && !there(""):
		return false, files.Rename(dir+readySuffix, dir)
	case there(readySuffix) && !there(oldSuffix): // an earlier release may have used dir since
		return false, files.Rename(dir+readySuffix, dir+freshSuffix)
	case there(readySuffix):
		return false, refill(files, dir)
	case there(oldSuffix):
		return false, keepOld(files, dir)
	}
	return true, nil
}

// moveOut gives what a folder holds the old name. An anchored folder stays, for [refill].
func moveOut(files vfs.FS, dir string) error {
	if stays, err := anchored(files, dir); err != nil {
		return err
	} else if !stays {
		return files.Rename(dir, dir+oldSuffix)
	}
	if err := cloneTree(files, dir, dir+freshSuffix, allSealed); err != nil {
		return err
	}
	return files.Rename(dir+freshSuffix, dir+oldSuffix)
}

// refill gives a folder its successor's files. The successor stays whole until all are there, so this can start over.
func refill(files vfs.FS, dir string) error {
	if err := emptyTree(files, dir); err != nil {
		return err
	}
	if err := cloneTree(files, dir+readySuffix, dir, allSealed); err != nil {
		return err
	}
	return files.Rename(dir+readySuffix, dir+freshSuffix)
}

// keepOld puts what was replaced where [Folder.DropReplaced] finds it. A disk that nothing has replaced was set aside.
func keepOld(files vfs.FS, dir string) error {
	disk := filepath.Dir(dir)
	if filepath.Base(dir) == currentDir {
		disk = dir
	}
	name := filepath.Join(disk, replacedDir, filepath.Base(dir))
	if replaced, err := hasFiles(files, disk); err != nil {
		return err
	} else if !replaced {
		name = filepath.Join(filepath.Dir(disk), damagedDir)
	}
	name, err := freeName(files, name)
	if err != nil {
		return err
	}
	if files.Rename(dir+oldSuffix, name) == nil {
		return syncDir(files, filepath.Dir(name))
	}
	if err := cmp.Or(cloneTree(files, dir+oldSuffix, name, allSealed), syncDir(files, filepath.Dir(name))); err != nil { // it is on another file system
		return err
	}
	return files.Rename(dir+oldSuffix, dir+freshSuffix)
}

// freeName makes the folder above a name. If the name is taken, it adds .2, .3 and so on.
func freeName(files vfs.FS, name string) (string, error) {
	if err := makeDir(files, filepath.Dir(name)); err != nil {
		return "", err
	}
	for n, free := 2, name; ; n, free = n+1, fmt.Sprintf("%s.%d", name, n) {
		if _, err := files.Stat(free); errors.Is(err, fs.ErrNotExist) {
			return free, nil
		} else if err != nil {
			return "", err
		}
	}
}

func settleSwaps(files vfs.FS, disk string) error {
	for _, name := range []string{stateDir, blocksDir, historyDir} {
		if err := settleSwap(files, filepath.Join(disk, name)); err != nil {
			return err
		}
	}
	return nil
}

// DropReplaced deletes the damaged parts that [Salvage] has replaced, and the disks that drafts have. Call it
// only once the disk is known to be whole. It first makes that durable.
func (f *Folder) DropReplaced() error {
	replaced := filepath.Join(f.disk, replacedDir)
	if kept, err := hasFiles(f.files, replaced); !kept {
		return err
	}
	if err := cmp.Or(f.State.Sync(), f.Blocks.Sync(), f.History.Sync()); err != nil {
		return err
	}
	return removeTree(f.files, replaced)
}
