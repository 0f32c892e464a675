package store

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
)

// A scan reads neighbouring values together. Read one by one they would cost a system call each, and the kernel
// would take them for the start of a sequential read, and fetch megabytes that nobody wants.
const (
	maxSpan = 64 << 10 // in one read, unless a single value is larger
	maxGap  = 128      // between neighbours; a key lies there
)

// scanRooms spare the collector: a backup's save scans each segment by itself.
var scanRooms = sync.Pool{New: func() any { return new([maxSpan]byte) }}

func (v *view) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	return v.breaker.guard(func() error {
		defer v.volumes.pins.remove(v.volumes.pins.add())
		room := scanRooms.Get().(*[maxSpan]byte)
		defer scanRooms.Put(room)
		s, more := span{volumes: v.volumes, each: each, room: room[:0]}, true
		err := v.entries(from, to, func(key, entry []byte) bool {
			if isReserved(key) {
				return true
			}
			if p, ok := asPointer(entry); !ok {
				more = s.deliver() && each(key, entry)
			} else if more = s.reaches(p) || s.deliver(); more {
				s.add(key, p)
			}
			return more
		})
		if more {
			s.deliver()
		}
		return cmp.Or(err, s.failed)
	})
}

// A span is values that a scan has found side by side in a volume, and has yet to read.
type span struct {
	volumes *volumes
	each    func(key, value []byte) bool
	failed  error

	values     []spanned
	keys, room []byte
}

type spanned struct {
	pointer
	key []byte
}

func (p pointer) end() int64 { return int64(p.offset) + int64(p.size) }

func (s *span) reaches(p pointer) bool {
	if len(s.values) == 0 {
		return true
	}
	first, gap := s.values[0], int64(p.offset)-s.values[len(s.values)-1].end()
	return p.volume == first.volume && 0 <= gap && gap <= maxGap && p.end()-int64(first.offset) <= maxSpan
}

func (s *span) add(key []byte, p pointer) {
	s.keys = append(s.keys, key...)
	s.values = append(s.values, spanned{p, s.keys[len(s.keys)-len(key) : len(s.keys) : len(s.keys)]})
}

// deliver empties the span, and reports whether the scan is to go on.
func (s *span) deliver() bool {
	values := s.values
	if s.values, s.keys = values[:0], s.keys[:0]; len(values) == 0 {
		return true
	}
	first := values[0].pointer
	all, err := s.volumes.readAt(s.room, first.volume, first.offset, int(values[len(values)-1].end()-int64(first.offset)))
	if err != nil && !errors.Is(err, ErrCorrupt) {
		s.failed = err
		return false
	}
	s.room = all
	for _, v := range values {
		var value []byte
		if err == nil {
			value = all[v.offset-first.offset:][:v.size:v.size]
		}
		if err != nil || !v.fits(value) { // read alone, it shows whether it is the one that is damaged
			value, s.failed = s.volumes.value(nil, v.key, v.pointer)
		}
		if s.failed != nil || !s.each(v.key, value) {
			return false
		}
	}
	return true
}
