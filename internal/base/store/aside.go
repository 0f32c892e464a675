package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetAside moves the disk of a closed folder to dir/damaged, or to damaged.2 and so on if that is taken.
// Only an operator deletes those. The next [Open] finds an empty disk.
func SetAside(dir string) error { return setAside(sectorAware{vfs.Default}, dir) }

func setAside(files vfs.FS, dir string) error {
	held, err := lock(files, dir)
	if err != nil {
		return err
	}
	defer release(held)
	return emptyDisk(files, DiskDir(dir))
}

// emptyDisk needs the folder's lock.
func emptyDisk(files vfs.FS, disk string) error {
	if err := settleSwap(files, disk); err != nil {
		return err
	}
	if used, err := hasFiles(files, disk); !used {
		return err
	}
	if err := files.MkdirAll(disk+freshSuffix, 0o700); err != nil {
		return err
	}
	return swapIn(files, disk+freshSuffix, disk)
}

// WasSetAside reports whether a folder holds a disk that [SetAside] has moved.
func WasSetAside(dir string) (bool, error) {
	_, folders, err := children(vfs.Default, dir)
	for _, name := range folders {
		if strings.HasPrefix(name, damagedDir) || name == currentDir+oldSuffix {
			if used, err := hasFiles(vfs.Default, filepath.Join(dir, name)); used || err != nil {
				return used, err
			}
		}
	}
	return false, err
}

// ReadAside opens each disk that was set aside in a closed folder, but for those of earlier formats.
func ReadAside(dir string, o Options, read func(path string, disk Disk) error) error {
	defer o.fillIn()()
	held, err := lock(o.FS, dir)
	if err != nil {
		return err
	}
	defer release(held)
	_, folders, err := children(o.FS, dir)
	for _, name := range folders {
		if path := filepath.Join(dir, name); strings.HasPrefix(name, damagedDir) {
			if err := readAside(path, o, read); err != nil {
				return fmt.Errorf("open %s: %w", path, err)
			}
		}
	}
	return err
}

// readAside leaves the seals alone, since they are true only of a disk in its place.
func readAside(path string, o Options, read func(path string, disk Disk) error) (err error) {
	if used, err := hasFiles(o.FS, path); !used {
		return err
	}
	if o.format, err = formatOf(o.FS, path); err != nil || o.format < formatVersion {
		return err
	}
	facts, err := openSuperblock(o.FS, path)
	if err != nil {
		return err
	}
	f := &Folder{Disk: Disk{Facts: facts}, files: o.FS, disk: path}
	o.facts, f.parts = facts, append(f.parts, facts)
	if err = o.Owner.mayUse(ownerIn(facts)); err == nil {
		err = f.openParts(o)
	}
	if err == nil {
		err = read(path, f.Disk)
	}
	return errors.Join(err, f.closeDisk())
}

// TakeBack undoes [SetAside] for a disk that [ReadAside] has shown. The present disk must pass o.Accept, and is set
// aside in turn. After a crash the disk is still where it was, or in its place, or both.
func TakeBack(dir string, o Options, aside string) error {
	f, err := Open(dir, o)
	if err != nil {
		return err
	}
	defer release(f)
	if err := f.closeDisk(); err != nil {
		return err
	}
	if err := emptyDisk(f.files, f.disk); err != nil {
		return err
	}
	if err := moveIn(f.files, aside, f.disk); err != nil {
		return err
	}
	return syncDir(f.files, dir)
}

// moveIn moves the files by the same means as [moveOut] did, so that the disk doesn't pass for a copy.
func moveIn(files vfs.FS, aside, empty string) error {
	fixed, asideErr := anchored(files, aside)
	stays, err := anchored(files, empty)
	if err := errors.Join(asideErr, err); err != nil {
		return err
	}
	if !fixed && !stays {
		if err := files.RemoveAll(empty); err != nil {
			return err
		}
		return files.Rename(aside, empty)
	}
	if err := cloneTree(files, aside, empty+freshSuffix, allSealed); err != nil {
		return err
	}
	if err := swapIn(files, empty+freshSuffix, empty); err != nil {
		return err
	}
	return removeTree(files, aside)
}
