package treasury

import (
	"iter"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// A read stops at the first page that has left the disk, and is made again once that is back. A quiet treasury's rows
// each lie in another segment, so it would wait for the archive once for every row. The functions here take such a read's
// error, and add what the read would lack next. They never change an answer. See journal/reads-timed.md.

// scatteredRows bounds one call's rows, if each needs a page of its own. It bounds the call's time on the signer's loop,
// and its fetches from the archive.
const scatteredRows = 128

// aheadOfRequests is for a read that wants at most so many of some requests.
func (a Account) aheadOfRequests(err error, numbers iter.Seq[uint64], most int) error {
	return paged.ReadAhead(err, numbers, min(most, scatteredRows), func(number uint64) {
		r := a.records.get(number)
		a.group.itemize(new(a.describe(r, "")), r)
	})
}

// stillWanted returns how many of the next requests a list with so much room is likely to read. Old requests are
// nearly all confirmed, and a list of another status skips those.
func stillWanted(status request.Status, room int) int {
	if status != request.Unknown && status != request.Confirmed {
		return 0
	}
	return room
}

// aheadOfStatement is for a statement that has come to a page of events.
func (a Account) aheadOfStatement(err error, p Period, reached uint64, most int) error {
	pages := func(yield func(uint64) bool) {
		last := p.Until / eventsInPage
		if p.To != 0 {
			last = min(last, a.group.books.turned.before(p.To))
		}
		for number := range a.bookedFrom(reached) {
			if number > last || !yield(number) {
				return
			}
		}
	}
	return paged.ReadAhead(err, pages, scatteredRows, func(number uint64) {
		if most--; most < 0 {
			return
		}
		for range a.movements(number, p) {
			most--
		}
	})
}

// aheadOfEvents is for one treasury's events, which a stream reads to their end. Most of its pages are others'.
func (s *sieve) aheadOfEvents(err error, cursor, until uint64) error {
	const pagesInSegment, segments = 64, 8
	if s == nil {
		return err
	}
	pages := func(yield func(uint64) bool) {
		for page := cursor / eventsInPage; page < until/eventsInPage && yield(page); {
			page += pagesInSegment
		}
	}
	err = paged.ReadAhead(err, pages, segments, func(page uint64) { s.events.store.Find(eventKey(page)) })
	if s.found == 0 {
		return err
	}
	return s.aheadOfRequests(err, s.requestsFrom(s.found), scatteredRows)
}
