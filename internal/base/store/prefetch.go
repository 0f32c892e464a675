package store

import "github.com/cockroachdb/pebble/v2/vfs"

// A Prefetcher is a [KV] whose reads can wait for a disk.
type Prefetcher interface {
	// Prefetch starts the disk on a key's value, and waits only for the index. A later read reports any failure.
	Prefetch(key []byte)
}

func (s *diskKV) Prefetch(key []byte) {
	_ = s.guard(func() error {
		defer s.volumes.pins.remove(s.volumes.pins.add())
		entry, err := s.entry(key)
		if p, ok := asPointer(entry); ok {
			_ = s.volumes.use(p.volume, func(file vfs.File) error { return file.Prefetch(int64(p.offset), int64(p.size)) })
		}
		return err
	})
}
