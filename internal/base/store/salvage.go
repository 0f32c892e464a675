package store

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Salvage rebuilds the damaged parts of a closed folder from what can be read, and names them. It is for damage
// that no [BadValue] confines. neededFrom returns the key from which the owner needs the log of history.
// What it replaces is kept: see [Folder.DropReplaced].
func Salvage(dir string, o Options, neededFrom func(Facts) uint64) (parts []string, err error) {
	defer o.fillIn()()
	f, err := claim(dir, &o)
	if err != nil {
		return nil, err
	}
	defer release(f)
	if f.disk == "" {
		return nil, nil
	}
	if parts, err = salvageDisk(f.disk, o, neededFrom); err != nil && f.Draft() {
		err = errors.Join(err, f.discardDraft())
	}
	return parts, err
}

func salvageDisk(disk string, o Options, neededFrom func(Facts) uint64) (parts []string, err error) {
	if parts, err = salvageHead(disk, &o); err != nil {
		return nil, err
	}
	if o.facts, err = openSuperblock(o.FS, disk); err != nil {
		return nil, err
	}
	if err := settleSwaps(o.FS, disk); err != nil {
		return nil, err
	}
	state, err := openSoundKV(filepath.Join(disk, stateDir), o)
	if errors.Is(err, ErrCorrupt) {
		if err := rebuildState(filepath.Join(disk, stateDir), o); err != nil {
			return nil, err
		}
		parts = append(parts, stateDir)
		state, err = openKV(filepath.Join(disk, stateDir), o)
	}
	if err != nil {
		return nil, err
	}
	if o.format < formatVersion {
		err = liftFacts(state, o.facts)
	}
	if err := cmp.Or(err, state.Close()); err != nil {
		return nil, err
	}
	logs, err := salvageLogs(o, disk, neededFrom(o.facts))
	return append(parts, logs...), err
}

// salvageHead replaces the format's file if that is lost, and sets o.format. It replaces only a ledger node's
// superblock, which has no fact that matters. A signer without its own doesn't even know its era.
func salvageHead(disk string, o *Options) (parts []string, err error) {
	format, err := formatOf(o.FS, disk)
	if errors.Is(err, ErrCorrupt) {
		parts, err = append(parts, formatFile), writeFormat(o.FS, disk, format)
	}
	if err != nil {
		return nil, err
	}
	o.format = format
	if _, err = readSuperblock(o.FS, disk); errors.Is(err, ErrCorrupt) && o.Owner.Kind == Ledger {
		parts, err = append(parts, "superblock"), createSuperblock(o.FS, disk, Changes{factOwner: o.Owner.encode()})
	}
	return parts, err
}

// openSoundKV opens a store, if all of its index can be read.
func openSoundKV(dir string, o Options) (*diskKV, error) {
	// No scan reads a table's filter.
	if err := peekIndex(dir, o, func(_ *view, listed map[string]keyRange) (err error) {
		for name := range listed {
			err = cmp.Or(err, useTable(o, filepath.Join(dir, name), func(r *sstable.Reader, _ *probedFile) error { return r.ValidateBlockChecksums() }))
		}
		return err
	}); err != nil {
		return nil, err
	}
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
