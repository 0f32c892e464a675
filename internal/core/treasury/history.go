package treasury

import (
	"sort"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// historyBudget is about how many bytes of changes one call of [Treasury.History] reads. A policy can be large.
const historyBudget = 128 << 10

// Amendment is a change of rules that had its approvals, and so raised their version above its own.
type Amendment struct {
	Change  charter.Change
	Version uint64 // that it raised the rules to; a pause also raises those of other books than its own
	Time    request.Time
	Voters  []int
	Voided  bool // it could no longer take effect
	// Committee is the one that had the voters' seats at the time.
	Committee *charter.Committee
}

// recordChange comes before the change voids its approvals.
func (t *Treasury) recordChange(book *rules.Book, change charter.Change, voided bool, out *Outcome) Amendment {
	g := t.group()
	at := g.latest()
	if change.Action == charter.Pause { // it doesn't wait for the clocks of votes
		at = g.market.now
	}
	m := Amendment{change, change.Version + 1, g.books.now, book.Approvers(change, at), voided, g.committee}
	out.Amendments = append(out.Amendments, m)
	t.writeHistory(change.Treasury, book, m)
	return m
}

// writeHistory adds a page to the history of a treasury or of [charter.Group], before its book counts the change.
func (t *Treasury) writeHistory(n uint32, book *rules.Book, m Amendment) {
	g := t.group()
	page := codec.AppendInt(codec.AppendBool(appendNumbers(nil, g.books.changes), m.Voided), len(m.Voters))
	for _, member := range m.Voters {
		page = codec.AppendInt(page, member)
	}
	t.store.Set(historyPages.newKey(&g.agreement, n, book.Changes()), m.Change.Append(page))
	g.books.changes++
}

// readHistory returns what a page of any of the group's histories says, and its size.
func (a *account) readHistory(n uint32, place uint64) (m Amendment, size int) {
	historyPages.read(a.records.store, n, place, func(r *codec.Reader) {
		size = r.Len()
		change := r.Uvarint()
		m.Time, m.Voided, m.Committee = a.books.changed.of(change), r.Bool(), a.committeeOf(change)
		m.Voters = readList(r, a.charter.Size(), 1, func(r *codec.Reader) int { return r.Int(a.charter.Size() - 1) })
		m.Change = charter.ReadChange(r)
	})
	if m.Version = m.Change.Version + 1; n == charter.Group { // the change may be treasury 0's pause
		m.Version = place + 1
	}
	return m, size
}

// History returns up to limit changes to the rules of a treasury or of [charter.Group], from a version on: one for
// each version. Those of plans 1 to 4 are not known.
func (t *Treasury) History(n uint32, from uint64, limit int) (list []Amendment, more bool, err error) {
	defer paged.Catch(&err)
	if !t.has(n) {
		return nil, false, request.ErrUnknownTreasury
	}
	book, _ := t.bookOf(n, t.peek)
	from, place := t.seekHistory(n, book, min(from, book.Version()))
	for budget := historyBudget; from < book.Version() && len(list) < limit && budget > 0; from++ {
		var m Amendment
		var size int
		if place < book.Changes() {
			m, size = t.first().readHistory(n, place)
		}
		if budget -= size; m.Version == from+1 {
			place++
		} else { // a version that has no page here is a pause of the group
			t.store.Read(pauseKey(t.pausesBefore(n)+from-place), func(r *codec.Reader) { m, _ = t.first().readHistory(charter.Group, r.Uvarint()) })
			m.Version = from + 1
		}
		if m.Time == 0 { // its epoch is not committed yet
			return list, true, nil
		}
		list = append(list, m)
	}
	return list, from < book.Version(), nil
}

// seekHistory returns the first known version from one on, and the place of the first page that is not before that.
func (t *Treasury) seekHistory(n uint32, book *rules.Book, from uint64) (version, place uint64) {
	least := from - min(from, book.Version()-book.Changes())
	least += uint64(sort.Search(int(book.Changes()-least), func(i int) bool { return historyPages.find(t.store, n, least+uint64(i)) != nil }))
	version = max(from, least)
	return version, least + uint64(sort.Search(int(min(version, book.Changes())-least), func(i int) bool {
		m, _ := t.first().readHistory(n, least+uint64(i))
		return m.Version > version
	}))
}
