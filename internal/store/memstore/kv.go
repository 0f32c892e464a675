package memstore

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"quorate/internal/store"
)

// tree is copied on write, so a clone costs nothing until one side changes.
type tree = btreemap.BTreeMap[string, []byte]

type kv struct {
	part
	live, synced *tree
	unsynced     [][]store.Op // the batches that lead from synced to live
}

func newKV() kv {
	live := btreemap.New[string, []byte](16, strings.Compare)
	return kv{live: live, synced: live.Clone()}
}

func (s *kv) clone() kv {
	return kv{live: s.live.Clone(), synced: s.synced.Clone(), unsynced: slices.Clone(s.unsynced)}
}

func (s *kv) crash(rng Rand) {
	for _, ops := range s.unsynced[:survivors(rng, len(s.unsynced))] {
		apply(s.synced, ops)
	}
	s.live, s.unsynced = s.synced.Clone(), nil
}

func (s *kv) Get(key []byte) (value []byte, err error) {
	err = s.do("get", func() { value = get(s.live, key) })
	return value, err
}

func (s *kv) Scan(from, to []byte, each func(key, value []byte) bool) error {
	var frozen *tree
	if err := s.do("scan", func() { frozen = s.live.Clone() }); err != nil {
		return err
	}
	scan(frozen, from, to, each)
	return nil
}

func (s *kv) Write(b *store.Batch) error {
	var ops []store.Op
	for op := range b.Ops() {
		ops = append(ops, store.Op{Kind: op.Kind, Key: bytes.Clone(op.Key), Value: append([]byte{}, op.Value...)})
	}
	return s.do("write", func() {
		apply(s.live, ops)
		s.unsynced = append(s.unsynced, ops)
	})
}

func (s *kv) Sync() error {
	return s.do("sync", func() { s.synced, s.unsynced = s.live.Clone(), nil })
}

func (s *kv) Snapshot() store.Snapshot {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	return snapshot{s.part, s.live.Clone()}
}

type snapshot struct {
	part
	frozen *tree
}

func (s snapshot) Get(key []byte) (value []byte, err error) {
	err = s.do("get", func() { value = get(s.frozen, key) })
	return value, err
}

func (s snapshot) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if err := s.do("scan", func() {}); err != nil {
		return err
	}
	scan(s.frozen, from, to, each)
	return nil
}

func (snapshot) Close() error { return nil }

func get(t *tree, key []byte) []byte {
	_, value, _ := t.Get(string(key))
	return bytes.Clone(value)
}

// scan reuses its buffers, as the real store does, so that a caller who keeps one finds out here.
func scan(t *tree, from, to []byte, each func(key, value []byte) bool) {
	var key, value []byte
	for k, v := range t.Ascend(btreemap.GE(string(from)), btreemap.Max[string]()) {
		key, value = append(key[:0], k...), append(value[:0], v...)
		if to != nil && k >= string(to) || !each(key, value) {
			return
		}
	}
}

func apply(t *tree, ops []store.Op) {
	for _, op := range ops {
		switch op.Kind {
		case store.Set:
			t.ReplaceOrInsert(string(op.Key), op.Value)
		case store.Delete:
			t.Delete(string(op.Key))
		case store.DeleteRange:
			scan(t.Clone(), op.Key, op.Value, func(key, _ []byte) bool {
				t.Delete(string(key))
				return true
			})
		}
	}
}
