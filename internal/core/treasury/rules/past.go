package rules

import (
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// Past says under which other names a requester may have had requests recorded, by rules 1.
type Past struct {
	Requester int
	Last      uint64 // the highest number that such a request can have
	Names     []PastName
}

// PastName is a requester's number.
type PastName struct {
	Number  int
	Certain bool // all its ids are the requester's; otherwise see [Book.Claim]
}

// Past returns a requester's past.
//
// Under rules 3 that belongs to the name, as ids do: any name that is older than those rules may have
// had a key that once had a retired one. Rules 2 went by the key, and without one gave only the certain names.
func (b *Book) Past(requester int, key *[32]byte) Past {
	past := Past{Requester: requester, Last: b.keys.lastOld}
	for _, name := range b.keys.former[requester] {
		past.Names = append(past.Names, PastName{name, true})
	}
	if requester < b.oldNames || b.oldNames == 0 && key != nil && !b.keys.bound[*key].steady {
		for _, name := range b.keys.retired {
			past.Names = append(past.Names, PastName{name, false})
		}
	}
	return past
}

// ClosePast begins rules 3. Names that are first listed from now on have no past.
func (b *Book) ClosePast() {
	b.oldNames = len(b.names)
	b.store.Set(b.oldNamesKey(), codec.AppendInt(nil, b.oldNames))
}

func (b *Book) loadOldNames() {
	if page := b.store.Find(b.oldNamesKey()); page != nil {
		paged.Decode(b.oldNamesKey(), page, func(r *codec.Reader) { b.oldNames = r.Int(len(b.names)) })
	}
}

// Claim makes a request that was recorded under a retired name a requester's own too, for ever.
func (b *Book) Claim(requester int, request uint64) {
	b.store.Set(b.claimKey(request), appendNames(nil, append(b.claimants(request), requester)))
}

// Claimed reports whether there was such a [Book.Claim].
func (b *Book) Claimed(requester int, request uint64) bool {
	return slices.Contains(b.claimants(request), requester)
}

func (b *Book) claimants(request uint64) (names []int) {
	if page := b.store.Find(b.claimKey(request)); page != nil {
		paged.Decode(b.claimKey(request), page, func(r *codec.Reader) { names = readNames(r, len(b.names)) })
	}
	return names
}

func (b *Book) oldNamesKey() paged.Key { return paged.Key{Space: b.space, Part: 2} }

func (b *Book) claimKey(request uint64) paged.Key {
	return paged.Key{Space: b.space, Part: 3, Page: request}
}
