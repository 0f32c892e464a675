package sim

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/store"
)

// firstBehind starts a million seeds in which checkpoints are written in the background, as on a real disk. So does its like
// in each range but that of the old plans. The other seeds are on record, and must draw what they did.
const firstBehind = 78_000_000

func (w *world) writesBehind() bool { return w.inMillion(firstBehind) && !w.upgrades() }

// behindState is a [store.Deferrer] for one process. If that ends first, the write is lost.
type behindState struct {
	store.KV
	p      *process
	batch  *store.Batch   // nil unless one is under way
	partly store.Snapshot // the state with a part of it
	done   chan struct{}
	failed error
}

func (s *behindState) WriteBehind(fill func(*store.Batch, func())) <-chan struct{} {
	w, batch, image := s.p.w, new(store.Batch), new(store.Batch)
	_ = s.complete() // the next call reports it
	fill(batch, func() {})
	ops := slices.Collect(batch.Ops())
	for _, op := range ops[:w.rng.IntN(len(ops)+1)] {
		image.Add(op)
	}
	clone := s.p.disk.Clone().State
	must(clone.Write(image))
	s.batch, s.partly, s.done = batch, clone.Snapshot(), make(chan struct{})
	s.p.after(cmp.Or(s.p.syncing.writing, w.upTo(w.rounds(20))), func(time.Time) {
		if s.batch == batch {
			_ = s.complete()
		}
	})
	return s.done
}

func (s *behindState) complete() error {
	if batch := s.batch; batch != nil {
		s.batch, s.partly = nil, nil
		if close(s.done); s.failed == nil {
			s.failed = s.KV.Write(batch)
		}
	}
	return s.failed
}

// then runs a call that comes after the write.
func (s *behindState) then(call func() error) error {
	if err := s.complete(); err != nil {
		return err
	}
	return call()
}

func (s *behindState) Sync() error { return s.then(s.KV.Sync) }

func (s *behindState) Write(b *store.Batch) error {
	return s.then(func() error { return s.KV.Write(b) })
}

func (s *behindState) Get(key []byte) ([]byte, error) {
	_ = s.complete()
	return unwaiting{s}.Get(key)
}

func (s *behindState) Scan(from, to []byte, each func(key, value []byte) bool) error {
	_ = s.complete()
	return unwaiting{s}.Scan(from, to, each)
}

func (s *behindState) Snapshot() store.Snapshot {
	_ = s.complete()
	return s.KV.Snapshot()
}

func (s *behindState) Unwaiting() store.Reader { return unwaiting{s} }

type unwaiting struct{ s *behindState }

func (u unwaiting) reader() store.Reader {
	if u.s.partly == nil {
		return u.s.KV
	}
	u.s.p.w.count("disk: read beside a half-written checkpoint")
	return u.s.partly
}

func (u unwaiting) Get(key []byte) ([]byte, error) {
	value, err := u.reader().Get(key)
	return value, cmp.Or(u.s.failed, err)
}

func (u unwaiting) Scan(from, to []byte, each func(key, value []byte) bool) error {
	return cmp.Or(u.s.failed, u.reader().Scan(from, to, each))
}
