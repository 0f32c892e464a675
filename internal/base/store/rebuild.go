package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// rebuilder makes a new index from the tables of a damaged state, and the volumes on top of those. It only reads
// the old folder. The new one shares its volumes, and appends to none of them.
type rebuilder struct {
	Options
	old    *volumes
	found  []survivor
	run    position // see [latestRun]
	tables []*table
	listed bool     // they are those of a whole manifest
	newest position // that any table in the folder reaches
}

// rebuildState builds a state beside the one in dir, whose place it then takes.
func rebuildState(dir string, o Options) (err error) {
	r := rebuilder{Options: o, old: &volumes{files: o.FS, dir: dir}}
	// The state of an earlier format holds facts, and an exact owner can't fetch its own.
	replaceable := o.format == formatVersion && !o.Exact
	if replaceable {
		if err := makeDir(o.FS, dir); err != nil {
			return err
		}
	}
	if r.found, err = r.old.survivors(); err != nil {
		return err
	}
	r.run = latestRun(r.found)
	markErr := readStamp(o.FS, filepath.Join(dir, markFile), &r.old.synced)
	// Without the mark, volumes that have lost their last batches look whole.
	if markErr != nil && (o.Exact || !errors.Is(markErr, ErrCorrupt)) {
		return markErr
	}
	if err := r.chooseTables(); err != nil {
		return err
	} else if len(r.found) == 0 && r.newest.volume == 0 && !replaceable { // as in format 1, whose own logs are not read here
		return damage("%s has no volume", dir)
	}
	if o.Exact {
		if err := r.trustOnlyTheWhole(); err != nil {
			return err
		}
	}
	fresh := &volumes{files: o.FS, dir: dir + freshSuffix}
	if err := createKV(fresh.dir, o); err != nil {
		return err
	}
	w := volumeWalk{volumes: r.old, found: r.found, marked: markErr == nil}
	if err := fillIndex(fresh.dir, o, func(db *pebble.DB) error { return r.fill(db, &w) }); err != nil {
		return err
	}
	if o.Exact {
		if r.lostAny() { // a weak sector, which the survey could read
			return damage("the index of %s has entries that can't be read every time", dir)
		}
		if w.skipTo(r.newest.batch); w.harm.batches > 0 {
			return damage("%s has lost %d of its batches", dir, w.harm.batches)
		}
	} else if err := w.harm.report(o.facts); err != nil {
		return err
	}
	if err := r.addVolumes(fresh, w.at); err != nil {
		return err
	}
	s, err := openKV(fresh.dir, o)
	if err != nil {
		return err
	}
	if o.Exact { // every value must be where the index says
		err = s.Scan(nil, nil, func(_, _ []byte) bool { return true })
	}
	if err := cmp.Or(err, s.guard(s.flushIndex), s.Close()); err != nil {
		return err
	}
	return swapIn(o.FS, fresh.dir, dir)
}

// chooseTables surveys the tables that the manifest lists. If the manifest may have lost some that the volumes can't
// make up for, it takes all that are there.
func (r *rebuilder) chooseTables() error {
	var listed map[string]keyRange
	peekErr := peekIndex(r.old.dir, r.Options, func(_ *view, tables map[string]keyRange) error {
		listed = tables
		return nil
	})
	whole, wholeErr := manifestIsWhole(r.FS, r.old.dir)
	present, err := listFiles(r.FS, r.old.dir, isTable)
	if err := cmp.Or(unlessDamage(peekErr), wholeErr, err); err != nil {
		return err
	}
	var known []*table
	for _, name := range present {
		bounds, isListed := listed[name]
		t := &table{path: filepath.Join(r.old.dir, name), bounds: bounds}
		if err := t.survey(r.Options); err != nil {
			return err
		}
		if r.tables = append(r.tables, t); isListed {
			known = append(known, t)
		}
	}
	if r.newest = endOf(r.tables); len(known) > 0 && (endOf(known).batch >= r.run.batch || endOf(known) == r.newest) {
		r.listed = whole && peekErr == nil
		r.tables = known // the others are unfinished, or were replaced just before a crash
	}
	// A part of a manifest may list tables that were replaced long ago. A whole one doesn't.
	if whole && errors.Is(peekErr, errTableGone) {
		r.tables = append(r.tables, &table{lost: []keyRange{{}}})
	}
	return nil
}

// trustOnlyTheWhole keeps the tables if they are exactly the index. Otherwise the volumes must hold every batch: a table
// that was replaced can bring back a deleted key, and a freed volume's small values are only in the tables.
func (r *rebuilder) trustOnlyTheWhole() error {
	switch {
	case r.listed && !r.lostAny():
	case r.run == position{volume: 1}:
		r.tables = nil
	default:
		return damage("the index of %s has lost entries that its volumes no longer hold", r.old.dir)
	}
	return nil
}

// endOf returns the furthest position that some tables are known to reach.
func endOf(tables []*table) (end position) {
	for _, t := range tables {
		if t.end.batch > end.batch {
			end = t.end
		}
	}
	return end
}

func (r *rebuilder) lostAny() bool {
	return slices.ContainsFunc(r.tables, func(t *table) bool { return len(t.lost) > 0 })
}

// lostAt reports whether the tables may have had a later entry for a key than they show.
func (r *rebuilder) lostAt(key []byte) bool {
	return slices.ContainsFunc(r.tables, func(t *table) bool {
		return slices.ContainsFunc(t.lost, func(lost keyRange) bool { return lost.has(key) })
	})
}

// replayFrom returns the tables' end if they are whole. Otherwise earlier batches may restore what they lost.
func (r *rebuilder) replayFrom() position {
	end := endOf(r.tables)
	if r.lostAny() && r.run.volume > 0 && (r.run.batch < end.batch || r.lostAt([]byte(keyEnd))) {
		return r.run
	}
	return end
}

func (r *rebuilder) checked(key []byte) bool { return r.Checked != nil && r.Checked(key) }

// copyTables gives a new index what the tables hold. It reports whether they are whole, and have [keyGuarded].
func (r *rebuilder) copyTables(db *pebble.DB) (guarded bool, err error) {
	err = mergeTables(r.Options, r.tables, func(key, entry []byte) error {
		guarded = guarded || string(key) == keyGuarded
		// Nobody would notice that a key which is not checked has an old entry, so then it gets none.
		if isReserved(key) || !r.checked(key) && r.lostAt(key) {
			return nil
		}
		return db.Set(key, entry, pebble.NoSync)
	})
	return guarded && r.format == formatTwinMarks && !r.lostAny() && endOf(r.tables) == r.newest, err
}

// fill leaves the walk at the start of a new volume.
func (r *rebuilder) fill(db *pebble.DB, w *volumeWalk) error {
	guarded, err := r.copyTables(db)
	if err != nil {
		return err
	}
	end := endOf(r.tables)
	w.at, w.harm.guarded = r.replayFrom(), guarded
	if err := w.run(func(b *Batch, to position, sound bool) error {
		changes, only := db.NewBatch(), r.checked
		defer release(changes)
		if sound {
			only = nil
		}
		return cmp.Or(addChanges(changes, b, to, only, nil), changes.Commit(pebble.NoSync))
	}); err != nil {
		return err
	}
	w.skipTo(end.batch)
	w.at.volume, w.at.offset = max(w.at.volume, r.newest.volume)+1, 0
	r.found = slices.DeleteFunc(r.found, func(v survivor) bool { return v.size == 0 })
	for _, v := range r.found {
		if err := db.Set(volumeKey(v.number), stamp(v.size), pebble.NoSync); err != nil {
			return err
		}
	}
	return db.Set([]byte(keyEnd), w.at.stamp(), pebble.NoSync)
}

// addVolumes gives a new folder the old volumes, and after them one with an empty batch.
func (r *rebuilder) addVolumes(fresh *volumes, at position) error {
	for _, v := range r.found {
		if err := vfs.LinkOrCopy(r.FS, r.old.path(v.number), fresh.path(v.number)); err != nil {
			return err
		}
		if err := syncFile(r.FS, fresh.path(v.number)); err != nil { // the new mark covers all that was found
			return err
		}
	}
	if err := writeFile(r.FS, fresh.path(at.volume), batchHeader(at.batch+1, nil)); err != nil {
		return err
	}
	return createMark(r.FS, fresh.dir, at.batch+1)
}

// fillIndex lends an index that is new or points into no volume, and then makes it durable.
func fillIndex(dir string, o Options, fill func(*pebble.DB) error) error {
	b := newBreaker()
	options := pebbleOptions(o, b, func() error { return nil })
	// If Open fails after it has replayed a write-ahead log, their collector outlives it, and panics.
	options.DisableTableStats = true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return cmp.Or(b.err(), err)
	}
	if err = fill(db); err == nil {
		err = (&diskKV{db: db, breaker: b}).flushIndex()
	}
	return cmp.Or(b.err(), err, db.Close(), b.err())
}
