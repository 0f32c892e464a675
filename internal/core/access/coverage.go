package access

import (
	"slices"

	"quorate/internal/core/request"
)

// Coverage returns that of the treasuries that list a key as a requester or a reader.
func (k *Keys) Coverage(key Key) (c request.Coverage) {
	k.read(func() { c = k.coverage[key] })
	return c
}

// toggleCoverage adds a treasury to the coverage of each key in some lists, or takes it out again.
func (k *Keys) toggleCoverage(treasury uint32, lists ...[]Key) {
	one, seen := request.CoverageOf(treasury), map[Key]bool{}
	for _, keys := range lists {
		for _, key := range keys {
			seen[key] = true
		}
	}
	for key := range seen {
		if k.coverage[key] ^= one; k.coverage[key] == 0 {
			delete(k.coverage, key)
		}
	}
}

// noteListed takes a key that a treasury lists, or once did.
func (k *Keys) noteListed(key Key, treasury uint32) {
	requests, reads := k.listings[key].has(treasury), k.readers[key].has(treasury)
	k.dropped.listIf(!requests && !reads, key, treasury)
	k.ownOnly.listIf(requests && !reads, key, treasury)
	k.nameless.listIf(reads && k.named(key, treasury) == "", key, treasury)
}

// These end a stream whose reader expects other treasuries than it would be shown.
var (
	ErrOtherListings = request.Errorf(request.CodeConflict, "listings", "this key's listings have changed: read them again")
	errCoverage      = request.Errorf(request.CodeConflict, "covers", "other treasuries list this key now: list them again")
)

// CheckWhole returns an error unless a key's treasuries are as its reader expects. One cursor serves them all, so it
// would pass over any other's events for good. The keys must not change between this check and the choice of events.
func (s Scope) CheckWhole(keys *Keys) (err error) {
	if s.Key == nil || s.Whole == nil {
		return nil
	}
	if s.Wide {
		keys.read(func() { err = s.errMissed(keys.ownOnly, "doesn't let this key read everyone's requests") })
	} else if s.Whole.Own && s.Whole.Digest == nil {
		keys.read(func() {
			err = s.errMissed(keys.nameless, "lists this key only as a reader, and the stream doesn't ask for requester=*")
		})
	}
	switch w := s.Whole; {
	case err != nil:
		return err
	case w.Digest != nil && *w.Digest != keys.Digest(*s.Key):
		return ErrOtherListings
	case w.Digest != nil:
		return nil
	case w.Covers != 0 && w.Covers != keys.Coverage(*s.Key):
		return errCoverage
	case w.Covers != 0:
		return nil
	}
	keys.read(func() { err = s.errMissed(keys.dropped, "no longer lists this key") })
	return err
}

// errMissed names the first of the key's treasuries in an index that its reader hasn't spared.
func (s Scope) errMissed(x index, why string) error {
	for treasury := range x[*s.Key].from(0) {
		if _, spared := slices.BinarySearch(s.Whole.Without, treasury); !spared {
			return request.Errorf(request.CodeConflict, "without", "treasury %d %s, so its events would be missed: "+
				"go on from the same cursor once it does, or name it in `without`", treasury, why)
		}
	}
	return nil
}
