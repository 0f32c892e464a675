package backup

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/base/objects"
)

const deletesInStep = 16

var errOtherWriter = errors.New("something else writes to it; does this signer run twice?")

// surveyed is what a run finds in the store.
type surveyed struct {
	store   objects.Identity
	next    uint64 // the number of the next entry; zero until the survey ends
	headed  bool   // there is a head
	last    *entry // see [Place.witness]
	found   *Last  // of that
	bearing *saved // see [Place.bearsBridge]
	unknown bool   // it is not the store that the disk last wrote to, nor new, nor a copy of that: see [Stream.Date]
}

// survey takes the disk's factOrigin.
func (p Place) survey(ctx context.Context, used bool, origin []byte) (s surveyed, err error) {
	if err := p.Store.Prepare(ctx, used, append([]string{logKind, archiveKind}, stateKinds...)...); err != nil {
		return s, err
	}
	if s.store, err = p.Store.Identify(ctx, logKind); err != nil {
		return s, err
	}
	end, err := p.readEnd(ctx)
	if err != nil {
		return s, err
	}
	s.last, s.next = end.last, slices.Max(append(end.numbers, 0))+1
	if end.head != nil {
		s.headed, s.next = true, max(s.next, end.head.number+1)
	}
	if end.sound {
		s.bearing, err = p.bearsBridge(ctx, s.last, end.numbers, s.next)
	}
	if err != nil || s.last == nil {
		return s, err
	}
	s.last.records, s.found = nil, lastOf(s.last)
	was := decodeOrigin(origin)
	s.unknown = used && origin != nil && !was.Is(s.store) && !was.Is(decodeOrigin(s.last.facts[factOrigin]))
	return s, nil
}

// unusable reports whether an error means that the store was reached, and has no such entry of this signer's.
func unusable(err error) bool { return Lacks(err) || errors.Is(err, ErrForeign) }

// checkIdentity shows a mount that has come or gone since the survey.
func (p Place) checkIdentity(ctx context.Context, want objects.Identity) error {
	id, err := p.Store.Identify(ctx, logKind)
	if err == nil && !id.Is(want) {
		return errors.New("another folder has taken its place")
	}
	return err
}

func (p Place) entryNumbers(ctx context.Context) ([]uint64, error) {
	names, err := p.Store.List(ctx, logKind)
	return numbersOf(names), err
}

func numbersOf(names []string) (numbers []uint64) {
	for _, name := range names {
		if number, ok := entryNumber(name); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// create writes an entry, and reports whether that has become the head. A whole one does if that costs nothing, or
// must be: there is no backup without a head.
func (p Place) create(ctx context.Context, e *entry, sealed []byte, mustHead bool) (headed bool, err error) {
	linker, links := p.Store.(objects.Linker)
	if links && e.whole() {
		headed, err = true, linker.CreateLinked(ctx, entryName(e.number), headName, sealed)
	} else {
		err = p.Store.Create(ctx, entryName(e.number), sealed)
	}
	switch {
	case errors.Is(err, objects.ErrExists):
		return false, errOtherWriter
	case err == nil && e.whole() && mustHead && !headed:
		return true, p.Store.Put(ctx, headName, sealed)
	}
	return headed, err
}

// checkHead makes sure that the head is still the entry with a hash.
func (p Place) checkHead(ctx context.Context, hash [32]byte) error {
	head, err := p.readEntry(ctx, headName)
	if err == nil && head.hash != hash {
		return errOtherWriter
	}
	return err
}

// sweep deletes the entries before first, and the objects that a state has replaced. It fails if an entry from first to last
// is lost, or an object of that state: the save has taken much on the word of a listing from its start.
func (p Place) sweep(ctx context.Context, first, last uint64, needs, surplus []string, step func(work int)) error {
	numbers, err := p.checkAll(ctx, first, last, needs)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if number < first {
			surplus = append(surplus, entryName(number))
		}
	}
	for names := range slices.Chunk(surplus, deletesInStep) {
		if err := p.Store.Delete(ctx, names...); err != nil {
			return err
		}
		step(len(names) * deleteWork)
	}
	return nil
}
