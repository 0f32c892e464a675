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
		m, number, size := t.readAmendment(n, from)
		m.Time, budget = t.group().books.changed.of(number), budget-size
		if m.Time == 0 { // its epoch is not committed yet
			return list, true, nil
		}
		list = append(list, m)
	}
	return list, from < book.Version(), nil
}

// readAmendment also returns its number among the group's, and its size. It leaves the time out.
func (t *Treasury) readAmendment(n uint32, version uint64) (m Amendment, number uint64, size int) {
	t.store.Read(historyKey(n, version), func(r *codec.Reader) {
		size, number, m.Voided = r.Len(), r.Uvarint(), r.Bool()
		m.Voters = readList(r, t.charter.Size(), 1, func(r *codec.Reader) int { return r.Int(t.charter.Size() - 1) })
		m.Change = charter.ReadChange(r)
	})
	return m, number, size
}

// PastPolicies visits the charter's policy and each that the history has, in no order. It loads no treasury.
// versionOf gives the version of a treasury's rules, or of the group's.
func (t *Treasury) PastPolicies(versionOf func(n uint32) uint64, visit func(n uint32, p *charter.Policy)) (err error) {
	defer paged.Catch(&err)
	changesOf := func(n uint32) {
		for v := versionOf(n); v > 0 && t.store.Find(historyKey(n, v-1)) != nil; v-- {
			switch m, _, _ := t.readAmendment(n, v-1); {
			case m.Voided:
			case m.Change.Action == charter.SetPolicy && n != charter.Group:
				visit(n, m.Change.Policy)
			case m.Change.Action == charter.Create:
				for i := range m.Change.Creates.Len() {
					visit(m.Change.Creates.First+uint32(i), m.Change.Creates.Policy(i))
				}
			}
		}
	}
	visit(0, &t.charter.Policy)
	changesOf(charter.Group)
	for n := range t.Treasuries() {
		changesOf(n)
	}
	return nil
}

// historyKey puts the same version of neighbouring treasuries together, since most have few.
func historyKey(treasury uint32, version uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partHistory, Page: version<<32 | uint64(treasury)}
}
