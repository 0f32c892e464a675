package host

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// makeForOwner has root make a missing folder for the service's user. That is whoever may read a file such as the key: its
// owner, or else the user who is named like its group.
func makeForOwner(data, keyFile string) error {
	if _, err := os.Lstat(data); os.Geteuid() != 0 || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	key, err := os.Stat(keyFile)
	if err != nil {
		return err
	}
	uid, gid := int(ownerOf(key).Uid), int(ownerOf(key).Gid)
	if err := cmp.Or(makePassable(filepath.Dir(filepath.Clean(data))), os.Mkdir(data, 0o700)); err != nil {
		return err
	}
	return os.Lchown(data, cmp.Or(uid, userNamedLike(gid)), gid)
}

// makePassable makes the missing folders of a path so that anyone may pass through them, whatever the umask.
func makePassable(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := cmp.Or(makePassable(filepath.Dir(dir)), os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

// userNamedLike returns root if a group has no user of its name.
func userNamedLike(gid int) (uid int) {
	if group, err := user.LookupGroupId(strconv.Itoa(gid)); err == nil {
		if u, err := user.Lookup(group.Name); err == nil {
			uid, _ = strconv.Atoi(u.Uid)
		}
	}
	return uid
}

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
