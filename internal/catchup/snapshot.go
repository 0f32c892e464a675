package catchup

import (
	"bytes"
	"fmt"

	"quorate/internal/codec"
	"quorate/internal/store"
)

// FirstKey is the lowest replicated key. Keys below it are a signer's own, and in no snapshot.
const FirstKey = "\x01"

// snapshotChunk returns about size bytes of keys and values from q.Key on. An empty key ends
// them, and is followed by the key at which the next chunk starts: empty after the last.
func snapshotChunk(state store.Reader, q Query, size int) ([]byte, error) {
	if string(q.Key) < FirstKey {
		return nil, nil
	}
	chunk := make([]byte, 0, size+size/8)
	var next []byte
	err := state.Scan(q.Key, nil, func(key, value []byte) bool {
		if len(chunk) >= size {
			next = bytes.Clone(key)
			return false
		}
		chunk = codec.AppendBytes(codec.AppendBytes(chunk, key), value)
		return true
	})
	return codec.AppendBytes(codec.AppendBytes(chunk, ""), next), err
}

// ReadState adds a snapshot chunk's keys to batch. It returns the key at which the next chunk
// starts, which is empty after the last.
func ReadState(chunk []byte, batch *store.Batch) ([]byte, error) {
	r := codec.NewReader(chunk)
	for key := r.Bytes(maxKey); len(key) > 0; key = r.Bytes(maxKey) {
		batch.Set(key, r.Bytes(MaxBody))
	}
	next := r.Bytes(maxKey)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("chunk of a snapshot: %w", err)
	}
	return bytes.Clone(next), nil
}
