package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// flipBits damages the victims' stored state, as a failing disk would: silently, and whether or not they
// are running. Some other signer must be left whole, since nothing says which segments are hit.
func (f *faults) flipBits(victims []int) {
	if !f.current {
		return // earlier releases set the whole disk aside, which is more than the fault model allows
	}
	f.each("flip bits", victims, func(node int) error {
		volumes, err := filepath.Glob(filepath.Join(f.cluster.data(node), "*", "current", "state", "*.volume"))
		if err != nil || len(volumes) == 0 {
			return errors.Join(err, fmt.Errorf("signer %d has no state/*.volume", node))
		}
		for range f.flips {
			// A running signer may have deleted the volume since.
			if e := f.flipBit(volumes[f.random.IntN(len(volumes))]); !errors.Is(e, fs.ErrNotExist) {
				err = errors.Join(err, e)
			}
		}
		return err
	})
}

func (f *faults) flipBit(path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at, b := int64(f.random.Float64()*float64(info.Size())), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	b[0] ^= 1 << f.random.IntN(8)
	_, err = file.WriteAt(b, at)
	return err
}

// checkNothingSetAside fails the run if a signer gave up its data. No fault of a run is a reason to, and
// the signer's answers would not show that it has derived another state than its peers.
func (f *faults) checkNothingSetAside() {
	for signer := range signers {
		found, err := filepath.Glob(filepath.Join(f.cluster.data(signer), "*", "damaged"))
		if f.must(err); len(found) > 0 {
			f.must(fmt.Errorf("signer %d has set its data aside; see %s", signer, f.cluster.logs))
		}
	}
}
