// Package objectstest has an [objects.Store] in memory, and the checks that every store must pass.
package objectstest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"quorate/internal/base/objects"
)

// Memory is a store whose fields a test may change between calls. An object's bytes are never changed in place.
type Memory struct {
	Objects map[string][]byte
	Err     error  // if set, every call fails with it
	Full    error  // if set, every call that would add bytes does
	Wrote   func() // if set, it is called after each write, and may set Err

	mu sync.Mutex
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{Objects: map[string][]byte{}} }

func (m *Memory) String() string { return "memory" }

func (m *Memory) do(op func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Err != nil {
		return m.Err
	}
	return op()
}

func (m *Memory) wrote() error {
	if m.Wrote != nil {
		m.Wrote()
	}
	return m.Err
}

func (m *Memory) Prepare(context.Context, bool, ...string) error {
	return m.do(func() error { return nil })
}

func (m *Memory) Identify(context.Context, string) (objects.Identity, error) {
	return objects.Identity{Name: m.String()}, nil
}

func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	return m.do(func() error {
		if m.Full != nil {
			return m.Full
		}
		m.Objects[name] = slices.Clone(data)
		return m.wrote()
	})
}

func (m *Memory) Create(ctx context.Context, name string, data []byte) error {
	return m.CreateLinked(ctx, name, "", data)
}

func (m *Memory) CreateLinked(_ context.Context, name, alias string, data []byte) error {
	return m.do(func() error {
		if _, taken := m.Objects[name]; taken {
			return fmt.Errorf("%s: %w", name, objects.ErrExists)
		} else if m.Full != nil {
			return m.Full
		}
		if m.Objects[name] = slices.Clone(data); alias != "" {
			m.Objects[alias] = m.Objects[name]
		}
		return m.wrote()
	})
}

func (m *Memory) Get(_ context.Context, name string) (data []byte, err error) {
	err = m.do(func() error {
		stored, ok := m.Objects[name]
		if data = slices.Clone(stored); !ok {
			return fmt.Errorf("%s: %w", name, objects.ErrMissing)
		}
		return nil
	})
	return data, err
}

func (m *Memory) List(_ context.Context, kind string) (names []string, err error) {
	err = m.do(func() error {
		names = slices.DeleteFunc(m.Names(), func(name string) bool { return !strings.HasPrefix(name, kind+"/") })
		return nil
	})
	return names, err
}

func (m *Memory) Delete(_ context.Context, names ...string) error {
	return m.do(func() error {
		for _, name := range names {
			delete(m.Objects, name)
		}
		return m.wrote()
	})
}

// Unlinked returns a store that is no [objects.Linker], like a bucket.
func Unlinked(s objects.Store) objects.Store { return struct{ objects.Store }{s} }

// Names returns those of all objects, in order.
func (m *Memory) Names() []string { return slices.Sorted(maps.Keys(m.Objects)) }

// Flip changes one bit of an object. The bit's number wraps round.
func (m *Memory) Flip(name string, bit int) {
	data := slices.Clone(m.Objects[name])
	data[bit/8%len(data)] ^= 1 << (bit % 8)
	m.Objects[name] = data
}
