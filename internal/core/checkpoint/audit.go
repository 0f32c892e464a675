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
// Unless the manifest has the certified summary, the state becomes [Partial], for a copy to complete.
func Audit(disk store.KV, certified Summary) error {
	var batch store.Batch
	manifest, ids := new(Manifest), map[string]bool{}
	err := scanPrefix(disk, prefixManifest, func(id string, entry []byte) {
		r := codec.NewReader(entry)
		if s := readEntry(r); r.Close() == nil && s.ID == id && wellFormed(id) && s.Size > 0 {
			manifest.set(s)
			ids[id] = true
		} else {
			batch.Delete([]byte(prefixManifest + id))
		}
	})
	if err != nil {
		return err
	}
	if certified == (Summary{}) || manifest.Summary() != certified {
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
