// Package listing reads a treasury's whole list of requests.
package listing

import (
	"context"
	"iter"
	"sync"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// pagesAhead is how many pages of a long list are being read at once.
const pagesAhead = 8

// Pages yields every page of the list, in order, up to its [End], and stops at an error. It calls list
// from several goroutines at once, none of which outlives the loop.
//
// Each read waits some rounds for the group, so it pays to ask ahead. Requests are numbered without
// gaps, which makes the cursors after a full page predictable. A wrong guess is thrown away.
func Pages(ctx context.Context, list func(context.Context, client.Query) (client.Page, error)) iter.Seq2[client.Page, error] {
	return PagesAfter(ctx, list, 0)
}

// PagesAfter is [Pages] from a cursor on.
func PagesAfter(ctx context.Context, list func(context.Context, client.Query) (client.Page, error), from uint64) iter.Seq2[client.Page, error] {
	type read struct {
		after uint64
		page  client.Page
		err   error
		done  chan struct{}
	}
	return func(yield func(client.Page, error) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var reads []*read
		last := End(ctx, list)
		for next, ahead := from, 1; ; {
			if len(reads) > 0 && reads[0].after != next {
				reads = nil
			}
			for len(reads) < ahead {
				r := &read{after: next + uint64(len(reads))*wire.MaxPage, done: make(chan struct{})}
				reads = append(reads, r)
				readers.Go(func() {
					defer close(r.done)
					r.page, r.err = list(ctx, client.Query{After: r.after, Limit: wire.MaxPage})
				})
			}
			r := reads[0]
			<-r.done
			if !yield(r.page, r.err) || r.err != nil || last(r.page) {
				return
			}
			if ahead = 1; r.page.Next == next+wire.MaxPage {
				ahead = pagesAhead
			}
			next, reads = r.page.Next, reads[1:]
		}
	}
}
