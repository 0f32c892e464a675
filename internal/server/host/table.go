package host

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// table holds the process's groups, by treasury address. It is goroutine-safe.
type table struct {
	mu     sync.RWMutex
	groups map[string]group
}

func (t *table) put(g group) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.groups == nil {
		t.groups = map[string]group{}
	}
	t.groups[g.seat.Charter.Address()] = g
}

func (t *table) remove(g group) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.groups, g.seat.Charter.Address())
}

// get returns the zero group for an unknown address.
func (t *table) get(address string) group {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.groups[address]
}

// all returns the groups in order of name.
func (t *table) all() []group {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.SortedFunc(maps.Values(t.groups), func(a, b group) int { return cmp.Compare(a.seat.Name, b.seat.Name) })
}

// allFailed returns the causes if there are groups and none of them runs. A
// process with no groups at all is a spare, waiting for a reload.
func (t *table) allFailed() error {
	var causes []error
	for _, g := range t.all() {
		if g.signer != nil || g.founding != nil {
			return nil
		}
		causes = append(causes, fmt.Errorf("treasury %s: %w", g.seat.Name, g.err))
	}
	return errors.Join(causes...)
}
