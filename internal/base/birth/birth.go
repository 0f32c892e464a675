// Package birth tells a file or a folder from its copies.
package birth

import (
	"os"
	"syscall"
)

// A Mark lasts through a rename, a change of owner or mode, and a new link to the file, and no program that copies files
// can set it. It leaves out the device, whose number can change at a reboot. An image of a file system keeps it.
type Mark struct {
	Inode uint64
	Born  uint64 // in nanoseconds; zero if the file system keeps no such time
	// Generation then stands in for it, if there is one. An inode's number alone is soon given to another file.
	Generation uint64
	// Renumbered says that Born alone counts. Overlayfs may number its folders anew at each mount.
	Renumbered bool
}

// Is reports whether an earlier mark was of the same file.
func (m Mark) Is(was Mark) bool {
	return (m.Inode == was.Inode || m.Renumbered) && m.Born == was.Born && m.Generation == was.Generation
}

// Of returns the mark of the file or folder at a path.
func Of(path string) (Mark, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Mark{}, err
	}
	m := Mark{Inode: info.Sys().(*syscall.Stat_t).Ino}
	if m.Born, _, err = statx(path); err == nil && m.Born == 0 {
		m.Generation, err = generation(path)
	} else if err == nil && info.IsDir() {
		m.Renumbered, err = isOverlay(path)
	}
	return m, err
}

// IsMountRoot reports whether the kernel says that something is mounted at a path.
func IsMountRoot(path string) (bool, error) {
	_, mounted, err := statx(path)
	return mounted, err
}
