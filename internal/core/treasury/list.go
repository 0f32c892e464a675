package treasury

import (
	"cmp"
	"iter"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// Requests are numbered across the group, so a quiet treasury's lie far apart. Its statement lists their numbers for
// ever. While treasury 0 is alone it needs none, since all requests are its own.

// stepFormat stores ascending numbers.
var stepFormat = paged.Format[uint64]{
	Append: func(dst []byte, n uint64, previous *uint64) []byte {
		if previous != nil {
			n -= *previous
		}
		return codec.AppendUvarint(dst, n)
	},
	Read: func(data []byte, n *uint64, first bool) int {
		step, size := codec.Uvarint(data)
		if first {
			*n = 0
		}
		*n += step
		return size
	},
}

// skipCost is what a list is charged for skipping requests, which takes a search of the statement.
const skipCost = 32

// requestsFrom yields the numbers of the treasury's requests, from one on.
func (a *account) requestsFrom(from uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := from; a.number == 0 && n <= a.records.count && (a.roster.count == 1 || n <= a.roster.alone); n++ {
			if !yield(n) {
				return
			}
		}
		a.statement.From(a.statement.Search(func(n uint64) bool { return n >= from }))(yield)
	}
}

// List returns up to limit of the treasury's requests with numbers above after, in order. The requester is qualified.
// "" and the status Unknown stand for any. A call does bounded work, so a page may be short or empty though
// there are more: go on from next.
func (a Account) List(requester string, status request.Status, after uint64, limit int) (page []request.Record, next uint64, more bool, err error) {
	defer func() { err = a.aheadOfRequests(err, a.requestsFrom(next), stillWanted(status, limit-len(page))) }()
	defer paged.Catch(&err)
	candidate, budget := a.candidates(status), scanBudget
	for next, more = after, after < a.records.count; more; {
		more = false
		for number := range a.requestsFrom(candidate(next + 1)) {
			if budget -= a.records.listCost(next, number); budget < 0 || len(page) >= limit {
				return page, next, true, nil
			}
			if next = number; candidate(number) > number {
				more, budget = true, budget-skipCost // from the next candidate
				break
			}
			page = a.appendIf(page, number, requester, status)
		}
	}
	return page, max(after, a.records.count), false, nil
}

// appendIf appends a request if it has the requester and the status.
func (a Account) appendIf(page []request.Record, number uint64, requester string, status request.Status) []request.Record {
	r := a.records.get(number)
	if (requester == "" || requester == a.rules.Qualified(r.requester)) && (status == request.Unknown || status == a.status(r)) {
		page = append(page, a.describe(r, string(r.id)))
		a.group.itemize(&page[len(page)-1], r)
	}
	return page
}

// Before returns how many of the group's first requests are known to have been received before a time.
//
// Inherited requests, and those from before the books, have no time. They precede all that has one, so they count only
// if the books have an earlier time than that given. A list shows them otherwise, since they may be what it asks for.
func (a Account) Before(time request.Time) (_ uint64, err error) {
	defer paged.Catch(&err)
	if time == 0 || a.books.received.first > 0 && time <= a.books.earliest() {
		return 0, nil
	}
	return a.books.received.before(time), nil
}

// earliest returns the first time that the books have given anything, or else their present one. Their own beginning
// won't do: the first epoch may have too few clocks.
func (b *books) earliest() request.Time {
	return min(cmp.Or(b.received.of(b.received.first), b.now), cmp.Or(b.changed.of(0), b.now))
}

// Unplaced returns the group's newest request, if it has yet to be dated and may fall on either side of a time. So may all
// after [Account.Before] then.
func (a Account) Unplaced(time request.Time) (newest []request.Record) {
	if time > a.books.now && a.books.received.count < a.records.count {
		newest = append(newest, request.Record{Number: a.records.count, Status: request.Received})
	}
	return newest
}

// requestsBelow yields the numbers of the treasury's requests that are less than one, from the highest down.
func (a *account) requestsBelow(below uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var part []uint64
		for end := a.statement.Search(func(n uint64) bool { return n >= below }); end > 0; end -= uint64(len(part)) {
			start := (end - 1) / paged.PageItems * paged.PageItems
			part = part[:0]
			for n := range a.statement.From(start) {
				if part = append(part, n); uint64(len(part)) == end-start {
					break
				}
			}
			for _, n := range slices.Backward(part) {
				if !yield(n) {
					return
				}
			}
		}
		n := min(below-1, a.records.count)
		if a.roster.count > 1 {
			n = min(n, a.roster.alone)
		}
		for a.number == 0 && n > 0 && yield(n) {
			n--
		}
	}
}

// ListNewest is [Account.List] in the other order, for the numbers between after and below. Go on below next.
func (a Account) ListNewest(requester string, status request.Status, after, below uint64, limit int) (page []request.Record, next uint64, more bool, err error) {
	defer func() {
		err = a.aheadOfRequests(err, a.requestsBelow(cmp.Or(next, below)), stillWanted(status, limit-len(page)))
	}()
	defer paged.Catch(&err)
	lowest, budget := a.candidates(status)(after+1), scanBudget
	index := rareIndex{group: a.group, status: status}
	for more = true; more; {
		more = false
		for number := range a.requestsBelow(cmp.Or(next, below)) {
			if number < lowest {
				break
			}
			if budget -= a.records.listCost(next, number); budget < 0 || len(page) >= limit {
				return page, next, true, nil
			}
			if from, to := index.gap(number); from < to {
				next, more, budget = from, true, budget-skipCost
				break
			}
			page, next = a.appendIf(page, number, requester, status), number
		}
	}
	return page, 1, false, nil
}

// candidates returns a function that gives the first number, from one on, whose request may have a status.
// Requests can wait for ever, so it skips the settled ones after those too.
func (a Account) candidates(status request.Status) func(from uint64) uint64 {
	index := rareIndex{group: a.group, status: status}
	afterGap := func(from uint64) uint64 {
		_, to := index.gap(from)
		return to
	}
	if status == request.Unknown || status.Final() {
		return afterGap
	}
	inFlight := a.records.count + 1
	for _, p := range a.flights.pages {
		if status != request.Pending {
			inFlight = min(inFlight, p.oldest)
		}
	}
	return func(from uint64) uint64 {
		first := inFlight
		for why := range reasons {
			if l := a.backlog.line(why); status == why.status() && l.Len() > 0 && from <= l.last {
				first = min(first, l.lowest())
			}
		}
		return afterGap(max(from, first))
	}
}

// LeastRefused returns the smallest of the treasury's last so many requests, if all were refused for funds or volume, or else 0.
func (a Account) LeastRefused(run int) (least bitcoin.Amount, err error) {
	defer paged.Catch(&err)
	smallest := bitcoin.MaxAmount
	for number := range a.requestsBelow(a.records.count + 1) {
		r := a.describe(a.records.get(number), "")
		if r.Refusal != request.CodeInsufficientFunds && r.Refusal != request.CodeVolumeLimit {
			break
		}
		if smallest, run = min(smallest, r.Amount), run-1; run == 0 {
			return smallest, nil
		}
	}
	return 0, nil
}
