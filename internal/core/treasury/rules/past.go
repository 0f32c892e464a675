package rules

import (
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// Past says under which other names a requester may have had requests recorded, by plan 1.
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

// Past returns where a requester's retries are looked for. It belongs to the name, as ids do: any name that is
// older than plan 3 may have had a key that once had a retired one.
func (b *Book) Past(requester int) Past { return b.keys.past(requester, requester < b.oldNames) }

func (k *keys) past(requester int, retired bool) Past {
	past := Past{Requester: requester, Last: k.lastOld}
	for _, name := range k.former[requester] {
		past.Names = append(past.Names, PastName{name, true})
	}
	if retired {
		for _, name := range k.retired {
			past.Names = append(past.Names, PastName{name, false})
		}
	}
	return past
}

// WidestPast is [Book.Past], with the retired names even for a name that is newer than plan 3.
func (b *Book) WidestPast(requester int) Past { return b.keys.past(requester, true) }

// OldNames returns how many of the treasury's first names a requester may have moved between without a trace, and
// the last request from before that. Plan 1 allowed such a move. So does every succession: the new charter may list
// a key that the handover doesn't know, under any name. After a salvage, so may a further treasury's next policy.
func (b *Book) OldNames() (names int, last uint64) {
	before := b.charter.Predecessor
	if b.treasury != 0 && (before.Salvage == "" || b.treasury >= before.Treasuries) {
		return 0, 0
	}
	if before.Requests > 0 {
		return len(b.names), before.Requests
	}
	if b.keys.lastOld == 0 || b.version == 0 {
		return 0, 0
	}
	return b.oldNames, b.keys.lastOld
}

// Nth returns the number, across the group, of the treasury's nth name.
func (b *Book) Nth(n int) int { return int(b.treasury)<<nameBits | n }

func (b *Book) loadOldNames() {
	b.store.Read(b.oldNamesKey(), func(r *codec.Reader) { b.oldNames = r.Int(len(b.names)) })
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
	b.store.ReadIfAny(b.claimKey(request), func(r *codec.Reader) { names = readNames(r, len(b.names)) })
	return names
}

func (b *Book) oldNamesKey() paged.Key { return paged.Key{Space: b.space, Part: 2} }

func (b *Book) claimKey(request uint64) paged.Key {
	return paged.Key{Space: b.space, Part: 3, Page: request}
}
