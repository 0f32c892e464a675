package store

import "path/filepath"

// DiskDir returns where the disk of a data folder lies. A file that its owner keeps there is set aside with it.
func DiskDir(dir string) string { return filepath.Join(dir, currentDir) }
