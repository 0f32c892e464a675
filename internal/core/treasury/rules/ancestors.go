package rules

import (
	"bytes"
	"errors"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// A closed group sweeps whatever reaches its address, for as long as its signers run. So no later group
// may have that address, and each hands on the addresses of all that came before it.

// ancestorsMark begins a handover's names if addresses come first. Release 0.3.0 reads it as more
// requesters than any file has, and so refuses the file.
const ancestorsMark = "\xff\xff\xff\xff\x0f"

// EarlierGroup is the error of a successor that has this address of an ancestor.
type EarlierGroup string

func (e EarlierGroup) Error() string {
	return string(e) + " is the address of an earlier group, which sweeps on whatever it is paid; the successor needs new keys"
}

func (b *Book) ancestorsKey() paged.Key { return b.key(16) }

// TraceAncestors adds the charter's predecessor to the addresses that the group hands on.
func (b *Book) TraceAncestors() {
	var ancestors []string
	b.store.ReadIfAny(b.ancestorsKey(), func(r *codec.Reader) { ancestors = readAncestors(r) })
	if last := b.charter.Predecessor.Address; last != "" && !slices.Contains(ancestors, last) {
		b.setAncestors(append(ancestors, last))
	}
}

func (b *Book) inheritAncestors(addresses []string) error {
	switch {
	case addresses == nil:
		return nil
	case slices.Contains(addresses, b.charter.Address()):
		return EarlierGroup(b.charter.Address())
	case b.charter.PlanVersion < 4:
		return errors.New("the handover names earlier groups, so the successor must begin under version 4 of the plan or later")
	}
	b.setAncestors(addresses)
	return nil
}

func (b *Book) setAncestors(addresses []string) {
	page := codec.AppendInt([]byte(ancestorsMark), len(addresses))
	for _, address := range addresses {
		page = codec.AppendBytes(page, address)
	}
	b.store.Set(b.ancestorsKey(), page)
}

// readAncestors reads nothing unless the mark is next.
func readAncestors(r *codec.Reader) (addresses []string) {
	if !bytes.HasPrefix(r.Peek(), []byte(ancestorsMark)) {
		return nil
	}
	r.Take(len(ancestorsMark))
	for range r.Count(r.Len(), 1) {
		addresses = append(addresses, string(r.Bytes(r.Len())))
	}
	return addresses
}
