package client

import (
	"context"
	"sync"
	"time"

	"quorate/internal/server/api/wire"
)

var askName = message{path: "requester", instant: true}

// identity is the requester that the client's key belongs to. That never changes, so it is learnt once.
type identity struct {
	mu      sync.Mutex
	name    string
	attempt chan struct{} // closed when the attempt to learn it ends; nil if there is none
}

// learnName returns the name, or else an attempt to learn it. The question takes no round of the
// group, so if it goes out beside a batch, its answer is back first.
func (c *Client) learnName() (name string, attempt <-chan struct{}) {
	id := &c.identity
	id.mu.Lock()
	defer id.mu.Unlock()
	if id.name == "" && id.attempt == nil {
		id.attempt = make(chan struct{})
		go func() {
			told, _ := agreed[wire.Name](c.ctx, c, askName) // other calls report why
			id.mu.Lock()
			defer id.mu.Unlock()
			close(id.attempt)
			id.name, id.attempt = told.Name, nil
		}()
	}
	return id.name, id.attempt
}

// name returns the client's name, or "" if that can't be learnt in about the time of a call.
func (c *Client) name(ctx context.Context) string {
	name, attempt := c.learnName()
	if name != "" {
		return name
	}
	select {
	case <-attempt:
	case <-time.After(2 * c.router.patience()):
	case <-ctx.Done():
	}
	c.identity.mu.Lock()
	defer c.identity.mu.Unlock()
	return c.identity.name
}
