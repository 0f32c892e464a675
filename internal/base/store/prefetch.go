package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Prefetcher is a [KV] whose reads can wait for a disk.
type Prefetcher interface {
	// Prefetch starts the disk on a key's value, and waits only for the index. A later read reports any failure.
	Prefetch(key []byte)
	// PrefetchRange does so for about that many bytes of the values in a range, the newest first.
	PrefetchRange(r Range, bytes int)
}

func (s *diskKV) Prefetch(key []byte) {
	_ = s.guard(func() error {
		defer s.volumes.pins.remove(s.volumes.pins.add())
		entry, err := s.entry(key)
		if p, ok := asPointer(entry); ok {
			s.volumes.prefetch(p)
		}
		return err
	})
}

func (s *diskKV) PrefetchRange(r Range, bytes int) {
	_ = s.guard(func() error {
		defer s.volumes.pins.remove(s.volumes.pins.add())
		var values []pointer
		err := s.entries([]byte(r.From), []byte(r.To), func(_, entry []byte) bool {
			if p, ok := asPointer(entry); ok {
				values = append(values, p)
			}
			return true
		})
		for _, p := range extentsOf(values, bytes) {
			s.volumes.prefetch(p)
		}
		return err
	})
}

// A disk reads prefetchGap bytes in about the time that it takes to begin another read. Linux takes at most maxExtent in one call.
const prefetchGap, maxExtent = 16 << 10, 128 << 10

// extentsOf joins the values that lie near each other, from the last volume back, until it has so many bytes.
func extentsOf(values []pointer, bytes int) (extents []pointer) {
	slices.SortFunc(values, func(a, b pointer) int {
		return cmp.Or(cmp.Compare(b.volume, a.volume), cmp.Compare(a.offset, b.offset))
	})
	for len(values) > 0 && bytes > 0 {
		e := pointer{volume: values[0].volume, offset: values[0].offset, size: values[0].size}
		for values = values[1:]; len(values) > 0; values = values[1:] {
			next := values[0]
			if next.volume != e.volume || int64(next.offset) > e.end()+prefetchGap || next.end()-int64(e.offset) > maxExtent {
				break
			}
			e.size = uint32(next.end() - int64(e.offset))
		}
		extents, bytes = append(extents, e), bytes-int(e.size)
	}
	return extents
}

func (vs *volumes) prefetch(p pointer) {
	_ = vs.use(p.volume, func(file vfs.File) error { return file.Prefetch(int64(p.offset), int64(p.size)) })
}
