package store

import (
	"context"
	"sync/atomic"

	"quorate/internal/base/background"
)

// A Deferrer is a [KV] that can apply a batch in the background, in steps that hold up no other work on its core.
type Deferrer interface {
	// WriteBehind is Write for the batch that fill makes, in another goroutine. That should call rest often.
	//
	// The batch counts as written at once: each later call on the KV first completes it, and returns its error.
	WriteBehind(fill func(b *Batch, rest func())) (done <-chan struct{})
	// Unwaiting returns a reader that doesn't. It finds each key of that batch either as it was, or as it will be.
	Unwaiting() Reader
}

// AtLeisure returns kv once no write is under way in the background. It is for work that has time: any use of kv would have
// the rest of that write done in one go, which keeps the core from all else.
func AtLeisure(kv KV) KV {
	if s, ok := kv.(*diskKV); ok {
		if w := s.behind.last.Load(); w != nil {
			<-w.done
		}
	}
	return kv
}

// A step of a write in the background handles this many bytes or keys, which takes about 0.2 ms.
const behindBytes, behindKeys = 128 << 10, 256

// behind is the last write in the background.
type behind struct {
	last  atomic.Pointer[deferred]
	batch Batch // for its memory
}

type deferred struct {
	hurry func()
	done  chan struct{}
}

// complete returns when the last write is over. That rests no more.
func (b *behind) complete() {
	if w := b.last.Load(); w != nil {
		w.hurry()
		<-w.done
	}
}

// WriteBehind is for one goroutine at a time.
func (s *diskKV) WriteBehind(fill func(b *Batch, rest func())) <-chan struct{} {
	s.behind.complete()
	hurried, hurry := context.WithCancel(context.Background())
	w := &deferred{hurry, make(chan struct{})}
	s.behind.last.Store(w)
	go func() {
		defer close(w.done)
		b, rest := &s.behind.batch, background.Begin(background.Writing, hurried.Done()).Rest
		b.Reset()
		fill(b, rest)
		_ = s.trip(s.lockAndWrite(b, rest)) // a failure is permanent, so the next call reports it
	}()
	return w.done
}

func (s *diskKV) Unwaiting() Reader { return &s.view }

func (s *diskKV) Get(key []byte) ([]byte, error) {
	s.behind.complete()
	return s.view.Get(key)
}

func (s *diskKV) Scan(from, to []byte, each func(key, value []byte) bool) error {
	s.behind.complete()
	return s.view.Scan(from, to, each)
}
