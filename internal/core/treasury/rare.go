package treasury

import (
	"math"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// Few requests are ever refused or pending. To find them, a list would have to read every record, most of them from
// the archive. So each of the two statuses has an index, with one bit for each page of records. The bit is set once a
// request there has had the status, and is never cleared. Requests from before the books are not indexed.

const (
	rareBytes      = 256 // of a page of an index; one that has no bit set is not stored
	requestsInRare = rareBytes * 8 * recordsInPage
)

// The parts of [spaceBooks] that hold the indexes.
const partRefused, partPending = 0x100, 0x101

func rareKey(status request.Status, number uint64) paged.Key {
	key := paged.Key{Space: spaceBooks, Part: partRefused, Page: (number - 1) / requestsInRare}
	if status == request.Pending {
		key.Part = partPending
	}
	return key
}

func rareBit(number uint64) uint64 { return (number - 1) % requestsInRare / recordsInPage }

type rarePage []byte

func (p rarePage) has(bit uint64) bool { return p[bit/8]>>(bit%8)&1 == 1 }

func readRare(s *paged.Store, key paged.Key) rarePage {
	page := s.Find(key)
	if page == nil {
		return make(rarePage, rareBytes)
	}
	if len(page) != rareBytes {
		paged.Corrupt("page %v has %d bytes", key, len(page))
	}
	return page
}

// noteRare enters a request that becomes refused or pending.
func (rs *records) noteRare(status request.Status, number uint64) {
	key, bit := rareKey(status, number), rareBit(number)
	if page := readRare(rs.store, key); !page.has(bit) {
		page = slices.Clone(page)
		page[bit/8] |= 1 << (bit % 8)
		rs.store.Set(key, page)
	}
}

// rareIndex reads a status's index, for one call.
type rareIndex struct {
	group  *group
	status request.Status
	key    paged.Key
	page   rarePage
}

// gap returns numbers around one, from the first up to but without the second, whose requests have never had the status.
// Both are the number itself if its own request may have, as for any status without an index.
func (x *rareIndex) gap(number uint64) (from, to uint64) {
	unindexed := x.group.books.received.first
	if x.status != request.Refused && x.status != request.Pending || number <= unindexed {
		return number, number
	}
	if key := rareKey(x.status, number); key != x.key {
		x.key, x.page = key, readRare(x.group.records.store, key)
	}
	low, high := rareBit(number), rareBit(number)
	if x.page.has(low) {
		return number, number
	}
	for low > 0 && !x.page.has(low-1) {
		low--
	}
	for high < 8*rareBytes && !x.page.has(high) {
		high++
	}
	first := x.key.Page*requestsInRare + 1
	return max(first+low*recordsInPage, unindexed+1), first + high*recordsInPage
}

// rareOutcomes finds the first outcomes that a filter may want, if it doesn't want Received.
type rareOutcomes struct {
	indexes []rareIndex
	to      uint64 // where the last gap ends; first outcomes are logged in order
}

func (g *group) rareOutcomes(f Filter) (r rareOutcomes) {
	for _, status := range []request.Status{request.Pending, request.Refused} {
		if f.Statuses>>status&1 == 1 && f.Statuses>>request.Received&1 == 0 {
			r.indexes = append(r.indexes, rareIndex{group: g, status: status})
		}
	}
	return r
}

// rulesOut reports whether the filter wants none of a run.
func (r *rareOutcomes) rulesOut(run eventRun) bool {
	if run.kind != outcome || r.indexes == nil {
		return false
	}
	if run.first+run.count > r.to {
		r.to = math.MaxUint64
		for i := range r.indexes {
			_, to := r.indexes[i].gap(run.first)
			r.to = min(r.to, to)
		}
	}
	return run.first+run.count <= r.to
}
