package store

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// salvageLogs replaces each damaged log with one of the records that can be read, and says in the facts what is lost.
func salvageLogs(o Options, disk string, neededFrom uint64) (parts []string, err error) {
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
				return salvageHistory(readRemains(o, dir), to, o.facts, neededFrom)
			}
			return salvageBlocks(readRemains(o, dir), to, o.facts, o)
		}); err != nil {
			return parts, err
		}
	}
	return parts, nil
}

// salvageBlocks keeps a record that was searched for only if it is genuine, and within the bounds.
func salvageBlocks(from remains, to Log, facts Facts, o Options) error {
	own := func(data []byte) bool { return o.Own == nil || o.Own(data) }
	return from.salvage(to, facts, 0, own, func(key uint64, data []byte, searched bool) bool {
		return !searched || key <= from.bounds.Key && o.Genuine != nil && o.Genuine(key, data)
	})
}

// salvageHistory keeps the records from a key on, but none that was searched for: nothing shows that it is genuine.
// Keys don't always rise, so those around a gap say nothing of what it held.
func salvageHistory(from remains, to Log, facts Facts, neededFrom uint64) error {
	own := func([]byte) bool { return false }
	return from.salvage(to, facts, 1, own, func(key uint64, _ []byte, searched bool) bool { return !searched && key >= neededFrom })
}

// salvage copies the records to keep. It sets [Gaps], to a key that is beyond the highest known by so much.
// Unless the mark bounds all that is lost, it sets [Forgot] first.
//
// The copy gets a note too, since it may be damaged in turn before the owner has made one. The old note may not hold
// for the owner's records beyond the old mark.
func (r remains) salvage(
	to Log, facts Facts, beyond uint64, own func(data []byte) bool, keep func(key uint64, data []byte, searched bool) bool,
) error {
	bounds, bounded := r.bounds, r.bounded != extent{}
	if err := r.walkWithCopies(func(key uint64, data []byte, searched bool) error {
		if !keep(key, data, searched) {
			return nil
		}
		if bounds.Key = max(bounds.Key, key); key > bounds.Note && own(data) {
			bounds.Note = key
		}
		return to.Append(key, data)
	}, func(inBounds bool) { bounded = bounded && inBounds }); err != nil {
		return err
	}
	if bounded {
		to.Note(bounds.Note)
	} else if err := facts.Put(Changes{Forgot: {}}); err != nil {
		return err
	}
	bounds.Key += beyond
	return RaiseGaps(facts, bounds)
}

func checkLog(files vfs.FS, dir string) error {
	l, err := openLog(files, dir, segmentSize)
	if err != nil {
		return err
	}
	return cmp.Or(l.Read(0, func(uint64, []byte) bool { return true }), l.Close())
}

// replaceLog has a log filled beside the one in dir, whose place it then takes.
func replaceLog(files vfs.FS, dir string, fill func(Log) error) error {
	fresh := dir + freshSuffix
	if err := makeDir(files, dir); err != nil {
		return err
	}
	if err := createLog(files, fresh); err != nil {
		return err
	}
	l, err := openLog(files, fresh, segmentSize)
	if err != nil {
		return err
	}
	l.copies.wanted = keepsCopies(dir)
	l.packer.off = true // a pack would hold many rounds, and one flipped bit take them all
	if err := cmp.Or(fill(l), l.Close()); err != nil {
		return err
	}
	return swapIn(files, fresh, dir)
}
