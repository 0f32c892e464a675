package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// reserve tries to allocate space for a file, without making it longer.
func reserve(file *os.File, size int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
}
