package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// pins says which volumes readers may still need. A reader adds a pin before it looks at the index.
type pins struct {
	indexed atomic.Uint64 // every reader that starts now sees this batch

	mu   sync.Mutex
	held []*pin
}

type pin struct {
	batch  uint64 // the reader sees the state after this one, or a later state
	volume uint64 // the highest that it can read
}

func (ps *pins) add() *pin {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := &pin{ps.indexed.Load(), math.MaxUint64}
	ps.held = append(ps.held, p)
	return p
}

// limit lets later volumes go. A snapshot then holds on to no more disk than the store took when it
// was made, however long it is kept.
func (ps *pins) limit(p *pin, volume uint64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p.volume = volume
}

func (ps *pins) remove(p *pin) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.held = slices.DeleteFunc(ps.held, func(held *pin) bool { return held == p })
}

// need reports whether a reader may need a volume that has been empty since the given batch.
func (ps *pins) need(volume, emptySince uint64) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.ContainsFunc(ps.held, func(p *pin) bool { return p.batch < emptySince && volume <= p.volume })
}
