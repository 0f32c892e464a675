package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// BadValue is damage to one key's value. Unlike any other error it leaves the [KV] in use, and
// writing or deleting the key mends it. It wraps [ErrCorrupt].
type BadValue struct {
	Key   []byte
	Cause error
}

func (e *BadValue) Error() string { return fmt.Sprintf("the value of key %x: %v", e.Key, e.Cause) }

func (e *BadValue) Unwrap() []error { return []error{ErrCorrupt, e.Cause} }

// IsBadValue reports whether err is a [BadValue].
func IsBadValue(err error) bool {
	_, is := errors.AsType[*BadValue](err)
	return is
}

// maxBadKeys bounds a [BadKeys]. Any further key is met again later.
const maxBadKeys = 1024

// BadKeys lists the keys of bad values, until the store's owner takes them. It is safe for concurrent use.
type BadKeys struct {
	mu   sync.Mutex
	keys [][]byte
}

// Note lists a key, and returns the error for its reader.
func (b *BadKeys) Note(key []byte, cause error) *BadValue {
	key = bytes.Clone(key)
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.keys) < maxBadKeys && !slices.ContainsFunc(b.keys, func(listed []byte) bool { return bytes.Equal(listed, key) }) {
		b.keys = append(b.keys, key)
	}
	return &BadValue{key, cause}
}

// TakeBadKeys implements [KV].
func (b *BadKeys) TakeBadKeys() (keys [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	keys, b.keys = b.keys, nil
	return keys
}

// value returns the value that a key's pointer leads to, in room if it fits.
func (vs *volumes) value(room, key []byte, p pointer) ([]byte, error) {
	value, err := vs.read(room, p)
	if errors.Is(err, ErrCorrupt) {
		return nil, vs.bad.Note(key, err)
	}
	return value, err
}

func (s *diskKV) TakeBadKeys() [][]byte { return s.volumes.bad.TakeBadKeys() }
