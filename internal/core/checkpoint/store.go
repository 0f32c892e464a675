package checkpoint

import (
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/store"
)

// About how many segments' pages are remembered, at up to 2.5 KB each. A change to any other reads its hint, or else
// all of it. Most segments that get a hint never change again, but some do so before it is on the disk.
const (
	hotSegments    = 1 << 15
	hintedSegments = 1 << 9
)

// Store is the replicated state: the disk's, and on top of it what is not committed yet. Sync and
// Snapshot are the disk's own. A Store is for one goroutine.
type Store struct {
	store.KV
	Recalled *Recalled // never nil

	// The first layers may be committed, and still on their way to the disk. They stay until they are there, so
	// that a read of any other key need not wait.
	beneath   store.Reader // the disk, for the keys that no layer changes
	committed int
	written   <-chan struct{}

	settled     Settled       // on the disk
	layers      []*layer      // oldest first; all but the last are checkpoints
	manifest    *lazyManifest // of the last checkpoint, less the branches that were dropped since
	summary     Summary
	hot, hinted recent
}

// Open returns the state on a disk whose status is [Whole].
func Open(disk store.KV) (*Store, error) {
	m, err := openManifest(disk)
	if d, ok := disk.(store.Deferrer); ok {
		m.disk = d.Unwaiting()
	}
	var settled Settled
	if err == nil {
		settled, err = ReadSettled(disk)
	}
	return &Store{
		KV: disk, beneath: m.disk, Recalled: new(Recalled), settled: settled, layers: []*layer{newLayer()},
		manifest: m, summary: m.Summary(), hot: recent{limit: hotSegments}, hinted: recent{limit: hintedSegments},
	}, err
}

// Summary stands for the state at the last checkpoint.
func (s *Store) Summary() Summary { return s.summary }

// Write changes replicated keys, and hashes their values. How the changes between two checkpoints
// are divided among writes makes no difference.
func (s *Store) Write(b *store.Batch) error {
	ops := slices.Collect(b.Ops())
	for i := range ops {
		ops[i].Value = append([]byte{}, ops[i].Value...)
	}
	return s.Keep(ops)
}

// Keep is Write without a copy: the values must never change.
func (s *Store) Keep(ops []store.Op) error {
	s.dropWritten()
	l, hashes := s.layers[len(s.layers)-1], hashValues(ops)
	for len(ops) > 0 {
		n := inOneSegment(ops)
		if err := s.note(ops[:n], hashes[:n], l.segments); err != nil {
			return err
		}
		l.apply(ops[:n])
		ops, hashes = ops[n:], hashes[n:]
	}
	return nil
}

// inOneSegment returns how many of the first ops set or delete keys of the same segment. A range stands alone.
func inOneSegment(ops []store.Op) (n int) {
	first := ops[0].Key
	if string(first) < FirstKey || len(first) > MaxKey {
		panic(fmt.Sprintf("checkpoint: %q is not a replicated key", first))
	}
	if ops[0].Kind == store.DeleteRange {
		return 1
	}
	for n < len(ops) && ops[n].Kind != store.DeleteRange && sameSegment(first, ops[n].Key) && string(ops[n].Key) >= FirstKey {
		n++
	}
	return n
}

// Seal makes the present state a checkpoint.
func (s *Store) Seal() {
	l := s.layers[len(s.layers)-1]
	for _, segment := range segmentsOf(l.segments) {
		id := segment.ID
		s.manifest.change(segment, &l.index)
		if segment.Size == 0 || l.values[string(keyOf(id, segmentKeys-1))] != nil {
			storeHint(&l.index, id, l.segments[id])
			s.hot.forget(id)
			s.hinted.remember(id, l.segments[id])
		} else {
			s.hinted.forget(id)
			s.hot.remember(id, l.segments[id])
		}
	}
	s.summary = s.manifest.seal()
	l.segments, s.layers = nil, append(s.layers, newLayer())
}

// note applies a range, or the ops of one segment, to the pages of the segments that they change.
func (s *Store) note(ops []store.Op, hashes [][32]byte, changed map[string]pages) error {
	if op := ops[0]; op.Kind == store.DeleteRange {
		return s.noteRange(keyRange{string(op.Key), string(op.Value)}, changed)
	}
	id, _ := segmentOf(ops[0].Key)
	ps, err := s.pagesOf(id, changed)
	for i, op := range ops {
		slot := op.Key[len(op.Key)-1] % segmentKeys
		if op.Kind == store.Set {
			ps = ps.with(hashedPage(slot, op.Value, hashes[i]))
		} else {
			ps = slices.DeleteFunc(ps, func(p page) bool { return p.slot == slot })
		}
	}
	changed[id] = ps
	return err
}

// noteRange reads only the segments at the ends of a range, so dropping a large one is cheap.
func (s *Store) noteRange(r keyRange, changed map[string]pages) error {
	ids, err := s.manifest.cut(r, &s.layers[len(s.layers)-1].index)
	if err != nil {
		return err
	}
	for _, id := range slices.AppendSeq(ids, maps.Keys(changed)) {
		last := string(keyOf(id, segmentKeys-1))
		switch {
		case id >= r.to || last < r.from:
		case r.holds(id) && r.holds(last):
			changed[id] = nil
		default:
			ps, err := s.pagesOf(id, changed)
			if err != nil {
				return err
			}
			changed[id] = slices.DeleteFunc(ps, func(p page) bool { return r.holds(string(keyOf(id, p.slot))) })
		}
	}
	return nil
}

func (s *Store) pagesOf(id string, changed map[string]pages) (pages, error) {
	if ps, ok := changed[id]; ok {
		return ps, nil
	}
	listed, err := s.manifest.fetch(id)
	if listed.Size == 0 {
		return nil, err
	}
	for _, known := range []map[string]pages{s.hot.newer, s.hot.older, s.hinted.newer, s.hinted.older} {
		if ps, ok := known[id]; ok {
			return ps, nil
		}
	}
	ps, err := readHint(s.beneath, listed)
	if ps != nil || err != nil {
		return ps, err
	}
	err = scanSegment(s.beneath, id, func(slot byte, value []byte) { ps = append(ps, newPage(slot, value)) })
	for _, l := range s.layers {
		ps = l.over(id, ps)
	}
	if err == nil && ps.segment(id) != listed {
		err = &store.BadValue{Key: []byte(id), Cause: ErrMismatch}
	}
	return ps, err
}

// recent has the pages of some segments by id, as of the last checkpoint. When newer is full, it becomes older.
type recent struct {
	limit        int
	newer, older map[string]pages
}

func (r *recent) remember(id string, ps pages) {
	if r.newer == nil || len(r.newer) >= r.limit {
		r.newer, r.older = map[string]pages{}, r.newer
	}
	r.newer[id] = ps
}

func (r *recent) forget(id string) {
	delete(r.newer, id)
	delete(r.older, id)
}

// Commit writes the oldest n checkpoints to the disk in one batch, with the certificate of the state
// that they lead to, and with extra. It doesn't sync.
func (s *Store) Commit(n int, certificate []byte, extra *store.Batch) error {
	s.manifest.beginCommit(extra)
	var first, last store.Batch
	first.Append(extra)
	s.layers = slices.Delete(s.layers, 0, s.committed) // the write below completes theirs
	layers := slices.Clone(s.layers[:n])
	for _, l := range layers {
		if l.values[keySettled] != nil {
			s.settled = decodeSettled(l.values[keySettled])
		}
	}
	s.manifest.endCommit(n, certificate, &last)
	setStatus(&last, Whole, certificate)
	fill := func(b *store.Batch, rest func()) {
		b.Append(&first)
		for _, l := range layers {
			l.addTo(b, rest)
		}
		b.Append(&last)
	}
	if disk, ok := s.KV.(store.Deferrer); ok {
		s.committed, s.written = n, disk.WriteBehind(fill)
		return nil
	}
	extra.Reset()
	fill(extra, func() {})
	s.layers = slices.Delete(s.layers, 0, n)
	return s.KV.Write(extra)
}

// Writing reports whether the disk is still taking the last commit. Any use of the disk itself then waits for that.
func (s *Store) Writing() bool {
	s.dropWritten()
	return s.written != nil
}

func (s *Store) dropWritten() {
	select {
	case <-s.written:
		s.layers, s.committed, s.written = slices.Delete(s.layers, 0, s.committed), 0, nil
	default:
	}
}
