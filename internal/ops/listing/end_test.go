package listing

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/server/api/wire"
)

// growing returns a list that takes a second to answer, and gains rate requests in each.
func growing(start, rate uint64) func(context.Context, client.Query) (client.Page, error) {
	began := time.Now()
	return func(ctx context.Context, q client.Query) (client.Page, error) {
		count := start + rate*uint64(time.Since(began)/time.Second)
		if !sleep.For(ctx, time.Second) {
			return client.Page{}, ctx.Err()
		}
		next := max(q.After, min(count, q.After+uint64(q.Limit)))
		return client.Page{Next: next, More: next < count}, nil
	}
}

func TestPagesEndAfterEveryEarlierRequestHoweverFastOthersArrive(t *testing.T) {
	for _, start := range []uint64{0, 1, 1000, 1001, 2000, 2001, 20_500, 64_000, 3_000_001} {
		for _, rate := range []uint64{0, 1, 2000, 20_000} {
			synctest.Test(t, func(t *testing.T) {
				var read uint64
				for page, err := range Pages(t.Context(), growing(start, rate)) {
					if read = page.Next; err != nil || read > start+60*rate+2*wire.MaxPage {
						t.Fatalf("from %d, at %d a second: still reading at %d: %v", start, rate, read, err)
					}
				}
				if read < start {
					t.Fatalf("from %d, at %d a second: ended at %d", start, rate, read)
				}
			})
		}
	}
}

func TestAFailedSearchEndsNoList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 50*wire.MaxPage + 1
		whole := growing(total, 0)
		var read uint64
		for page, err := range Pages(t.Context(), func(ctx context.Context, q client.Query) (client.Page, error) {
			if q.Limit == 1 {
				return client.Page{}, errors.New("no answer")
			}
			return whole(ctx, q)
		}) {
			if err != nil {
				t.Fatal(err)
			}
			read = page.Next
		}
		if read != total {
			t.Fatalf("ended at %d of %d", read, total)
		}
	})
}
