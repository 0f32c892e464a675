package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

const (
	parallelWrites = 4
	deletesInStep  = 64
	// readBack is how many old objects each save compares with the disk. Most are never written again, and could rot unseen.
	readBack = 8
)

var errOtherWriter = errors.New("something else writes to it; does this signer run twice?")

// surveyed is what a run finds in the store.
type surveyed struct {
	store   objects.Identity
	next    uint64 // the number of the next entry; zero until the survey ends
	headed  bool   // there is a head
	last    *entry // see [Place.witness]
	found   *Last  // of that
	bearing bool   // see [Place.bearsBridge]
}

// survey takes the disk's factOrigin. Another store may have taken that one's place only if it is new, or a copy of it.
func (p Place) survey(ctx context.Context, used bool, origin []byte) (s surveyed, err error) {
	if err := p.Store.Prepare(ctx, used, append([]string{logKind, archiveKind}, stateKinds...)...); err != nil {
		return s, err
	}
	if s.store, err = p.Store.Identify(ctx, logKind); err != nil {
		return s, err
	}
	head, err := p.readHead(ctx)
	if err != nil {
		return s, err
	}
	numbers, err := p.entryNumbers(ctx)
	if err != nil {
		return s, err
	}
	s.next = slices.Max(append(numbers, 0)) + 1
	if head != nil {
		s.headed, s.next = true, max(s.next, head.number+1)
	}
	var sound bool
	s.last, sound, err = p.witness(ctx, head, numbers)
	if sound {
		s.bearing, err = p.bearsBridge(ctx, s.last, numbers, s.next)
	}
	if err != nil || s.last == nil {
		return s, err
	}
	s.last.records, s.found = nil, lastOf(s.last)
	if was := decodeOrigin(origin); used && origin != nil && !was.Is(s.store) && !was.Is(decodeOrigin(s.last.facts[factOrigin])) {
		return s, errEarlierFolder
	}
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

func (p Place) entryNumbers(ctx context.Context) (numbers []uint64, err error) {
	names, err := p.Store.List(ctx, logKind)
	for _, name := range names {
		if number, ok := entryNumber(name); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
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

// saved is a checkpoint that the store has.
type saved struct {
	hash     [32]byte
	written  int      // bytes
	needs    []string // its objects, but for those in the archive
	surplus  []string // the objects of other states
	archived []checkpoint.Segment
}

// saver writes the objects of one frozen state that the store lacks.
type saver struct {
	Place
	ctx     context.Context
	state   store.Reader
	rest    func()
	writes  *errgroup.Group
	needed  map[string]bool // has every object that the store holds
	sampled map[string]bool // those to read back
	written int

	settled  checkpoint.Settled
	present  []string // the settled segments that the disk has
	archived []checkpoint.Segment
}

// save writes a state. In a place that the disk has used, it reads back a sample of the old objects, chosen by the
// seed. Elsewhere it reads them all: the disk may be new just because one of them is damaged.
func (p Place) save(ctx context.Context, state store.Reader, used bool, seed uint64, rest func()) (*saved, error) {
	held, err := p.stateNames(ctx)
	if err != nil {
		return nil, err
	}
	s := saver{Place: p, state: state, rest: rest, needed: map[string]bool{}, sampled: map[string]bool{}}
	for i, name := range held {
		if s.needed[name] = false; !used || (seed+uint64(i))%uint64(len(held)) < readBack {
			s.sampled[name] = true
		}
	}
	if s.settled, err = checkpoint.ReadSettled(state); err != nil {
		return nil, err
	}
	if s.present, err = s.settled.Present(state); err != nil {
		return nil, err
	}
	s.writes, s.ctx = errgroup.WithContext(ctx)
	s.writes.SetLimit(parallelWrites)
	root, err := checkpoint.Export(state, s.saveBranch)
	encoded := encodeRoot(root)
	hash := sha256.Sum256(encoded)
	if err == nil {
		err = s.saveBytes(hashName(checkpointKind, hash), encoded)
	}
	if err := cmp.Or(s.writes.Wait(), err); err != nil {
		return nil, err
	}
	maps.DeleteFunc(s.needed, func(_ string, needed bool) bool { return !needed })
	surplus := slices.DeleteFunc(held, func(name string) bool { return s.needed[name] })
	return &saved{hash, s.written, slices.Sorted(maps.Keys(s.needed)), surplus, s.archived}, nil
}

func (p Place) stateNames(ctx context.Context) (held []string, _ error) {
	for _, kind := range stateKinds {
		names, err := p.Store.List(ctx, kind)
		if err != nil {
			return nil, err
		}
		held = append(held, names...)
	}
	return held, nil
}

func (s *saver) saveBranch(hash [32]byte, entries []byte, segments []checkpoint.Segment) error {
	for _, segment := range segments {
		var err error
		if s.settled.Covers(segment.ID) {
			err = s.archive(segment)
		} else {
			err = s.saveObject(hashName(segmentKind, segment.Hash), func() ([]byte, error) { return s.readSegment(segment) })
		}
		if err != nil {
			return err
		}
	}
	s.rest()
	return s.saveBytes(hashName(branchKind, hash), entries)
}

func (s *saver) saveBytes(name string, content []byte) error {
	return s.saveObject(name, func() ([]byte, error) { return append([]byte{format}, content...), nil })
}

func (s *saver) saveObject(name string, read func() ([]byte, error)) error {
	done, held := s.needed[name]
	if s.needed[name] = true; done || held && !s.sampled[name] {
		return nil
	}
	defer s.rest()
	data, err := read()
	if err != nil {
		return err
	}
	if held {
		if there, _ := s.Store.Get(s.ctx, name); bytes.Equal(there, data) {
			return nil
		}
	}
	s.written += len(data)
	s.writes.Go(func() error { return s.Store.Put(s.ctx, name, data) })
	return s.ctx.Err()
}

// sweep deletes the entries before first, and some other objects. It fails if one from first to last is lost.
func (p Place) sweep(ctx context.Context, first, last uint64, surplus []string, rest func()) error {
	numbers, err := p.entriesIncluding(ctx, first, last)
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
		rest()
	}
	return nil
}
