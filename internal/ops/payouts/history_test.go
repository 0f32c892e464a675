package payouts

import (
	"context"
	"fmt"
	"testing"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// No look-up guesses the first id from the second, so only the list can show it.
func TestOtherTreasuriesRequestsHideNoPaidRow(t *testing.T) {
	for _, later := range []int{0, 2*wire.MaxPage + 1} {
		g := newFakeGroup()
		g.resultsOf(t, fileOf("inv-001"), Statement{}, "")
		for i := range later {
			g.recorded = append(g.recorded, client.Result{ID: fmt.Sprint("later-", i), Status: client.Confirmed})
		}
		g.long = true
		g.expectRepeats(t, 1, fileOf("inv_1"), "")
	}
}

// endless always has another page, of one length.
type endless struct {
	Client
	length, calls int
}

func (e *endless) List(_ context.Context, q client.Query) (client.Page, error) {
	e.calls++
	return client.Page{Results: make([]client.Result, e.length), Next: q.After - 1e6, More: true}, nil
}

func TestReadingBackGoesJustTheStatedDepth(t *testing.T) {
	for length, want := range map[int]int{1: ownRecent, 32: ownRecent/32 + 1, wire.MaxPage: ownRecent / wire.MaxPage} {
		c := &endless{length: length}
		if err := readBack(t.Context(), c, 1e12, ownRecent, func([]client.Result) {}); err != nil || c.calls != want {
			t.Errorf("pages of %d took %d calls, want %d: %v", length, c.calls, want, err)
		}
	}
}

func TestASpreadsheetsSpellingIsFoundBehindAnyHistory(t *testing.T) {
	for was, now := range map[string]string{
		"000456": "456", " 456 ": "456", "+456": "456", "456.00": "456", "1e5": "100000", "120E3": "120000",
		"true": "TRUE", "2027-01-31": "1/31/2027", "12345678901234567": "12345678901234500",
	} {
		t.Run(was, func(t *testing.T) {
			g := newFakeGroup()
			g.resultsOf(t, fileOf(was), Statement{}, "")
			g.recorded, g.long = append(g.recorded, make([]client.Result, 2*ownRecent)...), !hasManyOriginals(now)
			g.expectRepeats(t, 1, fileOf(now), "")
		})
	}
}
