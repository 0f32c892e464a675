package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// countedKey is that of a page with the epoch in which a request went into its requester's own volume. A cancel
// needs it to give the amount back. The page lasts while the request waits.
func countedKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partCounted, Page: number}
}

// useQuota counts a request from now on. One that was held and is released counts only once.
func (a *account) useQuota(r *record) {
	if r.marked(markCounted) {
		a.returnQuota(r)
	}
	a.rules.UseQuota(r.requester, r.amount, a.agreed.epoch)
	a.records.store.Set(countedKey(r.number), codec.AppendUvarint(nil, a.agreed.epoch))
	a.records.setMark(r.number, markCounted, true)
	*r = a.records.get(r.number)
}

func (a *account) returnQuota(r *record) {
	var epoch uint64
	a.records.store.Read(countedKey(r.number), func(page *codec.Reader) { epoch = page.Uvarint() })
	a.rules.ReturnQuota(r.requester, r.amount, epoch)
}

// endQuota follows the end of a counted request's wait.
func (a *account) endQuota(r *record, why reason) {
	if why != planned {
		a.returnQuota(r)
		a.backlog.line(forQuota).reviewAll()
	}
	a.records.store.Delete(countedKey(r.number))
}
