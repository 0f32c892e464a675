package room

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Another program can fill the disk to its last byte, and opening a database takes space. So a file holds some back.
// A running program gives up half of it, and a starting one the rest.

// ReserveFile is its name in the folder. Anyone may delete it.
const ReserveFile = "_reserve"

const (
	mostReserved, leastReserved = 64 << 20, 2 << 20
	reserveStep                 = 1 << 20
)

// reserveFor returns the size of a whole reserve. What a start writes grows with the data, up to a few write buffers.
func reserveFor(s Space) int64 {
	return min(leastReserved+s.Own/4, mostReserved, s.Size/16) / reserveStep * reserveStep
}

// nextReserve returns how large a reserve of this size should now be.
func nextReserve(has int64, r Reading, starting bool) int64 {
	whole := reserveFor(r.Space)
	lack := max(whole/2-r.Free, 0)
	switch {
	case r.Level != Full:
		return max(has, min(whole, has+r.Free-reopensAt(r.MinFree)))
	case starting:
		return max(has-lack, 0)
	case lack > 0:
		return max(has-lack, min(has, whole/2))
	}
	return max(has, min(whole, has+r.Free-whole))
}

func adjustReserve(dir string, r Reading, starting bool) error {
	path, has := filepath.Join(dir, ReserveFile), int64(0)
	if info, err := os.Stat(path); err == nil {
		has = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch want := nextReserve(has, r, starting); {
	case want < has:
		return os.Truncate(path, want)
	case want > has:
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyN(f, rand.Reader, want-has) // zeros would take no space on a disk that compresses
		return errors.Join(err, f.Close())
	}
	return nil
}
