package node

import (
	"container/list"
	"errors"
	"sync"
)

// maxCallerBytes bounds the memory that all calls hold together: bodies, answers and what waits for followers.
const maxCallerBytes = 256 << 20

var errCrowded = errors.New("the node holds too much for its callers, and this one has waited longest")

// budget bounds that memory. Anyone can call, so a full budget drops the call that has kept the node
// waiting for longest, rather than refuse the newest. Otherwise a few silent connections could keep
// the signers out.
type budget struct {
	mu      sync.Mutex
	size    int
	used    int
	waiting list.List // of *share, oldest first: those that hold memory until their callers act
}

// share is one call's part of a budget, whose lock guards it.
type share struct {
	*budget
	hangUp  func()
	bytes   int
	place   *list.Element
	dropped bool
}

func (b *budget) share(hangUp func()) *share { return &share{budget: b, hangUp: hangUp} }

// await says that the call holds this much while it waits for its caller. It fails if the call was dropped.
func (s *share) await(bytes int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dropped {
		return errCrowded
	}
	s.resize(bytes)
	if s.place == nil && bytes > 0 {
		s.place = s.waiting.PushBack(s)
	}
	for s.used > s.size && s.waiting.Len() > 0 {
		oldest := s.waiting.Front().Value.(*share)
		oldest.resize(0)
		oldest.dropped = true
		oldest.hangUp()
	}
	return s.verdict()
}

// work says that the call keeps what it holds, and waits only for the node. It is not dropped meanwhile.
func (s *share) work() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leave()
	return s.verdict()
}

// check fails if the call was dropped.
func (s *share) check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.verdict()
}

func (s *share) verdict() error {
	if s.dropped {
		return errCrowded
	}
	return nil
}

func (s *share) resize(bytes int) {
	if s.used, s.bytes = s.used+bytes-s.bytes, bytes; bytes == 0 {
		s.leave()
	}
}

func (s *share) leave() {
	if s.place != nil {
		s.waiting.Remove(s.place)
		s.place = nil
	}
}
