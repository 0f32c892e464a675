package store

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// salvageLogs replaces each damaged log with one of the records that can be read, and says in the state what is lost.
func salvageLogs(o Options, disk string, state KV, neededFrom uint64) (parts []string, err error) {
	for _, name := range []string{blocksDir, historyDir} {
		dir := filepath.Join(disk, name)
		if err := checkLog(o.FS, dir); err == nil {
			continue
		} else if !errors.Is(err, ErrCorrupt) {
			return parts, err
		}
		parts = append(parts, name)
		if err := replaceLog(o.FS, dir, func(to Log) error {
			if name == historyDir {
				return salvageHistory(readRemains(o.FS, dir), to, state, neededFrom)
			}
			return salvageBlocks(readRemains(o.FS, dir), to, state, o.Genuine)
		}); err != nil {
			return parts, err
		}
	}
	return parts, nil
}

// salvageBlocks keeps a record that was searched for only if it is genuine, and within the bounds.
func salvageBlocks(from remains, to Log, state KV, genuine func(key uint64, record []byte) bool) error {
	return from.salvage(to, state, 0, func(key uint64, data []byte, searched bool) bool {
		return !searched || key <= from.bounds.Key && genuine != nil && genuine(key, data)
	})
}

// salvageHistory keeps the records from a key on, but none that was searched for: nothing shows that it is genuine.
// Keys don't always rise, so those around a gap say nothing of what it held.
func salvageHistory(from remains, to Log, state KV, neededFrom uint64) error {
	return from.salvage(to, state, 1, func(key uint64, _ []byte, searched bool) bool { return !searched && key >= neededFrom })
}

// salvage copies the records to keep. If the mark bounds all that is lost it sets [KeyGaps], to a key that is
// beyond the highest by so much. Otherwise it sets [KeyForgot].
func (r remains) salvage(to Log, state KV, beyond uint64, keep func(key uint64, data []byte, searched bool) bool) error {
	bounds, bounded := r.bounds, r.bounded != extent{}
	if err := r.walk(func(key uint64, data []byte, searched bool) error {
		if !keep(key, data, searched) {
			return nil
		}
		bounds.Key = max(bounds.Key, key)
		return to.Append(key, data)
	}, func(inBounds bool) { bounded = bounded && inBounds }); err != nil {
		return err
	}
	if !bounded {
		return raise(state, KeyForgot)
	}
	bounds.Key += beyond
	return RaiseGaps(state, bounds)
}

// RaiseGaps sets [KeyGaps], to bounds that also hold for any gaps that the owner has yet to hear of.
func RaiseGaps(state KV, bounds Bounds) error {
	earlier, err := state.Get([]byte(KeyGaps))
	if err != nil {
		return err
	}
	return raise(state, KeyGaps, bounds.Max(DecodeBounds(earlier)).Append(nil)...)
}

func checkLog(files vfs.FS, dir string) error {
	l, err := openLog(files, dir, segmentSize)
	if err != nil {
		return err
	}
	return cmp.Or(l.Read(0, func(uint64, []byte) bool { return true }), l.Close())
}

// replaceLog has a log filled beside the one in dir, whose place it then takes. A crash leaves either one, or
// between the renames none, which is damage.
func replaceLog(files vfs.FS, dir string, fill func(Log) error) error {
	fresh, old := dir+".new", dir+".old"
	if err := cmp.Or(files.RemoveAll(fresh), files.RemoveAll(old), makeDir(files, dir)); err != nil {
		return err
	}
	if err := createLog(files, fresh); err != nil {
		return err
	}
	l, err := openLog(files, fresh, segmentSize)
	if err != nil {
		return err
	}
	if err := cmp.Or(fill(l), l.Close()); err != nil {
		return err
	}
	return swapIn(files, fresh, dir, old)
}

// swapIn puts the folder fresh in the place of dir, which goes by way of old.
func swapIn(files vfs.FS, fresh, dir, old string) error {
	if err := files.Rename(dir, old); err != nil {
		return err
	}
	if err := cmp.Or(files.Rename(fresh, dir), syncDir(files, filepath.Dir(dir))); err != nil {
		return err
	}
	return files.RemoveAll(old)
}
