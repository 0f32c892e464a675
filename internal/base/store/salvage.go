package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/big"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The store sets these keys of the state when it has gone on past damage. The owner deletes them.
const (
	// KeySuspect means that any key may be missing or out of date, and that those for which
	// [Options.Checked] holds may be wrong.
	KeySuspect = "\x00store/suspect"
	// KeyForgot means that a log has lost records which its mark doesn't bound, or that the state may have
	// gone back with nothing to show it.
	KeyForgot = "\x00store/forgot"
	// KeyGaps means that a log has lost records. Its value is [Bounds] that hold for all that the log of blocks
	// had, or whose key is beyond all that history had.
	KeyGaps = "\x00store/gaps"
)

const newStateDir = stateDir + freshSuffix

// Salvage rebuilds the damaged parts of a closed folder from what can be read, and names them. It is for damage
// that no [BadValue] confines. neededFrom returns the key from which the owner needs the log of history.
func Salvage(dir string, o Options, neededFrom func(state Reader) uint64) (parts []string, err error) {
	defer o.fillIn()()
	held, err := lock(o.FS, dir)
	if err != nil {
		return nil, err
	}
	defer release(held)
	disk := filepath.Join(dir, currentDir)
	if err := checkFormat(o.FS, filepath.Join(disk, formatFile)); err != nil {
		return nil, err
	}
	for _, name := range []string{stateDir, blocksDir, historyDir} {
		if err := settleSwap(o.FS, filepath.Join(disk, name)); err != nil {
			return nil, err
		}
	}
	state, err := openSoundKV(filepath.Join(disk, stateDir), o)
	if errors.Is(err, ErrCorrupt) {
		if err := rebuildIndex(disk, o); err != nil {
			return nil, err
		}
		parts = append(parts, stateDir)
		state, err = openKV(filepath.Join(disk, stateDir), o)
	}
	if err != nil {
		return nil, err
	}
	logs, err := salvageLogs(o, disk, state, neededFrom(state))
	return append(parts, logs...), cmp.Or(err, state.Close())
}

// openSoundKV opens a store, if all of its index can be read.
func openSoundKV(dir string, o Options) (*diskKV, error) {
	s, err := openKV(dir, o)
	if err != nil {
		return nil, err
	}
	// A compaction reads what newer entries hide from a scan.
	if err := s.guard(func() error {
		return cmp.Or(s.entries(nil, nil, func(_, _ []byte) bool { return true }), s.db.CheckLevels(nil))
	}); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func raise(state KV, key string, value ...byte) error {
	var b Batch
	b.Set([]byte(key), value)
	if err := state.Write(&b); err != nil {
		return err
	}
	return state.Sync()
}

// rebuildIndex gives the volumes a new index: what can be read of the old one, and on top of that the latest
// unbroken run of volumes. It is built in a folder of its own, which then takes the old one's place.
func rebuildIndex(disk string, o Options) error {
	files, path := o.FS, func(name string) string { return filepath.Join(disk, name) }
	sizes, start, err := (&volumes{files: files, dir: path(stateDir)}).survivors()
	if err != nil {
		return err
	}
	var synced uint64
	if err := readStamp(files, filepath.Join(path(stateDir), markFile), &synced); err != nil {
		return err
	}
	if err := createKV(path(newStateDir), o); err != nil {
		return err
	}
	if err := cmp.Or(copyIndex(path(stateDir), path(newStateDir), o, sizes, start), createMark(files, path(newStateDir), synced)); err != nil {
		return err
	}
	from, to := volumes{dir: path(stateDir)}, volumes{dir: path(newStateDir)}
	for number := range sizes {
		if err := vfs.LinkOrCopy(files, from.path(number), to.path(number)); err != nil {
			return err
		}
	}
	s, err := openKV(path(newStateDir), o)
	if err != nil {
		return err
	}
	if err := cmp.Or(raise(s, KeySuspect), s.Close()); err != nil {
		return err
	}
	return swapIn(files, path(stateDir))
}

// survivors returns the sizes of the volumes in the folder, and where the latest unbroken run of them starts.
func (vs *volumes) survivors() (sizes map[uint64]uint64, start position, err error) {
	numbers, err := vs.list()
	if err != nil {
		return nil, start, missingIsDamage(err)
	}
	sizes = map[uint64]uint64{}
	for _, number := range numbers {
		info, err := vs.files.Stat(vs.path(number))
		if err != nil {
			return nil, start, err
		}
		sizes[number] = uint64(info.Size())
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		var batch, length, sum uint64
		if readStamp(vs.files, vs.path(number), &batch, &length, &sum) == nil && (start.volume == 0 || start.volume == number+1) {
			start = position{batch - 1, number, 0}
		}
	}
	if start.volume == 0 {
		return nil, start, damage("%s has no volume", vs.dir)
	}
	return sizes, start, nil
}

// copyIndex fills a new index with what can be read of another, as one that ends at start.
func copyIndex(from, to string, o Options, sizes map[uint64]uint64, start position) error {
	b := newBreaker()
	db, err := pebble.Open(to, pebbleOptions(o, b, func() error { return nil }))
	if err != nil {
		return err
	}
	set := func(key, entry []byte) { _ = b.trip(db.Set(key, entry, pebble.NoSync)) }
	options := pebbleOptions(o, newBreaker(), nil)
	options.ReadOnly = true
	old, err := pebble.Open(from, options)
	if err == nil {
		err = readAround(old, func(key, entry []byte) bool {
			if !isReserved(key) {
				set(key, entry)
			}
			return b.err() == nil
		})
		release(old)
	}
	if errors.Is(classify(err), ErrCorrupt) {
		err = nil
	}
	for number, size := range sizes {
		if number < start.volume {
			set(volumeKey(number), stamp(size))
		}
	}
	set([]byte(keyEnd), start.stamp())
	if flushed, flushErr := db.AsyncFlush(); b.trip(flushErr) == nil {
		select {
		case <-flushed:
		case <-b.tripped:
		}
	}
	return cmp.Or(err, b.err(), db.Close(), b.err())
}

// readAround visits an index's entries. It finds the end of each damaged stretch by bisecting the keys.
func readAround(db *pebble.DB, each func(key, entry []byte) bool) error {
	const precision = 96 // bytes of a key
	index := view{source: db}
	for from := []byte(nil); ; {
		last := make([]byte, precision)
		copy(last, from)
		err := index.entries(from, nil, func(key, entry []byte) bool {
			clear(last[copy(last, key):])
			return each(key, entry)
		})
		if !errors.Is(classify(err), ErrCorrupt) {
			return err
		}
		end := bytes.Repeat([]byte{0xff}, precision)
		bad, good, middle := new(big.Int).SetBytes(last), new(big.Int).SetBytes(end), new(big.Int)
		for middle.Rsh(middle.Add(bad, good), 1).Cmp(bad) > 0 {
			if index.entries(middle.FillBytes(last), nil, func(_, _ []byte) bool { return false }) == nil {
				good.Set(middle)
			} else {
				bad.Set(middle)
			}
		}
		if from = good.FillBytes(last); bytes.Equal(from, end) {
			return nil
		}
	}
}
