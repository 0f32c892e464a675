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
	Change charter.Change
	Time   request.Time
	Voters []int
	Voided bool // it could no longer take effect
}

// recordChange comes before the change voids its approvals.
func (t *Treasury) recordChange(book *rules.Book, change charter.Change, voided bool, out *Outcome) {
	g := t.group()
	at := g.latest()
	if change.Action == charter.Pause { // it doesn't wait for the clocks of votes
		at = g.market.now
	}
	m := Amendment{change, g.books.now, book.Approvers(change, at), voided}
	out.Amendments = append(out.Amendments, m)
	page := codec.AppendInt(codec.AppendBool(appendNumbers(nil, g.books.changes), voided), len(m.Voters))
	for _, member := range m.Voters {
		page = codec.AppendInt(page, member)
	}
	t.store.Set(historyKey(change.Treasury, change.Version), change.Append(page))
	g.books.changes++
}

// History returns up to limit changes to the rules of a treasury or of [charter.Group], from a version on. Those of
// plans 1 to 4 are not known.
func (t *Treasury) History(n uint32, from uint64, limit int) (list []Amendment, more bool, err error) {
	defer paged.Catch(&err)
	if !t.has(n) {
		return nil, false, request.ErrUnknownTreasury
	}
	book, _ := t.bookOf(n, t.peek)
	from = min(from, book.Version())
	from += uint64(sort.Search(int(book.Version()-from), func(i int) bool { return t.store.Find(historyKey(n, from+uint64(i))) != nil }))
	for budget := historyBudget; from < book.Version() && len(list) < limit && budget > 0; from++ {
		var m Amendment
		t.store.Read(historyKey(n, from), func(r *codec.Reader) {
			budget -= r.Len()
			m.Time, m.Voided = t.group().books.changed.of(r.Uvarint()), r.Bool()
			m.Voters = readList(r, t.charter.Size(), 1, func(r *codec.Reader) int { return r.Int(t.charter.Size() - 1) })
			m.Change = charter.ReadChange(r)
		})
		if m.Time == 0 { // its epoch is not committed yet
			return list, true, nil
		}
		list = append(list, m)
	}
	return list, from < book.Version(), nil
}

// historyKey puts the same version of neighbouring treasuries together, since most have few.
func historyKey(treasury uint32, version uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partHistory, Page: version<<32 | uint64(treasury)}
}
