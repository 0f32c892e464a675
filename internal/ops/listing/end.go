package listing

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// End returns a function that reports whether a page is the last that a reader needs in order to
// see every request that the group had when the reading began. A reader that is slower than the
// requesters would never come to a page without More.
//
// At the first page with More, it starts to search ahead for the list's end, until ctx ends. It takes
// only a page without More for a bound, which is the evidence that the reader would have stopped at.
// If the search fails, the reader goes on to the best bound so far, or to such a page of its own.
func End(ctx context.Context, list func(context.Context, client.Query) (client.Page, error)) (last func(client.Page) bool) {
	var begin sync.Once
	var bound atomic.Uint64
	bound.Store(math.MaxUint64)
	search := func(low uint64) {
		for step := uint64(wire.MaxPage); low+wire.MaxPage < bound.Load() && ctx.Err() == nil; step *= 2 {
			step = min(step, (bound.Load()-low)/2)
			page, err := list(ctx, client.Query{After: low + step, Limit: 1})
			if err != nil {
				return
			}
			if !page.More {
				bound.Store(min(bound.Load(), page.Next))
			}
			if page.More || page.Next > low+step {
				low = page.Next
			}
		}
	}
	return func(page client.Page) bool {
		if !page.More || page.Next >= bound.Load() {
			return true
		}
		begin.Do(func() { go search(page.Next) })
		return false
	}
}
