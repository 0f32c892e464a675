package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A salvage hands over the payments for which it could prove no id. Any id may be the one that such a payment was
// for. So a withdrawal with its address and amount is ambiguous: it is not paid, and called neither paid nor unpaid,
// until a quorum has assigned every such payment.

const unassignedInPage = 1024

// HeldInDoubt is the reason why an inherited request waits, if it fits an unassigned payment.
const HeldInDoubt = HeldPrefix + "an earlier group may have paid it, and the operators have yet to settle that"

var errUnassigned = request.Errorf(request.CodeAmbiguous, "id",
	"an earlier group paid this amount to this address and lost the id, which may have been this one, so it is not paid now; "+
		"ask the operators to settle that with 'quorate succession assign', and then send the same id again")

// unassigned is those payments. They stay in the pages in which they were inherited, so a page may become empty.
// The zero value has none, and can inherit none.
type unassigned struct {
	store    *paged.Store
	pages    uint64
	contents *paged.Box[map[handover.Content]int] // how many payments have each
}

func unassignedKey(page uint64) paged.Key { return paged.Key{Space: spaceRules, Part: 20, Page: page} }

func newUnassigned(s *paged.Store) unassigned {
	u := unassigned{store: s, contents: paged.NewBox[map[handover.Content]int](s)}
	*u.contents.Get() = map[handover.Content]int{}
	return u
}

func (u *unassigned) inherit(payments []handover.Payment) {
	page := uint64(0)
	for chunk := range slices.Chunk(payments, unassignedInPage) {
		u.setPage(page, chunk)
		page++
	}
	u.load()
}

func (u *unassigned) load() {
	contents := *u.contents.Get()
	for ; u.store.Find(unassignedKey(u.pages)) != nil; u.pages++ {
		for _, p := range u.page(u.pages) {
			contents[p.Content]++
		}
	}
}

func (u *unassigned) page(n uint64) (payments []handover.Payment) {
	u.store.Read(unassignedKey(n), func(r *codec.Reader) { payments = handover.ReadPayments(r) })
	return payments
}

func (u *unassigned) setPage(n uint64, payments []handover.Payment) {
	u.store.Set(unassignedKey(n), handover.AppendPayments(nil, payments))
}

func (u *unassigned) all() (payments []handover.Payment) {
	for n := range u.pages {
		payments = append(payments, u.page(n)...)
	}
	return payments
}

func (u *unassigned) any() bool { return u.pages > 0 && len(*u.contents.Peek()) > 0 }

func (u *unassigned) fits(script []byte, amount bitcoin.Amount) bool {
	return u.any() && (*u.contents.Peek())[handover.Content{Script: string(script), Amount: amount}] > 0
}

// remove offers each payment to settle, and drops those for which that reports true.
func (u *unassigned) remove(settle func(handover.Payment) bool) {
	for n := range u.pages {
		var kept []handover.Payment
		payments, contents := u.page(n), *u.contents.Get()
		for _, p := range payments {
			if !settle(p) {
				kept = append(kept, p)
			} else if contents[p.Content]--; contents[p.Content] == 0 {
				delete(contents, p.Content)
			}
		}
		if len(kept) < len(payments) {
			u.setPage(n, kept)
		}
	}
}

// Unassigned returns a page of the inherited payments that have no id. Pages are numbered from 0, and may be empty.
func (t *Treasury) Unassigned(page uint64) (payments []handover.Payment, more bool, err error) {
	defer paged.Catch(&err)
	if page >= t.first().unassigned.pages {
		return nil, false, nil
	}
	return t.first().unassigned.page(page), page+1 < t.first().unassigned.pages, nil
}

// inDoubt reports whether r was inherited with no payment, and fits an unassigned one.
func (a *account) inDoubt(r record) bool {
	return a.inherited(r) && a.status(r) == request.Received && a.unassigned.fits(r.script, r.amount)
}

// assign carries out a quorum's change. It passes over an entry that doesn't fit, so no payment confirms two requests
// or one with another address or amount, and no outcome changes.
func (a *account) assign(list []charter.Assignment) {
	owners := map[bitcoin.Outpoint]uint64{}
	for _, entry := range list {
		owners[entry.Payment] = entry.Request
	}
	payments := map[uint64]bitcoin.Outpoint{}
	a.unassigned.remove(func(p handover.Payment) bool {
		number, listed := owners[p.Outpoint]
		if number == 0 || number > a.records.count {
			return listed && number == 0
		}
		r := a.records.get(number)
		if _, paid := payments[number]; paid || !a.inDoubt(r) || string(r.script) != p.Script || r.amount != p.Amount {
			return false
		}
		payments[number] = p.Outpoint
		return true
	})
	a.sift([]reason{givenUp}, planned, func(r *record) bool { _, paid := payments[r.number]; return paid })
	for number, p := range payments {
		a.records.setTemplate(number, 0, int(p.Index), &p.TxID)
		a.totals.Received--
	}
}
