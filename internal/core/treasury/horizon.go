package treasury

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// The plan never reads or writes a page of records behind the horizon, so those pages can leave the disk. Otherwise
// one replayed batch would make every signer wait for its archive. As the horizon passes a record, it keeps what the
// plan still needs of it:
//
//   - A check: the 64 bits of the id's hash that follow those in the index. An old id is thus known by 128 bits, and
//     nobody can find another id that passes for it.
//   - A straggler: a copy of the record, if the request is still open. That copy is the true one from then on.
//
// Old pages of events, deposits and fees are behind it too. The plan needs nothing of those.
//
// The horizon moves at a bounded pace, so it also works through the records of plans 1 to 4.

const (
	// recentRequests is how far the horizon stays behind. Nearly all retries and reads are of those.
	recentRequests  = 1 << 21
	eventsOfRequest = 4

	checkSize    = 8
	checksInPage = 4 * recordsInPage // the horizon moves by a page of these
)

// The parts of spaceRecords, beside the records in part 0.
const partChecks, partStragglers = 0x100, 0x101

var horizonKey = rosterKey.Plus(1)

// ErrOld is the plan's answer to an id whose record is behind the horizon. The answer has the request's number, and
// [Treasury.AnswerOld] completes it.
var ErrOld = request.Errorf(request.CodeUnavailable, "id", "this id was used long ago, and its record could not be read; send it again")

// horizon is stored from when it first differs from the zero value.
type horizon struct {
	// The requests after first, up to last, are behind it. Those up to first are inherited or of plan 1, and renamed.go
	// compares new withdrawals with them.
	first, last uint64
	events      uint64 // how many pages of events are behind it
	settlements uint64 // and of settled.go
	recent      uint64 // if not zero, in place of recentRequests
	skipped     uint64 // how many numbers were never used, and are not in the index: see [Skip]
}

func (h *horizon) covers(number uint64) bool { return number <= h.last && number > h.first }

func (h *horizon) save(s *paged.Store) {
	if *h != (horizon{}) {
		page := appendNumbers(nil, h.first, h.last, h.events, h.settlements, h.recent)
		if h.skipped > 0 {
			page = appendNumbers(page, h.skipped)
		}
		s.Set(horizonKey, page)
	}
}

func readHorizon(s *paged.Store) (h horizon) {
	s.ReadIfAny(horizonKey, func(r *codec.Reader) {
		h = horizon{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), 0}
		if r.Len() > 0 {
			h.skipped = r.Uvarint()
		}
	})
	return h
}

// moveHorizon ends an epoch that has recorded so many requests. It passes at most two pages of checks more than that.
func (t *Treasury) moveHorizon(recorded uint64) {
	g := t.group()
	h := &g.records.horizon
	recent := cmp.Or(h.recent, recentRequests)
	h.events = (g.events.count - min(g.events.count, eventsOfRequest*recent)) / eventsInPage
	written := g.flights.next - min(g.flights.next, recent)
	if len(g.flights.order) > 0 {
		written = min(written, g.flights.order[0])
	}
	h.settlements = written / flightsInPage
	if h.last == 0 && g.records.count >= recent {
		kept := max(t.charter.Predecessor.Requests, t.first().rules.Past(0).Last)
		h.first = (kept + checksInPage - 1) / checksInPage * checksInPage
		h.last = h.first
	}
	for pages := recorded/checksInPage + 2; pages > 0 && h.last+checksInPage+recent <= g.records.count; pages-- {
		g.passRecords()
	}
}

func (g *group) passRecords() {
	rs, checks := &g.records, make([]byte, 0, checksInPage*checkSize)
	var p *recordPage
	for before := rs.horizon.last; before < rs.horizon.last+checksInPage; before++ {
		if before%recordsInPage == 0 {
			if p = rs.changed.Peek(before / recordsInPage); p == nil {
				p = rs.read(before / recordsInPage) // in the cache it would take the place of a recent one
			}
		}
		data := rs.within(p, before+1)
		r := parseRecord(before+1, data)
		checks = binary.BigEndian.AppendUint64(checks, checkID(r.requester, r.id))
		if g.needs(r) {
			rs.store.Set(stragglerKey(r.number), slices.Clone(data))
		}
	}
	rs.store.Set(checksKey(rs.horizon.last+1), checks)
	rs.horizon.last += checksInPage
}

// needs reports whether the plan may yet read a record by its number. [Open] reads those of a whole page of flights.
func (g *group) needs(r record) bool {
	return r.refusal == "" && (!r.reason().ended() || r.reason() == planned && g.flights.page(r.template()) != nil)
}

// straggler returns the encoding of a record, or nil unless it was open when the horizon passed it.
func (rs *records) straggler(number uint64) []byte {
	if !rs.horizon.covers(number) {
		return nil
	}
	data := rs.store.Find(stragglerKey(number))
	if data != nil {
		paged.Decode(stragglerKey(number), data, checkRecord)
	}
	return data
}

// isOld reports whether the plan must do without a record. Its request is then final.
func (rs *records) isOld(number uint64) bool {
	return rs.horizon.covers(number) && rs.straggler(number) == nil
}

// listCost returns what a list is charged for reading a record after another. An old one in another segment may take a
// recall, after which the list begins again.
func (rs *records) listCost(previous, number uint64) int {
	const recordsInSegment = 64 * recordsInPage
	if rs.horizon.covers(number) && (previous-1)/recordsInSegment != (number-1)/recordsInSegment {
		return scanBudget / scatteredRows
	}
	return 1
}

// check returns that of a request behind the horizon.
func (rs *records) check(number uint64) uint64 {
	page := rs.store.Get(checksKey(number))
	if len(page) != checksInPage*checkSize {
		paged.Corrupt("the page with the check of request %d has %d bytes", number, len(page))
	}
	return binary.BigEndian.Uint64(page[(number-1)%checksInPage*checkSize:])
}

func checksKey(number uint64) paged.Key {
	return paged.Key{Space: spaceRecords, Part: partChecks, Page: (number - 1) / checksInPage}
}

func stragglerKey(number uint64) paged.Key {
	return paged.Key{Space: spaceRecords, Part: partStragglers, Page: number}
}

// AnswerOld returns the answer that the plan would have given in place of [ErrOld], had it read the record.
func (t *Treasury) AnswerOld(number uint64, w *request.Withdrawal) (reply request.Answer, err error) {
	defer paged.Catch(&err)
	r := t.group().records.get(number)
	retry := w.HasOnlyID() || r.asks(w)
	return request.Answer{Record: t.ownerOf(r.requester).describe(r, w.ID), Retry: retry, Conflict: !retry}, nil
}

// Settled returns the ranges of keys that neither [Open] nor any later epoch reads or writes. They
// only grow.
func (t *Treasury) Settled() []store.Range { return t.group().records.horizon.settled() }

func (h *horizon) settled() []store.Range {
	return []store.Range{
		paged.Range(recordKey(h.first/recordsInPage), recordKey(h.last/recordsInPage)),
		paged.Range(depositsKey(0), depositsKey(h.events)),
		paged.Range(eventKey(0), eventKey(h.events)),
		paged.Range(settledKey(0), settledKey(h.settlements)),
	}
}
