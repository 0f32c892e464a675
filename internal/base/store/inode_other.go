//go:build !linux

package store

// birthOf knows nothing here, so inode and device numbers must do.
func birthOf(string) (born uint64, mounted bool, err error) { return 0, false, nil }
