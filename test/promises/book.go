package main

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A book is the clients' memory of what is left to do. The judge doesn't use it.
type book struct {
	mu             sync.Mutex
	progress       []progress // by request
	unacknowledged int
	unfinished     int
	retries        []retry // oldest first
	cursors        [len(streamFilters)]uint64
	latest         atomic.Uint64 // the place of a recent request in the list
}

type progress struct{ reserved, acknowledged, finished bool }

type retry struct {
	item
	due time.Time
}

// open returns the number of a new request, unless limit of them are still unacknowledged.
func (b *book) open(limit int) (int, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unacknowledged >= limit {
		return 0, false
	}
	return b.append(progress{}), true
}

// reserve returns the number of a new request that the load leaves alone.
func (b *book) reserve() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.append(progress{reserved: true})
}

func (b *book) append(p progress) int {
	b.progress = append(b.progress, p)
	b.unacknowledged++
	b.unfinished++
	return len(b.progress) - 1
}

func (b *book) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.progress)
}

// heard notes a status, and reports whether it is the first acknowledgement or final answer.
func (b *book) heard(n int, st status) (news bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n >= len(b.progress) {
		return false
	}
	p := &b.progress[n]
	if st >= received && !p.acknowledged {
		p.acknowledged, news = true, true
		b.unacknowledged--
	}
	if st >= confirmed && !p.finished {
		p.finished, news = true, true
		b.unfinished--
	}
	return news
}

// state is how far request n has come, which is nowhere before it is opened.
func (b *book) state(n int) progress {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n >= len(b.progress) {
		return progress{}
	}
	return b.progress[n]
}

func (b *book) finished() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unfinished == 0
}

// expect plans to send the valid items again, unless they are acknowledged in time. An
// acknowledged request is never sent again for its own sake, as that would hide its loss.
func (b *book) expect(items []item) {
	b.mu.Lock()
	defer b.mu.Unlock()
	due := time.Now().Add(retryAfter)
	for _, it := range items {
		if it.Form.valid() {
			b.retries = append(b.retries, retry{it, due})
		}
	}
}

func (b *book) due(limit int) (items []item) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for now := time.Now(); len(b.retries) > 0 && len(items) < limit && b.retries[0].due.Before(now); b.retries = b.retries[1:] {
		if it := b.retries[0].item; !b.progress[it.N].acknowledged {
			items = append(items, it)
		}
	}
	return items
}

func (b *book) setCursor(stream int, cursor uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cursors[stream] = cursor
}

func (b *book) streamsReached(cursor uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Min(b.cursors[:]) >= cursor
}
