package memstore

import (
	"bytes"
	"fmt"
	"slices"

	"quorate/internal/base/store"
)

// segmentRecords is tiny, so that short simulations see segments dropped.
const segmentRecords = 16

type record struct {
	key  uint64
	data []byte
}

type log struct {
	part
	records  []record // never changed in place, so readers and clones share them
	unsynced int      // how many of the last records a crash may lose
	size     int64

	noted         bool
	bounds        store.Bounds
	marked        store.Bounds // at the last sync after a note
	markedRecords int          // how many of the first records that holds for
}

func (l *log) clone() log {
	clone := *l
	clone.records = slices.Clip(l.records)
	return clone
}

func (l *log) crash(rng Rand) {
	keep := len(l.records) - l.unsynced + survivors(rng, l.unsynced)
	l.size -= size(l.records[keep:])
	l.records, l.unsynced = slices.Clip(l.records[:keep]), 0
	l.reopen()
}

// reopen keeps only the bounds that the records show.
func (l *log) reopen() {
	l.bounds, l.noted = store.Bounds{}, false
	for _, r := range l.records {
		l.bounds.Key = max(l.bounds.Key, r.key)
	}
}

func (l *log) Append(key uint64, data []byte) error {
	if len(data) > l.disk.MaxRecord {
		return fmt.Errorf("a record of %d bytes is above the limit of %d", len(data), l.disk.MaxRecord)
	}
	return l.do("append", func() {
		l.records = append(l.records, record{key, bytes.Clone(data)})
		l.unsynced++
		l.size += int64(len(data))
		l.bounds.Key = max(l.bounds.Key, key)
	})
}

func (l *log) Sync() error {
	return l.do("sync", func() {
		if l.unsynced = 0; l.noted {
			l.marked, l.markedRecords = l.bounds, len(l.records)
		}
	})
}

func (l *log) Note(value uint64) {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	l.noted, l.bounds.Note = true, max(l.bounds.Note, value)
}

func (l *log) Read(from uint64, each func(key uint64, record []byte) bool) error {
	var records []record
	if err := l.do("read", func() { records = l.records }); err != nil {
		return err
	}
	for _, r := range records {
		if r.key >= from && !each(r.key, bytes.Clone(r.data)) {
			break
		}
	}
	return nil
}

func (l *log) Forget(below uint64) {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	from := len(l.records) - l.unsynced
	to := from
	for to < len(l.records) && l.records[to].key < below {
		to++
	}
	l.size, l.unsynced = l.size-size(l.records[from:to]), l.unsynced-(to-from)
	l.records = slices.Concat(l.records[:from], l.records[to:])
}

func (l *log) Prune(below uint64, keepBytes int64) error {
	needed := func(r record) bool { return r.key >= below }
	return l.do("prune", func() {
		for len(l.records) > segmentRecords && l.size > keepBytes && !slices.ContainsFunc(l.records[:segmentRecords], needed) {
			l.size -= size(l.records[:segmentRecords])
			l.records, l.markedRecords = l.records[segmentRecords:], max(l.markedRecords-segmentRecords, 0)
		}
		l.unsynced = min(l.unsynced, len(l.records))
	})
}

func size(records []record) (n int64) {
	for _, r := range records {
		n += int64(len(r.data))
	}
	return n
}
