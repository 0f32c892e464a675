package client

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"sync"
	"time"

	"quorate/internal/server/api/wire"
)

var askName = message{path: "requester", instant: true}

// Name is the requester that a key belongs to in one treasury.
type Name = wire.Name

// Name returns the name that the treasury's policy gives the client's key.
func (c *Client) Name(ctx context.Context) (Name, error) {
	if c.treasury == All {
		return Name{}, errWhichTreasury
	}
	return agreed[Name](ctx, c, askName)
}

// identity is the requester that the client's key belongs to in each treasury. That never changes, so it is
// learnt once.
type identity struct {
	mu       sync.RWMutex
	names    map[uint32]string
	attempts map[uint32]chan struct{} // by page of treasuries; closed when the attempt to learn it ends
}

// in returns the client's name in a treasury, or "" if that is not known.
func (id *identity) in(treasury uint32) string {
	id.mu.RLock()
	defer id.mu.RUnlock()
	return id.names[treasury]
}

// learnName returns an attempt to learn the name in a treasury, or nil if it is known. The question takes no
// round of the group, so if it goes out beside a batch, its answer is back first.
func (c *Client) learnName(treasury uint32) (attempt <-chan struct{}) {
	id, page := &c.identity, treasury/wire.NamesPage
	if id.in(treasury) != "" {
		return nil
	}
	id.mu.Lock()
	defer id.mu.Unlock()
	if id.attempts[page] == nil {
		id.attempts[page] = make(chan struct{})
		go func() {
			first, names := c.askNames(treasury)
			id.mu.Lock()
			defer id.mu.Unlock()
			for i, name := range names {
				if name != "" {
					id.names[first+uint32(i)] = name
				}
			}
			close(id.attempts[page])
			delete(id.attempts, page)
		}()
	}
	return id.attempts[page]
}

// askNames returns the name in a treasury, and those on its page if the client serves several. If it fails,
// other calls report why.
func (c *Client) askNames(treasury uint32) (first uint32, names []string) {
	if c.reach() != All {
		told, _ := agreed[wire.Name](c.ctx, c.at(treasury), askName)
		return treasury, []string{cmp.Or(told.Name, told.Former)}
	}
	m, page := askName, treasury/wire.NamesPage
	m.query = url.Values{"page": {strconv.Itoa(int(page))}}
	told, _ := agreed[wire.Name](c.ctx, c.at(All), m)
	names = make([]string, max(len(told.Names), len(told.FormerNames)))
	copy(names, told.FormerNames)
	for i, name := range told.Names {
		names[i] = cmp.Or(name, names[i])
	}
	return page * wire.NamesPage, names
}

// awaitNames waits a while, until the names are known that results must bear.
func (c *Client) awaitNames(ctx context.Context, results []Result) {
	var late <-chan time.Time
	for i := range results {
		if results[i].Status == Unknown {
			continue
		}
		attempt := c.learnName(results[i].Treasury)
		if attempt == nil {
			continue
		}
		if late == nil {
			late = time.After(c.nameWait())
		}
		select {
		case <-attempt:
		case <-late:
			return
		case <-ctx.Done():
			return
		}
	}
}

// nameWait is about the time of a call, since without the name a proof only saves asking two more signers. But a receipt
// that is to be kept would be lost.
func (c *Client) nameWait() time.Duration {
	wait := 2 * c.router.patience()
	if c.keepReceipts {
		return max(wait, receiptWait)
	}
	return wait
}
