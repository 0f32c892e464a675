package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's manifest lists the index's tables. Pebble takes a bad record in it for its end, and a start then deletes
// the tables that the rest would have listed. So the index is looked at read-only first.

// keyRange is the keys in [from, to]. A nil to means the end.
type keyRange struct{ from, to []byte }

func (r keyRange) has(key []byte) bool {
	return string(key) >= string(r.from) && (r.to == nil || string(key) <= string(r.to))
}

var errTableGone = errors.New("the index lists a table that is not there")

// peekIndex lends an index that changes nothing, with the tables that its manifest lists, by name.
func peekIndex(dir string, o Options, use func(index *view, listed map[string]keyRange) error) error {
	options := pebbleOptions(o, newBreaker(), nil)
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return classify(err)
	}
	defer release(db)
	levels, err := db.SSTables() // it reads nothing, and fails only for that
	if err != nil {
		return fmt.Errorf("%w: %w: %v", ErrCorrupt, errTableGone, err)
	}
	listed := map[string]keyRange{}
	for _, t := range slices.Concat(levels...) {
		listed[fmt.Sprintf("%v.sst", t.BackingSSTNum)] = keyRange{t.Smallest.UserKey, t.Largest.UserKey}
	}
	index := &view{source: db}
	defer index.forget()
	return classify(use(index, listed))
}

// listFiles returns the sorted names of some of a folder's files.
func listFiles(files vfs.FS, dir string, wanted func(name string) bool) ([]string, error) {
	names, err := files.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !wanted(name) })
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return names, missingIsDamage(err)
}

// checkBeforeOpening returns damage unless whatever a start deletes is replaced. That is the write-ahead logs of
// format 1, and the unlisted tables, which a crash may leave too. It reports whether there may be such logs.
func (vs *volumes) checkBeforeOpening(o Options) (logged bool, err error) {
	err = peekIndex(vs.dir, o, func(index *view, listed map[string]keyRange) error {
		end, stored, err := index.end(vs.synced)
		if logged = !stored && o.earlier(); err != nil || !stored {
			return err
		}
		unlisted, err := listFiles(vs.files, vs.dir, func(name string) bool {
			_, known := listed[name]
			return isTable(name) && !known
		})
		if err != nil || len(unlisted) == 0 {
			return err
		}
		if _, err := vs.checkSizes(index, end); err != nil {
			return err
		}
		w := volumeWalk{volumes: vs, at: end, marked: true}
		if w.found, err = vs.survivors(); err != nil {
			return err
		}
		if err := w.run(func(*Batch, position, bool) error { return nil }); err != nil || w.harm.batches == 0 {
			return err
		}
		return damage("the index doesn't list %s, and the volumes can't make up for that", filepath.Join(vs.dir, unlisted[0]))
	})
	return logged, err
}

// manifestIsWhole reports whether the latest manifest can be read to its last byte.
func manifestIsWhole(files vfs.FS, dir string) (bool, error) {
	names, err := listFiles(files, dir, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") })
	if err != nil || len(names) == 0 {
		return false, err
	}
	file, err := files.Open(filepath.Join(dir, names[len(names)-1]))
	if err != nil {
		return false, err
	}
	defer release(file)
	for records := record.NewReader(file, 0); err == nil; {
		var r io.Reader
		if r, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, r)
		}
	}
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, unlessDamage(err)
}

// unlessDamage returns an error of Pebble's, unless it means damage.
func unlessDamage(err error) error {
	if errors.Is(classify(err), ErrCorrupt) {
		return nil
	}
	return err
}
