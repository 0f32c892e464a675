package signer

import (
	"sync"

	"quorate/internal/core/access"
)

const (
	// backlogItems bounds the items that streams have been given, and have yet to write. Each takes about 1 KiB meanwhile.
	backlogItems = 1 << 16
	// fewItems is how many a stream may hold whatever the others do, so that one which keeps up never waits for them.
	fewItems = 16
)

// backlog shares [backlogItems] among keys. No key gets a page while it holds as much as is left free.
type backlog struct {
	mu    sync.Mutex
	items int
	byKey map[access.Key]int
	asked bool // a stream has been refused since room was last made
}

// holding is one stream's part of a [backlog], whose lock guards it.
type holding struct {
	*backlog
	key   access.Key
	held  int
	ended bool
}

// allows reports whether the stream may take a page of n items. Only the loop takes any, so a yes stays true for it.
func (h *holding) allows(n int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	ok := n == 0 || h.held+n <= fewItems || h.byKey[h.key] < backlogItems-h.items
	h.asked = h.asked || !ok
	return ok
}

// add counts items that the stream has taken, or with a minus sign written. It reports whether another waits for that room.
func (h *holding) add(n int) (awaited bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.ended && h.count(n)
}

// end is like add for all that the stream holds. Pages that the loop still gives it don't count.
func (h *holding) end() (awaited bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = true
	return h.count(-h.held)
}

func (h *holding) count(n int) (awaited bool) {
	if h.byKey == nil {
		h.byKey = map[access.Key]int{}
	}
	h.held, h.items = h.held+n, h.items+n
	if h.byKey[h.key] += n; h.byKey[h.key] == 0 {
		delete(h.byKey, h.key)
	}
	if awaited = h.asked && n < 0; awaited {
		h.asked = false
	}
	return awaited
}
