package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// children returns the names of a folder's files and folders. A folder that is not there has none.
// A file system's own lost+found is left out.
func children(files vfs.FS, dir string) (plain, folders []string, err error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		switch info, err := files.Stat(filepath.Join(dir, name)); {
		case name == "lost+found" || errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, nil, err
		case info.IsDir():
			folders = append(folders, name)
		default:
			plain = append(plain, name)
		}
	}
	return plain, folders, err
}

// anyFolder reports whether a test holds for dir, or for a folder under it. The test also gets the folder's files.
func anyFolder(files vfs.FS, dir string, test func(dir string, plain []string) (bool, error)) (bool, error) {
	plain, folders, err := children(files, dir)
	if err != nil {
		return false, err
	}
	holds, err := test(dir, plain)
	for i := 0; i < len(folders) && !holds && err == nil; i++ {
		holds, err = anyFolder(files, filepath.Join(dir, folders[i]), test)
	}
	return holds, err
}

func hasFiles(files vfs.FS, dir string) (bool, error) {
	return anyFolder(files, dir, func(_ string, plain []string) (bool, error) { return len(plain) > 0, nil })
}

// anchored reports whether a folder is or holds an anchor: see [isAnchor]. A rename would then fail, or carry
// the operator's disk off to another name.
func anchored(files vfs.FS, dir string) (bool, error) {
	return anyFolder(files, dir, func(dir string, _ []string) (bool, error) { return isAnchorIn(files, dir) })
}

func isAnchorIn(files vfs.FS, dir string) (bool, error) {
	if !isSystem(files) && !isSystem(vfs.Root(files)) {
		return false, nil
	}
	return isAnchor(dir)
}

// checkLinks refuses a disk of which a part is a link to nowhere. That part is probably sound and only not mounted,
// so to treat it as damage would set the rest aside for nothing.
func checkLinks(files vfs.FS, disk string) error {
	for _, part := range []string{"", stateDir, blocksDir, historyDir} {
		path := filepath.Join(disk, part)
		if _, err := files.Stat(path); errors.Is(err, fs.ErrNotExist) && isSystem(files) {
			if target, err := os.Readlink(path); err == nil {
				return fmt.Errorf("%s is a link to %s, which is not there; mount that disk, or make that folder if it is lost", path, target)
			}
		}
	}
	return nil
}

// cloneTree durably gives one folder all that another has, by [cloneFile].
func cloneTree(files vfs.FS, from, to string, sealed func(path string) bool) error {
	plain, folders, err := children(files, from)
	if err := cmp.Or(err, files.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range plain {
		if err := cloneFile(files, filepath.Join(from, name), filepath.Join(to, name), sealed(filepath.Join(from, name))); err != nil {
			return err
		}
	}
	for _, name := range folders {
		if err := cloneTree(files, filepath.Join(from, name), filepath.Join(to, name), sealed); err != nil {
			return err
		}
	}
	return syncDir(files, to)
}

func allSealed(string) bool { return true }

// cloneFile makes a hard link, if the file is never written again and the file system allows. Otherwise it
// copies what can be read.
func cloneFile(files vfs.FS, from, to string, sealed bool) error {
	if sealed && files.Link(from, to) == nil {
		return nil
	}
	content, err := readFile(files, from)
	if err != nil {
		return err
	}
	return writeFile(files, to, content)
}

// emptyTree durably removes all under a folder, but the anchors, the way to them, and the files named.
func emptyTree(files vfs.FS, dir string, spared ...string) error {
	plain, folders, err := children(files, dir)
	for _, name := range plain {
		if !slices.Contains(spared, name) {
			err = cmp.Or(err, files.Remove(filepath.Join(dir, name)))
		}
	}
	for _, name := range folders {
		err = cmp.Or(err, removeTree(files, filepath.Join(dir, name)))
	}
	return cmp.Or(err, syncDir(files, dir))
}

// removeTree removes a folder, or empties it if it is anchored.
func removeTree(files vfs.FS, dir string) error {
	if stays, err := anchored(files, dir); err != nil {
		return err
	} else if stays {
		return emptyTree(files, dir)
	}
	return files.RemoveAll(dir)
}
