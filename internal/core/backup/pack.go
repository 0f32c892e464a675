package backup

import (
	"crypto/sha256"
	"slices"
)

// Among thousands of treasuries most segments are small, and an object costs as much as 200 KB of content. So a save
// gathers what it writes in packs (catalog.go). It keeps an earlier pack while the state has at least half of it, and
// otherwise writes the rest again. So packs take at most twice the state's room.

// maxPack bounds a pack's object, unless it has only one part. A store may lower that: see [overfull].
const maxPack = 1 << 20

// overfull marks the refusal of a write that was so large only because the save packs.
type overfull struct {
	error
	packBytes int // for later saves
}

func (e overfull) Unwrap() error { return e.error }

// savePacked writes the items that the store lacks, and fills the catalog.
func (s *saver) savePacked() error {
	var alone, others []item
	lacking := make(map[[32]byte]bool, len(s.items))
	for _, it := range s.items {
		if _, held := s.needed[it.name()]; held {
			alone = append(alone, it)
		} else if !lacking[it.hash] {
			others, lacking[it.hash] = append(others, it), true
		}
	}
	s.keepPacks(lacking)
	// What has outlasted its pack will likely last on. A restore needs the branches before any segment.
	var lasting, changed, branches []item
	for _, it := range others {
		switch {
		case !lacking[it.hash]:
		case it.kind == branchKind:
			branches = append(branches, it)
		case s.earlier[it.hash].in != nil:
			lasting = append(lasting, it)
		default:
			changed = append(changed, it)
		}
	}
	for _, rest := range [][]item{lasting, changed, branches} {
		for len(rest) > 0 {
			n, err := s.writePack(rest)
			if err != nil {
				return err
			}
			rest = rest[n:]
		}
	}
	return s.saveEach(alone)
}

// keepPacks puts the earlier packs that are worth keeping in the catalog, and takes their parts off the lacking.
func (s *saver) keepPacks(lacking map[[32]byte]bool) {
	for _, p := range *s.known {
		kept, size := &pack{hash: p.hash, size: p.size}, 0
		for _, part := range p.parts {
			if lacking[part.hash] {
				kept.parts, size = append(kept.parts, part), size+part.size
			}
		}
		if 2*size < p.size || !s.isSound(p) {
			continue
		}
		for _, part := range kept.parts {
			lacking[part.hash] = false
		}
		s.needed[p.name()], s.catalog = true, append(s.catalog, kept)
	}
}

// isSound takes a pack on its name alone, unless it is one of those to read back.
func (s *saver) isSound(p *pack) bool {
	if !s.sampled[p.name()] {
		return true
	}
	defer s.step(objectWork + p.size)
	_, err := s.readPack(s.ctx, p)
	return err == nil
}

// writePack writes as many of the first items as fill a pack, and returns how many those are.
func (s *saver) writePack(items []item) (taken int, _ error) {
	p, contents := new(pack), [][]byte{{format}}
	for _, it := range items {
		if len(p.parts) > 0 && 1+p.size+it.size > s.packBytes {
			break
		}
		taken++
		data, err := it.read()
		if s.passOver(err) {
			continue
		} else if err != nil {
			return 0, err
		}
		content := data[1:]
		p.parts = append(p.parts, part{it.hash, p.size, len(content)})
		p.size, contents = p.size+len(content), append(contents, content)
		s.step(partWork + len(content))
	}
	if len(p.parts) == 0 {
		return taken, nil
	}
	object := slices.Concat(contents...)
	p.hash = sha256.Sum256(object[1:])
	s.catalog, *s.known = append(s.catalog, p), append(*s.known, p)
	defer s.step(objectWork)
	if len(p.parts) == 1 {
		return taken, s.put(p.name(), object, s.packBytes)
	}
	return taken, s.put(p.name(), object, len(object)/2)
}

// saveCatalog returns the catalog's hash. That has a line for each part, so a store that refuses it gets no more packs.
func (s *saver) saveCatalog() ([32]byte, error) {
	return s.saveHashed(branchKind, s.catalog.encode(), 0)
}

// recallPacks leaves in known the packs that the store has. If it knows none, it takes those of the state that was saved last.
func (s *saver) recallPacks(last [32]byte) (err error) {
	if len(*s.known) == 0 && last != [32]byte{} {
		_, *s.known, err = s.readRoot(s.ctx, last)
	}
	if err != nil && !Lacks(err) {
		return err
	}
	*s.known = slices.DeleteFunc(*s.known, func(p *pack) bool {
		_, held := s.needed[p.name()]
		return !held
	})
	s.earlier = s.known.byHash()
	return nil
}
