package access

import (
	"iter"
	"slices"
	"sort"
	"unique"

	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
)

// index has the treasuries that list each key, and the name that each gives it. A group may have a million treasuries
// with hundreds of keys each, but those that were created together are alike. So it keeps runs of them, and each name once.
// No key has an empty list.
type index map[Key]runs

// runs ascend. Those that touch have different names.
type runs []run

// A run is some neighbouring treasuries.
type run struct {
	first, last uint32
	name        unique.Handle[string] // not qualified
}

// search returns the place of the first run that doesn't end before a treasury, and whether it has that treasury.
func (rs runs) search(treasury uint32) (int, bool) {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].last >= treasury })
	return i, i < len(rs) && rs[i].first <= treasury
}

func (rs runs) has(treasury uint32) bool {
	_, found := rs.search(treasury)
	return found
}

// name returns that in a treasury, or "".
func (rs runs) name(treasury uint32) string {
	if i, found := rs.search(treasury); found {
		return rs[i].name.Value()
	}
	return ""
}

// from yields the treasuries from one on.
func (rs runs) from(first uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		i, _ := rs.search(first)
		for _, r := range rs[i:] {
			for n := max(r.first, first); n <= r.last; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// qualify returns "" for no name.
func qualify(treasury uint32, name string) string {
	if name == "" {
		return ""
	}
	return request.Qualify(treasury, name)
}

func (x index) list(key Key, treasury uint32, name string) {
	rs, added := x[key], run{treasury, treasury, unique.Make(name)}
	i, found := rs.search(treasury)
	if found && rs[i].name == added.name {
		return
	} else if found {
		rs = rs.without(treasury)
		i, _ = rs.search(treasury)
	}
	from, to := i, i
	if i > 0 && rs[i-1].last+1 == treasury && rs[i-1].name == added.name {
		from, added.first = i-1, rs[i-1].first
	}
	if i < len(rs) && rs[i].first == treasury+1 && rs[i].name == added.name {
		to, added.last = i+1, rs[i].last
	}
	x[key] = slices.Replace(rs, from, to, added)
}

func (x index) unlist(key Key, treasury uint32) {
	if x[key] = x[key].without(treasury); len(x[key]) == 0 {
		delete(x, key)
	}
}

func (x index) listIf(listed bool, key Key, treasury uint32) {
	if listed {
		x.list(key, treasury, "")
	} else if x[key].has(treasury) {
		x.unlist(key, treasury)
	}
}

func (rs runs) without(treasury uint32) runs {
	i, found := rs.search(treasury)
	invariant.Assert(found, "a treasury's keys have its listing")
	r, left := rs[i], make(runs, 0, 2)
	if r.first < treasury {
		left = append(left, run{r.first, treasury - 1, r.name})
	}
	if treasury < r.last {
		left = append(left, run{treasury + 1, r.last, r.name})
	}
	return slices.Replace(rs, i, i+1, left...)
}

// treasuriesAmong returns the lowest numbers, from one on, that any of the lists has.
func treasuriesAmong(from uint32, limit int, lists ...runs) (numbers []uint32) {
	for _, rs := range lists {
		most := len(numbers) + limit
		for n := range rs.from(from) {
			if len(numbers) == most {
				break
			}
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	return numbers[:min(limit, len(numbers))]
}

// A keyList is kept once, however many treasuries have it. Its zero value is empty.
type keyList struct{ packed unique.Handle[string] }

func listOf(keys []Key) keyList {
	if len(keys) == 0 {
		return keyList{}
	}
	packed := make([]byte, 0, len(keys)*len(Key{}))
	for i := range keys {
		packed = append(packed, keys[i][:]...)
	}
	return keyList{unique.Make(string(packed))}
}

func (l keyList) keys() (keys []Key) {
	if l == (keyList{}) {
		return nil
	}
	for key := range slices.Chunk([]byte(l.packed.Value()), len(Key{})) {
		keys = append(keys, Key(key))
	}
	return keys
}
