package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// reserveRoom allocates space beyond a file's end. Ask [hasRoom] whether it worked, since some file systems only pretend.
func reserveRoom(file *os.File) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, sealRoom)
}
