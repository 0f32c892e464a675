package store

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/background"
)

const (
	// The index is surveyed each time the store has grown by one part in this many. See [Options] for tight.
	surveyShare, tightSurveyShare = 4, 8
	// A survey and the moves that follow it are spread over a growth of one part in this many.
	passShare = 8
	// A step reads this many keys or moves this many bytes, which takes about a millisecond.
	stepKeys, stepBytes = 4096, 256 << 10
)

// reclaimer frees the volumes that a [chooser] picks.
//
// Writes keep no account of what they replace, which would cost each a read. Instead a survey adds up
// the index's pointers now and then. Values only ever move to the last volume, so a walk through the
// index meets every pointer into a full one that is still there at its end, and needs no snapshot.
type reclaimer struct {
	chore
	chooser
	surveyed uint64 // the last volume at the last survey
	between  uint64 // how many more the next waits for, by the store's size when it was last added up
	pass     pass
	emptied  map[uint64]uint64 // volumes that only readers hold: the batch since which each is empty
}

// A pass is a survey and its moves. Those don't count as growth, or a large pass would hurry itself.
type pass struct {
	from, allowance uint64 // of [diskKV.grown]
	moved, toMove   uint64 // bytes; none during the survey
}

// late is for [background.Pacer.Keep].
func (p *pass) late(grown uint64) float64 {
	return float64(grown-p.from)/float64(max(p.allowance, 1)) - partOf(p.moved, p.toMove)
}

// reclaimSoon is called under the breaker's guard.
func (s *diskKV) reclaimSoon() {
	s.reclaimer.soon(func() {
		_ = cmp.Or(s.reclaim(), s.guard(s.removeEmptied)) // a failure is permanent, so the next call reports it
	})
}

// readSurveyed lets a start go on from the last survey. An old store's takes minutes.
func (s *diskKV) readSurveyed() error {
	stored, err := s.entry([]byte(keySurveyed))
	if stored == nil {
		return err
	}
	return parseStamp(stored, "the index", &s.reclaimer.surveyed)
}

func (s *diskKV) reclaim() (err error) {
	defer func(before uint64) {
		if err == nil && s.reclaimer.surveyed != before {
			err = s.guard(func() error { return s.db.Set([]byte(keySurveyed), stamp(s.reclaimer.surveyed), pebble.NoSync) })
		}
	}(s.reclaimer.surveyed)
	sparse, err := s.survey()
	if err != nil || len(sparse) == 0 {
		return err
	}
	defer func() { s.reclaimer.between = 0 }() // the store has shrunk
	if s.reclaimer.pass.toMove > 0 {
		err = s.evacuate(sparse)
	}
	if err != nil {
		return err
	}
	return s.guard(func() error { return s.unlist(sparse) })
}

// survey returns the volumes that are worth freeing, if it is time to look.
func (s *diskKV) survey() (sparse map[uint64]bool, err error) {
	var sizes map[uint64]uint64
	err = s.guard(func() (err error) {
		sizes, err = s.dueVolumes()
		return err
	})
	if err != nil || len(sizes) == 0 {
		return nil, err
	}
	used := map[uint64]uint64{}
	err = s.walk(func(key []byte, p pointer) bool {
		used[uint64(p.volume)] += p.use(key)
		return true
	}, func() error { return nil })
	if err != nil {
		return nil, err
	}
	sparse = s.reclaimer.choose(usage{sizes, used})
	for number := range sparse {
		s.reclaimer.pass.toMove += used[number]
	}
	return sparse, nil
}

// overdue reports whether the store has grown enough for another survey.
func (s *diskKV) overdue() bool {
	return s.volumes.end().volume-s.reclaimer.surveyed > s.reclaimer.between
}

// dueVolumes returns the full volumes if a survey is due. One costs as much as the index is large.
func (s *diskKV) dueVolumes() (map[uint64]uint64, error) {
	if !s.overdue() {
		return nil, nil
	}
	sizes, err := s.fullVolumes()
	total := uint64(s.db.Metrics().Total().TablesSize)
	for _, size := range sizes {
		total += size
	}
	share := uint64(surveyShare)
	if s.reclaimer.tight {
		share = tightSurveyShare
	}
	s.reclaimer.between = total / share / s.volumes.size
	if err != nil || !s.overdue() {
		return nil, err
	}
	s.reclaimer.surveyed = s.volumes.end().volume
	s.reclaimer.pass = pass{from: s.grown.Load(), allowance: max(total/passShare, s.volumes.size)}
	return sizes, nil
}

// walk visits the index's pointers in steps. A step ends early if visit returns false, and then finish runs.
func (s *diskKV) walk(visit func(key []byte, p pointer) bool, finish func() error) error {
	pacer := background.Begin(background.Reclaiming, s.stopping)
	var from []byte
	for {
		more := false
		err := s.guard(func() error {
			keys := 0
			err := s.entries(from, nil, func(key, entry []byte) bool {
				p, isPointer := asPointer(entry)
				keys++
				if more = isPointer && !visit(key, p) || keys == stepKeys; more {
					from = append(bytes.Clone(key), 0)
				}
				return !more
			})
			return cmp.Or(err, finish())
		})
		if err != nil || !more {
			return err
		}
		pacer.Keep(s.reclaimer.pass.late(s.grown.Load()))
	}
}

// use returns how much of its volume a key's value takes.
func (p pointer) use(key []byte) uint64 { return uint64(len(key)) + uint64(p.size) }

// move is a value that is to be written again.
type move struct {
	key  []byte
	from pointer
}

// evacuate moves the values out of some volumes. They come to lie in the order of their keys. A volume with
// a bad value is taken off the list: it stays until that is mended.
func (s *diskKV) evacuate(sparse map[uint64]bool) error {
	var moves []move
	size, grown := 0, uint64(math.MaxUint64)
	return s.walk(func(key []byte, p pointer) bool {
		if sparse[uint64(p.volume)] {
			moves, size = append(moves, move{bytes.Clone(key), p}), size+int(p.size)
			s.reclaimer.pass.moved += p.use(key)
		}
		return size < stepBytes
	}, func() error {
		err := s.moveAll(moves, sparse, &grown)
		moves, size = moves[:0], 0
		return err
	})
}

// moveAll writes values again, except those that have been replaced meanwhile. grown is [diskKV.grown] at a
// time before the values were found, and between two writes. If it is the same now, none has been replaced, and that
// saves a look-up for each. moveAll sets it for the next call.
func (s *diskKV) moveAll(moves []move, sparse map[uint64]bool, grown *uint64) (err error) {
	values := make([][]byte, len(moves))
	for i, m := range moves {
		if values[i], err = s.volumes.value(nil, m.key, m.from); IsBadValue(err) {
			delete(sparse, uint64(m.from.volume))
		} else if err != nil {
			return err
		}
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	written := *grown != s.grown.Load()
	*grown = s.grown.Load()
	var b Batch
	for i, m := range moves {
		at := m.from
		if written {
			entry, err := s.entry(m.key)
			if err != nil {
				return err
			}
			at, _ = asPointer(entry)
		}
		if at == m.from && values[i] != nil {
			b.Set(m.key, values[i])
		}
	}
	if b.Len() == 0 {
		return nil
	}
	return s.write(&b, nil)
}

// unlist durably takes volumes that no value is in off the index's list.
func (s *diskKV) unlist(empty map[uint64]bool) error {
	s.writing.Lock() // the batch that emptied one may not count as indexed yet
	since := s.volumes.pins.indexed.Load()
	s.writing.Unlock()
	for number := range empty {
		if err := s.db.Delete(volumeKey(number), pebble.NoSync); err != nil {
			return err
		}
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	for number := range empty {
		s.reclaimer.emptied[number] = since
	}
	return nil
}

func (s *diskKV) removeEmptied() error {
	for number, since := range s.reclaimer.emptied {
		if s.volumes.pins.need(number, since) {
			continue
		}
		if err := s.volumes.remove(number); err != nil {
			return err
		}
		delete(s.reclaimer.emptied, number)
	}
	return nil
}
