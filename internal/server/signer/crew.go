package signer

import (
	"context"
	"sync"

	"quorate/internal/base/invariant"
)

// crew is the goroutines of one life, which must end before its folder closes. A panic in any of them ends that
// life, and leaves the process's other groups running.
type crew struct {
	ctx     context.Context // ends with the life
	end     context.CancelFunc
	members sync.WaitGroup

	once   sync.Once
	broken error // the first panic
}

func newCrew(ctx context.Context) *crew {
	c := &crew{}
	c.ctx, c.end = context.WithCancel(ctx)
	return c
}

// do runs work in the caller's goroutine.
func (c *crew) do(work func()) {
	if err := invariant.Contain(func() error { work(); return nil }); err != nil {
		c.once.Do(func() { c.broken = err })
		c.end()
	}
}

// Go runs work in a new goroutine.
func (c *crew) Go(work func()) { c.members.Go(func() { c.do(work) }) }

// dismiss ends the life, waits for all its work, and returns the first panic.
func (c *crew) dismiss() error {
	c.end()
	c.members.Wait()
	return c.broken
}
