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

// A disk, or a part of one, is never rebuilt in place. Its successor is built beside it. After a crash the names
// say how far the swap got. The next start finishes it if it was [committed], and drops it if not.
const (
	freshSuffix = ".new"   // unfinished, and deleted after a crash
	readySuffix = ".ready" // the finished successor
	oldSuffix   = ".old"   // all that the folder held before. It may have something that its successor lacks, so it is kept.
	replacedDir = "replaced"
	// discardFile is all that the old name holds, if the folder's contents are not to be kept.
	discardFile = "DISCARD"
)

// swapIn puts a finished folder, which lies beside dir, in the place of dir.
func swapIn(files vfs.FS, finished, dir string) error { return swap(files, finished, dir, moveOut) }

// swap has retire make the old name, which commits it.
func swap(files vfs.FS, finished, dir string, retire func(files vfs.FS, dir string) error) error {
	if err := files.Rename(finished, dir+readySuffix); err != nil {
		return err
	}
	if err := syncDir(files, filepath.Dir(dir)); err != nil {
		return err
	}
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		if err := retire(files, dir); err != nil {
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

// committed reports whether dir has a successor that must take its place, given the names beside it. That is so only
// once no release can run on the old contents, or finishing the swap would undo whatever one has done since.
func committed(files vfs.FS, dir string, names []string) (bool, error) {
	there := func(suffix string) bool { return slices.Contains(names, filepath.Base(dir)+suffix) }
	if !there(readySuffix) || !there("") || !there(oldSuffix) {
		return there(readySuffix) && !there(""), nil
	}
	if format, err := readFormat(files, filepath.Join(dir, formatFile)); err != nil || format >= formatVersion {
		return true, unlessDamage(err)
	}
	return false, nil // [moveOut] has yet to shut the earlier release out
}

func stepSwap(files vfs.FS, dir string) (done bool, err error) {
	names, err := files.List(filepath.Dir(dir))
	there := func(suffix string) bool { return slices.Contains(names, filepath.Base(dir)+suffix) }
	finish, commitErr := committed(files, dir, names)
	switch err := cmp.Or(err, commitErr); {
	case err != nil:
		return false, err
	case !there("") && there(freshSuffix) && there(oldSuffix): // an earlier release died between its two renames
		return false, files.Rename(dir+oldSuffix, dir)
	case there(freshSuffix):
		return false, files.RemoveAll(dir + freshSuffix)
	case there(readySuffix) && !there(""):
		return false, files.Rename(dir+readySuffix, dir)
	case there(readySuffix) && !finish:
		return false, files.Rename(dir+readySuffix, dir+freshSuffix)
	case there(readySuffix):
		return false, refill(files, dir)
	case there(oldSuffix):
		return false, keepOld(files, dir)
	}
	return true, nil
}

// mustStay reports whether a folder can't be renamed to make way for its successor. A disk that is being replaced
// can't: after a death between the two renames, an earlier release would find none, and start empty.
func mustStay(files vfs.FS, dir string) (bool, error) {
	if filepath.Base(dir) == currentDir {
		used, usedErr := hasFiles(files, dir)
		replaced, err := hasFiles(files, dir+readySuffix)
		if err := cmp.Or(usedErr, err); used && replaced || err != nil {
			return true, err
		}
	}
	return anchored(files, dir)
}

// moveOut gives what a folder holds the old name. One that must stay is left for [refill]. If that is an earlier
// release's disk, it gets a format which that release refuses.
func moveOut(files vfs.FS, dir string) error {
	if stays, err := mustStay(files, dir); err != nil {
		return err
	} else if !stays {
		return files.Rename(dir, dir+oldSuffix)
	}
	if err := cloneTree(files, dir, dir+freshSuffix, allSealed); err != nil {
		return err
	}
	if err := files.Rename(dir+freshSuffix, dir+oldSuffix); err != nil {
		return err
	}
	if format, _ := readFormat(files, filepath.Join(dir, formatFile)); format == formatVersion || filepath.Base(dir) != currentDir {
		return nil
	}
	if err := syncDir(files, filepath.Dir(dir)); err != nil {
		return err
	}
	return writeFormat(files, dir, formatVersion)
}

// giveUp is like [moveOut] for a disk of this format that is not to be kept. It leaves that for [refill].
func giveUp(files vfs.FS, dir string) error {
	if err := files.MkdirAll(dir+freshSuffix, 0o700); err != nil { // only its next name has to last
		return err
	}
	if err := writeFile(files, filepath.Join(dir+freshSuffix, discardFile), nil); err != nil {
		return err
	}
	return files.Rename(dir+freshSuffix, dir+oldSuffix)
}

// refill gives a folder its successor's files. The successor stays whole until all are there, so this can start over.
// The format's file is replaced, never removed, since an earlier release would repair half a disk that lacks it.
func refill(files vfs.FS, dir string) error {
	coming, _, err := children(files, dir+readySuffix)
	if err != nil {
		return err
	}
	if err := emptyTree(files, dir, slices.DeleteFunc(coming, func(name string) bool { return name != formatFile })...); err != nil {
		return err
	}
	if err := cloneTree(files, dir+readySuffix, dir, allSealed); err != nil {
		return err
	}
	return files.Rename(dir+readySuffix, dir+freshSuffix)
}

// keptName returns where the old contents of dir go. [Folder.DropReplaced] finds those that were replaced.
func keptName(files vfs.FS, dir string) (string, error) {
	beside := filepath.Join(filepath.Dir(dir), replacedDir, filepath.Base(dir))
	if filepath.Base(dir) != currentDir {
		return beside, nil
	}
	if replaced, err := hasFiles(files, dir); !replaced { // it was set aside
		return filepath.Join(filepath.Dir(dir), damagedDir), err
	}
	if own, err := isAnchorIn(files, dir); own || err != nil { // its file system may have no room for two disks
		return beside, err
	}
	return filepath.Join(dir, replacedDir, currentDir), nil
}

func keepOld(files vfs.FS, dir string) error {
	if _, err := files.Stat(filepath.Join(dir+oldSuffix, discardFile)); err == nil {
		return files.Rename(dir+oldSuffix, dir+freshSuffix)
	}
	name, err := keptName(files, dir)
	if err == nil {
		name, err = freeName(files, name)
	}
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
	return errors.Join(f.drop(filepath.Join(f.disk, replacedDir)), f.drop(filepath.Join(f.dir, replacedDir)))
}

func (f *Folder) drop(replaced string) error {
	if kept, err := hasFiles(f.files, replaced); !kept {
		return err
	}
	if err := cmp.Or(f.State.Sync(), f.Blocks.Sync(), f.History.Sync()); err != nil {
		return err
	}
	return removeTree(f.files, replaced)
}
