package memstore

import (
	"bytes"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"quorate/internal/base/store"
)

// tree is copied on write, so a clone costs nothing until one side changes.
type tree = btreemap.BTreeMap[string, []byte]

type kv struct {
	part
	*store.BadKeys
	live, synced *tree
	unsynced     [][]store.Op // the batches that lead from synced to live
}

func newKV() kv {
	live := btreemap.New[string, []byte](16, strings.Compare)
	return kv{BadKeys: new(store.BadKeys), live: live, synced: live.Clone()}
}

func (s *kv) clone() kv {
	return kv{BadKeys: new(store.BadKeys), live: s.live.Clone(), synced: s.synced.Clone(), unsynced: slices.Clone(s.unsynced)}
}

func (s *kv) crash(rng Rand) {
	for _, ops := range s.unsynced[:survivors(rng, len(s.unsynced))] {
		apply(s.synced, ops)
	}
	s.live, s.unsynced = s.synced.Clone(), nil
}

func (s *kv) Get(key []byte) (value []byte, err error) {
	if failed := s.do("get", func() { value, err = get(s.live, s.BadKeys, key) }); failed != nil {
		return nil, failed
	}
	return value, err
}

func (s *kv) Scan(from, to []byte, each func(key, value []byte) bool) error {
	var frozen *tree
	if err := s.do("scan", func() { frozen = s.live.Clone() }); err != nil {
		return err
	}
	return read(frozen, s.BadKeys, from, to, each)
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
	return snapshot{s.part, s.BadKeys, s.live.Clone()}
}

type snapshot struct {
	part
	bad    *store.BadKeys
	frozen *tree
}

func (s snapshot) Get(key []byte) (value []byte, err error) {
	if failed := s.do("get", func() { value, err = get(s.frozen, s.bad, key) }); failed != nil {
		return nil, failed
	}
	return value, err
}

func (s snapshot) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if err := s.do("scan", func() {}); err != nil {
		return err
	}
	return read(s.frozen, s.bad, from, to, each)
}

func (snapshot) Close() error { return nil }

// rotten is put before a value that fails its checksum.
const rotten = "\x00memstore: a rotten value\x00"

// Rot damages the value that a key has on the disk, as a flipped bit would. It reports whether there was one.
func (d *Disk) Rot(key []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.state
	_, value, found := s.live.Get(string(key))
	if !found {
		return false
	}
	s.live.ReplaceOrInsert(string(key), append([]byte(rotten), bytes.TrimPrefix(value, []byte(rotten))...))
	d.rotted = true
	s.synced, s.unsynced = s.live.Clone(), nil // the kernel has written all back by then
	return true
}

// Rotten reports whether [Disk.Rot] has damaged the value that a key has now.
func (d *Disk) Rotten(key []byte) bool { return bytes.HasPrefix(d.Synced(key), []byte(rotten)) }

// Synced returns the value that a key would have after any power loss, without running the hook.
func (d *Disk) Synced(key []byte) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, value, _ := d.state.synced.Get(string(key))
	return value
}

// Healed is like [Disk.Clone], without what [Disk.Rot] did. It is for checks of what was written.
func (d *Disk) Healed() *Disk {
	healed := d.Clone()
	healed.Heal()
	return healed
}

// Heal undoes what [Disk.Rot] did.
func (d *Disk) Heal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.rotted {
		return
	}
	for _, t := range []*tree{d.state.live, d.state.synced} {
		scan(t.Clone(), nil, nil, func(key, value []byte) bool {
			if original, bad := bytes.CutPrefix(value, []byte(rotten)); bad {
				t.ReplaceOrInsert(string(key), bytes.Clone(original))
			}
			return true
		})
	}
}

func get(t *tree, bad *store.BadKeys, key []byte) ([]byte, error) {
	_, value, _ := t.Get(string(key))
	if bytes.HasPrefix(value, []byte(rotten)) {
		return nil, bad.Note(key, store.ErrCorrupt)
	}
	return bytes.Clone(value), nil
}

func read(t *tree, bad *store.BadKeys, from, to []byte, each func(key, value []byte) bool) (err error) {
	scan(t, from, to, func(key, value []byte) bool {
		if bytes.HasPrefix(value, []byte(rotten)) {
			err = bad.Note(key, store.ErrCorrupt)
		}
		return err == nil && each(key, value)
	})
	return err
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
