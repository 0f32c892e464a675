package checkpoint

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Checked reports whether [Audit] would notice that a key or its value is wrong.
func Checked(key []byte) bool {
	name := string(key)
	return name >= FirstKey && len(name) <= MaxKey || name == keyStatus || strings.HasPrefix(name, prefixManifest) || strings.HasPrefix(name, prefixHint)
}

// Audit reads all of a state in which anything may be wrong, and lists the segments that don't match the manifest.
// Unless the manifest has the certified summary, the state becomes [Partial], for a copy to complete. It then
// keeps even the pages that the manifest doesn't list.
func Audit(disk store.KV, certified Summary) error {
	var batch store.Batch
	manifest, ids, err := listedSegments(disk, &batch)
	if err != nil {
		return err
	}
	_, err = ReadSettled(disk)
	if err != nil { // it can't tell an absent segment from a lost one, but a copy will
		batch.Set([]byte(keyOmitted), everything().encode())
	}
	whole := certified != (Summary{}) && manifest.Summary() == certified && err == nil
	if !whole {
		setStatus(&batch, Partial, nil)
	}
	discard(&batch)
	batch.DeleteRange([]byte(prefixDamaged), endOf(prefixDamaged))
	if err := heldSegments(disk, ids); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		listed := manifest.get(id)
		harm, err := inspect(disk, listed)
		if err == nil && listed.Size == 0 && !whole {
			listed, _, err = foundSegment(disk, id)
			if storeEntry(&batch, prefixManifest, listed); harm == Wrong {
				harm = Unharmed
			}
		}
		if err == nil && listed.Size == 0 {
			err = replace(disk, &batch, listed, nil)
		} else if harm != Unharmed {
			storeHarm(&batch, id, Wrong)
		}
		if err != nil {
			return err
		}
	}
	return disk.Write(&batch)
}

// Relist mends the manifest from the pages, if that gives it the wanted summary. It first adds the segments that
// are not listed, and then tries all as they are found.
func Relist(disk store.KV, want Summary) error {
	var batch store.Batch
	manifest, ids, err := listedSegments(disk, &batch)
	if err != nil || manifest.Summary() == want {
		return err
	}
	if err := heldSegments(disk, ids); err != nil {
		return err
	}
	settled, _ := ReadSettled(disk) // without it the summary won't match
	for _, unlisted := range []bool{true, false} {
		for _, id := range slices.Sorted(maps.Keys(ids)) {
			listed := manifest.get(id)
			if unlisted != (listed.Size == 0) {
				continue
			}
			if found, readable, err := foundSegment(disk, id); err != nil {
				return err
			} else if readable && found != listed && (found.Size > 0 || !settled.Covers(id)) {
				manifest.set(found)
				storeEntry(&batch, prefixManifest, found)
			}
		}
		if manifest.Summary() == want {
			return disk.Write(&batch)
		}
	}
	return nil
}

// listedSegments reads the manifest and its ids, and adds to b the deletion of malformed entries.
func listedSegments(disk store.Reader, b *store.Batch) (*Manifest, map[string]bool, error) {
	manifest, ids := new(Manifest), map[string]bool{}
	err := scanPrefix(disk, prefixManifest, func(id string, entry []byte) {
		r := codec.NewReader(entry)
		if s := readEntry(r); r.Close() == nil && s.ID == id && wellFormed(id) && s.Size > 0 {
			manifest.set(s)
			ids[id] = true
		} else {
			b.Delete([]byte(prefixManifest + id))
		}
	})
	return manifest, ids, err
}

func wellFormed(id string) bool {
	own, ok := SegmentID([]byte(id))
	return ok && own == id
}

// heldSegments adds the ids of the segments of which the disk holds any page.
func heldSegments(disk store.Reader, ids map[string]bool) error {
	note := func(key, _ []byte) bool {
		if id, ok := SegmentID(key); ok {
			ids[id] = true
		}
		return true
	}
	for from := []byte(FirstKey); ; {
		err := disk.Scan(from, nil, note)
		bad, ok := errors.AsType[*store.BadValue](err)
		if !ok {
			return err
		}
		note(bad.Key, nil)
		from = append(slices.Clone(bad.Key), 0)
	}
}
