package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

const (
	parallelWrites = 4
	// readBack is how many old objects each save checks. Most are never written again, and could rot unseen.
	readBack = 8
)

// saved is a checkpoint that the store has.
type saved struct {
	hash     [32]byte
	written  int      // bytes
	work     int      // see pace.go
	needs    []string // its objects, but for those in the archive
	surplus  []string // the objects of other states
	archived []checkpoint.Segment
}

// saver writes the objects of one frozen state that the store lacks.
type saver struct {
	Place
	state store.Reader
	step  func(work int)
	known *catalog // of the last save, and of those that have failed since

	packBytes int // see maxPack; 0 for no packs

	ctx     context.Context
	writes  *errgroup.Group
	needed  map[string]bool // has every object that the store holds
	sampled map[string]bool // those to read back
	written int
	damage  error // see [saver.passOver]

	items   []item
	earlier map[[32]byte]packed // the parts of known, at the start
	catalog catalog

	settled  checkpoint.Settled
	present  []string // the settled segments that the disk has
	archived []checkpoint.Segment
}

// save writes the state, which follows the one with the root last. In a place that the disk has used, it reads back a sample
// of the old objects, chosen by the seed. Elsewhere it reads them all: the disk may be new just because one of them is damaged.
func (s *saver) save(ctx context.Context, last [32]byte, used bool, seed uint64) (*saved, error) {
	held, err := s.stateNames(ctx)
	if err != nil {
		return nil, err
	}
	s.needed, s.sampled = map[string]bool{}, map[string]bool{}
	for i, name := range held {
		s.needed[name] = false
		if !used || (seed+uint64(i))%uint64(len(held)) < readBack {
			s.sampled[name] = true
		}
	}
	if s.settled, err = checkpoint.ReadSettled(s.state); err != nil {
		return nil, err
	}
	if s.present, err = s.settled.Present(s.state); err != nil {
		return nil, err
	}
	s.writes, s.ctx = errgroup.WithContext(ctx)
	s.writes.SetLimit(parallelWrites)
	hash, err := s.saveAll(last)
	if err := cmp.Or(s.writes.Wait(), err); err != nil {
		return nil, err
	}
	*s.known = s.catalog
	maps.DeleteFunc(s.needed, func(_ string, needed bool) bool { return !needed })
	surplus := slices.DeleteFunc(held, func(name string) bool { return s.needed[name] })
	return &saved{hash: hash, written: s.written, needs: slices.Sorted(maps.Keys(s.needed)), surplus: surplus, archived: s.archived}, nil
}

// saveAll starts every write, and returns the hash of the root.
func (s *saver) saveAll(last [32]byte) (hash [32]byte, err error) {
	if err := s.recallPacks(last); err != nil {
		return hash, err
	}
	var r root
	if r.Root, err = checkpoint.Export(s.state, s.takeBranch); err != nil {
		return hash, err
	}
	if s.packBytes > 0 {
		err = s.savePacked()
	} else {
		err = s.saveEach(s.items)
	}
	if err = cmp.Or(err, s.damage); err == nil && len(s.catalog) > 0 {
		r.catalog, err = s.saveCatalog()
	}
	if err != nil {
		return hash, err
	}
	return s.saveHashed(checkpointKind, r.encode(), s.packBytes)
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

// An item is a segment or a branch of the state.
type item struct {
	kind string
	hash [32]byte
	size int
	read func() ([]byte, error) // as an object of its own
}

func (it item) name() string { return hashName(it.kind, it.hash) }

// takeBranch archives a branch's settled segments, and adds the others and itself to the items.
func (s *saver) takeBranch(hash [32]byte, entries []byte, segments []checkpoint.Segment) error {
	for _, segment := range segments {
		if !s.settled.Covers(segment.ID) {
			s.items = append(s.items, item{segmentKind, segment.Hash, int(segment.Size), func() ([]byte, error) { return s.readAnywhere(segment) }})
		} else if err := s.archive(segment); err != nil {
			return err
		}
	}
	s.items = append(s.items, item{branchKind, hash, len(entries), asObject(entries)})
	s.step(partWork + len(entries))
	return nil
}

func asObject(content []byte) func() ([]byte, error) {
	return func() ([]byte, error) { return append([]byte{format}, content...), nil }
}

// saveEach gives each item an object of its own.
func (s *saver) saveEach(items []item) error {
	for _, it := range items {
		if err := s.saveObject(it.name(), it.read, s.packBytes); err != nil && !s.passOver(err) {
			return err
		}
	}
	return nil
}

func (s *saver) saveHashed(kind string, content []byte, ifRefused int) ([32]byte, error) {
	hash := sha256.Sum256(content)
	return hash, s.saveObject(hashName(kind, hash), asObject(content), ifRefused)
}

func (s *saver) saveObject(name string, read func() ([]byte, error), ifRefused int) error {
	done, held := s.needed[name]
	s.needed[name] = true
	if done || held && !s.sampled[name] {
		return nil
	}
	data, err := read()
	if err != nil {
		return err
	}
	defer s.step(objectWork + len(data))
	if held {
		if there, _ := s.Store.Get(s.ctx, name); bytes.Equal(there, data) {
			return nil
		}
	}
	return s.put(name, data, ifRefused)
}

// put starts a write. It fails if an earlier one has. If the store refuses its size, later saves get ifRefused as packBytes.
func (s *saver) put(name string, data []byte, ifRefused int) error {
	s.needed[name] = true
	s.written += len(data)
	s.writes.Go(func() error {
		err := s.Store.Put(s.ctx, name, data)
		if errors.Is(err, objects.ErrTooLarge) && ifRefused < s.packBytes {
			return overfull{err, ifRefused}
		}
		return err
	})
	return s.ctx.Err()
}

var errOwnSegment = errors.New("the signer's own segment is damaged")

func isOwnDamage(err error) bool { return errors.Is(err, errOwnSegment) || store.IsBadValue(err) }

// passOver reports whether err is damage to the disk. The save then goes on, and fails before it writes its root. So one
// try shows the signer all pages to mend, and the next writes only those.
func (s *saver) passOver(err error) bool {
	if !isOwnDamage(err) {
		return false
	}
	s.damage = cmp.Or(s.damage, err)
	s.step(partWork)
	return true
}

// readAnywhere returns a segment as an object. If it is damaged on the disk, an earlier save may have written it, and
// the sweep may be about to delete that copy.
func (s *saver) readAnywhere(segment checkpoint.Segment) ([]byte, error) {
	data, err := segment.Append(append(make([]byte, 0, 1+segment.Size), format), s.state)
	if err == nil && segment.Matches(data[1:]) || err != nil && !store.IsBadValue(err) {
		return data, err
	}
	content, lost := s.readLive(s.ctx, segment, s.earlier)
	if Lacks(lost) {
		return nil, cmp.Or(err, fmt.Errorf("%w: %x", errOwnSegment, segment.ID))
	}
	return append([]byte{format}, content...), lost
}
