package store

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"quorate/internal/base/birth"
)

// birthmark returns a stamp of a file's [birth.Mark].
func birthmark(path string) ([]byte, error) {
	m, err := birth.Of(path)
	return stampOf(m), err
}

func stampOf(m birth.Mark) []byte {
	if m.Generation == 0 {
		return stamp(m.Inode, m.Born)
	}
	return stamp(m.Inode, m.Born, m.Generation)
}

// isAnothers reports whether a stored birthmark is sound, and not that of a file. Release 0.5.0 stored no generation.
func isAnothers(stored []byte, own birth.Mark) bool {
	m := own
	sound := parseStamp(stored, "", &m.Inode, &m.Born) == nil || parseStamp(stored, "", &m.Inode, &m.Born, &m.Generation) == nil
	return sound && !own.Is(m)
}

// isAnchor reports whether an operator has put a folder on a disk of its own, by a mount or a symbolic link.
func isAnchor(path string) (bool, error) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&fs.ModeSymlink != 0 {
		return err == nil, err
	}
	above, aboveErr := os.Stat(filepath.Dir(path))
	mounted, err := birth.IsMountRoot(path)
	if err := cmp.Or(aboveErr, err); err != nil {
		return false, err
	}
	return mounted || info.Sys().(*syscall.Stat_t).Dev != above.Sys().(*syscall.Stat_t).Dev, nil
}
