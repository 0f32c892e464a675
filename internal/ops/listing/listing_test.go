package listing

import (
	"context"
	"testing"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

func TestPagesReadAheadShowEachRequestOnceAndInOrder(t *testing.T) {
	const total, shortPageAfter = 20*wire.MaxPage + 7, 3 * wire.MaxPage
	list := func(_ context.Context, q client.Query) (client.Page, error) {
		size := q.Limit
		if q.After == shortPageAfter { // which spoils the guesses made so far
			size = 10
		}
		page := client.Page{Next: q.After}
		for page.Next < total && len(page.Results) < size {
			page.Next++
			page.Results = append(page.Results, client.Result{Number: page.Next})
		}
		page.More = page.Next < total
		return page, nil
	}
	var last uint64
	for page, err := range Pages(t.Context(), list) {
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range page.Results {
			if last++; r.Number != last {
				t.Fatalf("request %d came in place of %d", r.Number, last)
			}
		}
	}
	if last != total {
		t.Fatalf("listed %d requests of %d", last, total)
	}
}
