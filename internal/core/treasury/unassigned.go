package treasury

import (
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A salvage hands over the payments for which it could prove no id. Any id may be the one that such a payment was
// for. So in its treasury, a withdrawal with its address and amount is ambiguous: it is not paid, and called neither
// paid nor unpaid, until a quorum has assigned every such payment.

const unassignedInPage = 1024

// HeldInDoubt is the reason why an inherited request waits, if it fits an unassigned payment.
const HeldInDoubt = HeldPrefix + "an earlier group may have paid it, and the operators have yet to settle that"

var errUnassigned = request.Errorf(request.CodeAmbiguous, "id",
	"an earlier group paid this amount to this address and lost the id, which may have been this one, so it is not paid now; "+
		"ask the operators to settle that with 'quorate succession assign', and then send the same id again")

var errUnproven = request.Errorf(request.CodeAmbiguous, "id",
	"an earlier group, whose last records were lost or whose coins were not seen to move, may have signed a payment for this that can still be mined; "+
		"this group never pays it, and a new id is safe only once the operators have ruled that out")

// unassigned is those payments, of one treasury. They stay in the pages in which they were inherited, so a page may
// become empty. The zero value has none.
type unassigned struct {
	store    *paged.Store
	treasury uint32
	pages    uint64
	contents *paged.Box[map[handover.Content]int] // how many payments have each
}

func unassignedKey(treasury uint32, page uint64) paged.Key {
	return paged.Key{Space: spaceRules, Part: 20, Page: uint64(treasury)<<32 | page}
}

// furtherUnassignedKey is that of the treasury and number of the nth page that is not treasury 0's. So the group's list
// visits no treasury that has none.
func furtherUnassignedKey(n uint64) paged.Key { return paged.Key{Space: spaceRules, Part: 21, Page: n} }

func newUnassigned(s *paged.Store) unassigned {
	u := unassigned{store: s, contents: paged.NewBox[map[handover.Content]int](s)}
	*u.contents.Get() = map[handover.Content]int{}
	return u
}

// inheritUnassigned must come before any account but the first is loaded.
func (t *Treasury) inheritUnassigned(payments []handover.Payment) {
	byTreasury, further := map[uint32][]handover.Payment{}, uint64(0)
	for _, p := range payments {
		byTreasury[p.Treasury] = append(byTreasury[p.Treasury], p)
	}
	for _, n := range slices.Sorted(maps.Keys(byTreasury)) {
		u := unassigned{store: t.store, treasury: n}
		for chunk := range slices.Chunk(byTreasury[n], unassignedInPage) {
			u.addPage(chunk, &further)
		}
	}
	t.boxOf(0).Get().loadUnassigned(t.store)
}

// addPage counts a further treasury's page in listed, which is how many of those the group has.
func (u *unassigned) addPage(payments []handover.Payment, listed *uint64) {
	if u.setPage(u.pages, payments); u.treasury > 0 {
		u.store.Set(furtherUnassignedKey(*listed), appendNumbers(nil, uint64(u.treasury), u.pages))
		*listed++
	}
	u.pages++
}

// addLate makes late payments unassigned, as if the handover had listed them. It returns the entries that name a request.
func (a *account) addLate(list charter.Assignments) (named charter.Assignments) {
	s, u := a.records.store, &a.unassigned
	if u.contents == nil {
		*u = newUnassigned(s)
		u.treasury = a.number
	}
	known := map[bitcoin.Outpoint]bool{}
	for _, p := range u.all() {
		known[p.Outpoint] = true
	}
	var page []handover.Payment
	for _, entry := range list {
		if content := (handover.Content{Script: entry.Script, Amount: entry.Amount}); !known[entry.Payment] {
			page, known[entry.Payment] = append(page, handover.Payment{Outpoint: entry.Payment, Content: content}), true
			(*u.contents.Get())[content]++
		}
		if entry.Request != 0 {
			named = append(named, entry)
		}
	}
	listed := uint64(0)
	for s.Find(furtherUnassignedKey(listed)) != nil {
		listed++
	}
	u.addPage(page, &listed)
	return named
}

// loadUnassigned takes no memory for a treasury that has inherited none.
func (a *account) loadUnassigned(s *paged.Store) {
	u := &a.unassigned
	if a.number > 0 {
		if a.number >= a.charter.Predecessor.Treasuries || s.Find(unassignedKey(a.number, 0)) == nil {
			return
		}
		*u = newUnassigned(s)
		u.treasury = a.number
	}
	contents := *u.contents.Get()
	for ; s.Find(unassignedKey(u.treasury, u.pages)) != nil; u.pages++ {
		for _, p := range u.page(u.pages) {
			contents[p.Content]++
		}
	}
}

func (u *unassigned) page(n uint64) (payments []handover.Payment) {
	u.store.Read(unassignedKey(u.treasury, n), func(r *codec.Reader) { payments = handover.ReadPayments(r) })
	for i := range payments {
		payments[i].Treasury = u.treasury
	}
	return payments
}

func (u *unassigned) setPage(n uint64, payments []handover.Payment) {
	u.store.Set(unassignedKey(u.treasury, n), handover.AppendPayments(nil, payments))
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

// Unassigned returns a page of all treasuries' inherited payments that have no id. Pages are numbered from 0, and may be empty.
func (t *Treasury) Unassigned(page uint64) (payments []handover.Payment, more bool, err error) {
	defer paged.Catch(&err)
	first := &t.first().unassigned
	has := func(page uint64) bool {
		return page < first.pages || t.store.Find(furtherUnassignedKey(page-first.pages)) != nil
	}
	if page < first.pages {
		payments = first.page(page)
	} else if has(page) {
		u, own := unassigned{store: t.store}, uint64(0)
		t.store.Read(furtherUnassignedKey(page-first.pages), func(r *codec.Reader) { u.treasury, own = uint32(r.Int(charter.MaxTreasuries)), r.Uvarint() })
		payments = u.page(own)
	}
	return payments, has(page + 1), nil
}

// inDoubt reports whether r was inherited with no payment, and may have one all the same.
func (a *account) inDoubt(r record) bool {
	return a.inherited(r) && a.status(r) == request.Received && a.doubtAbout(r) != nil
}

// doubtAbout returns why such a request may have a payment.
func (a *account) doubtAbout(r record) *request.Error {
	if a.unassigned.fits(r.script, r.amount) {
		return errUnassigned
	} else if r.number <= a.charter.Unproven() {
		return errUnproven
	}
	return nil
}

// ignoresAssign reports whether a change would assign payments once a handover is final.
func (t *Treasury) ignoresAssign(change charter.Change, book *rules.Book) bool {
	return change.Action == charter.Assign && book.Closed() && (t.Closed() || !t.group().has(retiredAssign))
}

// assign carries out a quorum's change. It passes over an entry that doesn't fit, so no payment confirms two requests
// or one with another address or amount, and no outcome changes.
func (a *account) assign(list charter.Assignments) {
	if list.Late() {
		list = a.addLate(list)
	}
	if a.agreed.has(votesAdoptIDs) {
		a.adopt(list)
	}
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
