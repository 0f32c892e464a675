package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// countedKey is that of a page with the epoch in which a request went into its requester's own volume. It takes
// that to give the amount back. The page lasts while the request is in a served line.
func countedKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partCounted, Page: number}
}

// useQuota counts a request from now on.
func (a *account) useQuota(r *record) {
	a.rules.UseQuota(r.requester, r.amount, a.agreed.epoch)
	a.records.store.Set(countedKey(r.number), codec.AppendUvarint(nil, a.agreed.epoch))
	a.records.setMark(r.number, markCounted, true)
	*r = a.records.get(r.number)
}

// endQuota follows a counted request out of the served lines. Only one that is paid keeps its volume. A held one is
// measured against the limit again at its release, when its own amount must not stand in its way.
func (a *account) endQuota(r *record, why reason) {
	if why != planned {
		var epoch uint64
		a.records.store.Read(countedKey(r.number), func(page *codec.Reader) { epoch = page.Uvarint() })
		a.rules.ReturnQuota(r.requester, r.amount, epoch)
		a.reviewAll(forQuota)
	}
	a.records.store.Delete(countedKey(r.number))
	a.records.setMark(r.number, markCounted, false)
}
