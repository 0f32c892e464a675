// Package store is a signer's disk: a sorted key-value store for state, two append-only logs, and a
// superblock for the few facts that no peer could give back.
//
// Start with [Disk], which is all that the rest of the program sees. [Open] provides it from a
// folder, and package memstore provides it from memory for the simulation.
//
// Many groups share a process, so nothing here ends it. Damage comes back as [ErrCorrupt], and
// if it is confined to one value, as a [BadValue], which leaves the rest in use. After
// a failed write or fsync the kernel may have dropped the data, so that failure is permanent:
// every later write returns it, until the folder is opened again.
package store

import "errors"

var (
	// ErrCorrupt is wrapped by every error that means stored data is damaged or missing.
	ErrCorrupt = errors.New("stored data is damaged")
	// ErrLocked means that another signer has the folder open.
	ErrLocked = errors.New("the data folder is in use by another signer")
)

// Disk is everything that one signer of one group stores. Its parts sync independently.
type Disk struct {
	State           KV
	Blocks, History Log
	Facts           Facts
}

// Reader reads sorted keys.
type Reader interface {
	// Get returns a copy of the key's value, or nil if the key is absent. An empty value is not nil.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in order, until each returns false. A nil to means the
	// end. The slices are valid only during the call. Writes made meanwhile are not seen.
	Scan(from, to []byte, each func(key, value []byte) bool) error
}

// KV is a sorted key-value store. It is safe for concurrent use.
type KV interface {
	Reader
	// Write applies a batch atomically. A crash may lose the last batches that were not synced,
	// but never an earlier one while keeping a later. The batch may be reused at once.
	Write(*Batch) error
	// Sync makes all earlier writes durable. Later damage to them never passes for a torn write.
	Sync() error
	// Snapshot freezes the present contents. Close it before the store.
	Snapshot() Snapshot
	// TakeBadKeys returns the keys at which a [BadValue] was met since the last call, by any reader or
	// by the store's own work. Some may have been written since.
	TakeBadKeys() [][]byte
}

// Snapshot is a frozen view of a [KV]. It is safe for concurrent use.
type Snapshot interface {
	Reader
	Close() error
}

// MaxRecord is the size in bytes of the largest record that a [Log] takes.
const MaxRecord = 64 << 20

// Log is an append-only sequence of records, kept in segments. Each record has a key, such as its
// round; keys need not rise. It is safe for concurrent use.
type Log interface {
	// Append copies a record into a buffer. It touches the disk only when the buffer is full.
	Append(key uint64, record []byte) error
	// Sync makes all earlier records durable, and later damage to them never passes for a torn write.
	// A crash loses only a suffix of the later ones.
	Sync() error
	// Note raises a number that describes the records: it must hold for all so far, and for those that are appended
	// before the next call. Each sync stores it apart from them, so that it outlasts their damage: see [Gaps].
	Note(value uint64)
	// Read visits the records whose key is at least from, synced or not, in the order in which they
	// were appended, until each returns false. The caller may keep a record. If Prune drops
	// records that a Read has yet to reach, the Read starts later or ends early, but leaves no gap.
	Read(from uint64, each func(key uint64, record []byte) bool) error
	// Forget saves writing records that turn out not to be needed. It may drop unsynced ones, from
	// the oldest on, as long as their keys are less than below. That leaves a gap in the log.
	Forget(below uint64)
	// Prune drops the oldest segments, as long as all their keys are less than below and the log
	// holds more than keepBytes. The segment being written always stays.
	Prune(below uint64, keepBytes int64) error
}
