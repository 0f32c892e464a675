package room

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Another program can fill the disk to its last byte, and opening a database takes space. So a file holds some back.
// A running program gives up half of it, and a starting one the rest.

// ReserveFile is its name in the folder. Anyone may delete it.
const ReserveFile = "_reserve"

// leastReserved is for a start under load, which writes several log segments however little data there is.
const leastReserved = 32 << 20

// nextReserve returns how large a reserve of this size should now be.
func nextReserve(has int64, r Reading, starting bool) int64 {
	whole := leastReserved + r.Own/(64<<20)<<20 // and a MiB for each 64 of data
	if lack := whole/2 - r.Free; lack > 0 && starting {
		return max(has-lack, 0)
	} else if lack > 0 && r.Level == Full {
		return max(has-lack, min(has, whole/2))
	}
	spare := r.Free - max(whole, 2*r.MinFree) // filling it must not be what makes a disk low
	return max(has, min(whole, r.Size/8, has+spare))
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
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(allocate(f, want), f.Close())
	}
	return nil
}
