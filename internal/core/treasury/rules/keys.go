package rules

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// keys binds each requester's key to one name for ever. Ids belong to a name, so under another the
// key's old batches would all be new, and paid again.
//
// Plan 1 had no such rule, and kept no record of a key's names but the charter. What can still be
// told of them was worked out once, when that plan ended.
type keys struct {
	bound map[[32]byte]binding

	lastOld uint64        // the last request that was recorded under plan 1
	former  map[int][]int // by name: the other names that the charter gives its keys
	retired []int         // the names that had left the policy by then
}

type binding struct {
	name   int
	steady bool // the charter and the last policy of plan 1 both list the key under this name; only handover files use it
}

// bindKeys gives the policy's new keys their names.
func (b *Book) bindKeys() {
	for _, r := range b.policy.Requesters {
		if _, known := b.keys.bound[[32]byte(r.Key)]; !known {
			name, _ := b.find(r.Name)
			b.keys.bound[[32]byte(r.Key)] = binding{name: name}
		}
	}
}

// Lists reports whether the policy lists the key that signed a request. The zero key stands for one that
// was not recorded, and so for all that the requester has ever had.
func (b *Book) Lists(requester int, key [32]byte) bool {
	if key == [32]byte{} {
		return requester < len(b.intact) && b.intact[requester]
	}
	_, bound := b.keys.bound[key]
	return bound && !b.lapsed[key]
}

// indexKeys prepares [Book.Lists].
func (b *Book) indexKeys() {
	listed := map[[32]byte]bool{}
	b.lapsed, b.intact = nil, make([]bool, max(len(b.names), 1))
	for _, r := range b.policy.Requesters {
		name, _ := b.find(r.Name)
		listed[[32]byte(r.Key)], b.intact[name] = true, true
	}
	if len(listed) < len(b.keys.bound) {
		b.lapsed = map[[32]byte]bool{}
	}
	for key, bound := range b.keys.bound {
		if !listed[key] {
			b.lapsed[key], b.intact[bound.name] = true, false
		}
	}
	for _, r := range b.charter.Policy.Requesters { // plan 1 may have moved the key to another name since
		if name, _ := b.find(r.Name); !listed[[32]byte(r.Key)] {
			b.intact[name] = false
		}
	}
}

// renames reports whether the policy lists a bound key under another name.
func (k *keys) renames(p *charter.Policy, names []string) bool {
	return slices.ContainsFunc(p.Requesters, func(r charter.Requester) bool {
		held, known := k.bound[[32]byte(r.Key)]
		return known && names[held.name] != r.Name
	})
}

func (k *keys) append(dst []byte, names int) []byte {
	dst = codec.AppendInt(binary.AppendUvarint(dst, k.lastOld), len(k.bound))
	for _, key := range slices.SortedFunc(maps.Keys(k.bound), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		dst = codec.AppendBool(codec.AppendInt(append(dst, key[:]...), k.bound[key].name), k.bound[key].steady)
	}
	for name := range names {
		dst = appendNames(dst, k.former[name])
	}
	return appendNames(dst, k.retired)
}

func (k *keys) read(r *codec.Reader, names int) {
	*k = keys{bound: map[[32]byte]binding{}, lastOld: r.Uvarint()}
	for range r.Count(math.MaxInt, 32) {
		var key [32]byte
		r.Fill(key[:])
		k.bound[key] = binding{r.Int(names - 1), r.Bool()}
	}
	for name := range names {
		if others := readNames(r, names); others != nil && k.former == nil {
			k.former = map[int][]int{name: others}
		} else if others != nil {
			k.former[name] = others
		}
	}
	k.retired = readNames(r, names)
}

func appendNames(dst []byte, list []int) []byte {
	dst = codec.AppendInt(dst, len(list))
	for _, name := range list {
		dst = codec.AppendInt(dst, name)
	}
	return dst
}

func readNames(r *codec.Reader, names int) (list []int) {
	for range r.Count(names, 1) {
		list = append(list, r.Int(names-1))
	}
	return list
}
