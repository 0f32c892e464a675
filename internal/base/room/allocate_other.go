//go:build !linux

package room

import (
	"crypto/rand"
	"io"
	"os"
)

func allocate(f *os.File, size int64) error {
	_, err := io.CopyN(f, rand.Reader, size)
	return err
}
