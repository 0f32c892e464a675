//go:build !linux

package birth

// statx knows nothing here, so inode and device numbers must do.
func statx(string) (born uint64, mounted bool, err error) { return 0, false, nil }

func generation(string) (uint64, error) { return 0, nil }

// NumbersLast takes every file system here to keep its inode numbers from one mount to the next.
func NumbersLast(string) (bool, error) { return true, nil }

func isOverlay(string) (bool, error) { return false, nil }
