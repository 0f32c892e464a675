package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A payment to a closed wallet is *uncredited*. It gets a record, which is kept for ever, and an event of its own kind.
//
// One that comes after the closing point, while the era has yet to end, is *set aside*. It can't hold the closing up, and has no
// event, since a repeal may still come. Once the wallet has closed, or stays open, it is received as if it arrived only then.
//
// Invariant: [Totals.Uncredited] is the sum of a treasury's records and of its coins that are set aside. Earlier plans kept only that sum.

// setAsideTurn is how many of the coins that were set aside an epoch receives.
const setAsideTurn = 256

// Uncredited is a payment to a wallet that is closed, or one that is set aside while it closes.
type Uncredited struct {
	Deposit
	Number uint64 // from 1, in the group; those that are set aside are counted apart

	hops ledger.Hops
}

// late is zero, and has no page, until a group under [latePaymentsRecorded] has had such a payment.
type late struct {
	recorded uint64
	aside    Span // the numbers of those that are set aside, less one
}

// receive gives a coin that the ledger has confirmed its one place.
func (t *Treasury) receive(a *account, d *arriving) {
	switch g := t.group(); {
	case d.coin.Wallet() < g.wallets.open:
		a.noteUncredited(d.coin.Amount, +1)
		if g.has(latePaymentsRecorded) {
			g.wallets.late.recorded++
			g.storeLate(partUncredited, g.wallets.late.recorded, d)
			g.events.add(uncrediting, g.wallets.late.recorded, 1)
		}
	case g.wallets.survey.passed && g.setsAside(d.coin.Wallet()):
		a.noteUncredited(d.coin.Amount, +1)
		g.wallets.late.aside.To++
		g.storeLate(partSetAside, g.wallets.late.aside.To, d)
	case a.screens(d.run):
		a.freeze(d.coin, d.run.From)
	default:
		a.deposit(d.coin, d.run.From)
		a.noteArrival(d.coin.Amount, d.run)
	}
}

func (g *group) setsAside(wallet int) bool {
	return g.pastClosingPoint() && wallet < g.closing.closingBelow()
}

// noteUncredited counts a payment that the treasury has not credited, or with -1 takes it off.
func (a *account) noteUncredited(amount bitcoin.Amount, sign int) {
	a.wallets.uncredited.add(amount, sign)
	a.totals.Uncredited += bitcoin.Amount(sign) * amount
	a.saveGivenUp()
}

// owesSetAside reports whether some coins are set aside for a closing that is over.
func (g *group) owesSetAside() bool {
	return g.wallets.late.aside.From < g.wallets.late.aside.To && !g.pastClosingPoint()
}

// creditedUpTo returns the position up to which the treasuries have all of the ledger's deposits. No refusal rests on a later one.
func (g *group) creditedUpTo() uint64 {
	if g.owesSetAside() {
		return 0
	}
	return g.feed.position
}

// receiveSetAside comes before an epoch's entries of the ledger.
func (t *Treasury) receiveSetAside() {
	g := t.group()
	for turn := 0; turn < setAsideTurn && g.owesSetAside() && !g.awaitsTime(); turn++ {
		g.wallets.late.aside.From++
		u := g.readLate(partSetAside, g.wallets.late.aside.From)
		t.store.Delete(lateKey(partSetAside, u.Number))
		a := t.wake(u.Treasury)
		a.noteUncredited(u.Amount, -1)
		t.receive(a, &arriving{DepositRun{Coins: 1, From: u.From, Hops: u.hops, Treasury: u.Treasury}, u.Coin})
		a.reviewAll(forFees)
	}
}

func lateKey(part uint16, number uint64) paged.Key {
	return paged.Key{Space: spaceRoster, Part: part, Page: number}
}

func (g *group) storeLate(part uint16, number uint64, d *arriving) {
	page := appendNumbers(append([]byte(nil), d.coin.TxID[:]...), uint64(d.coin.Index), uint64(d.coin.Address), uint64(d.coin.Amount))
	page = appendNumbers(page, uint64(d.run.Treasury), uint64(d.run.From), uint64(d.run.Hops), uint64(g.books.now))
	g.records.store.Set(lateKey(part, number), page)
}

func (g *group) readLate(part uint16, number uint64) *Uncredited {
	u := &Uncredited{Number: number}
	g.records.store.Read(lateKey(part, number), func(r *codec.Reader) {
		r.Fill(u.TxID[:])
		u.Index, u.Address, u.Amount = uint32(r.Int(math.MaxUint32)), uint32(r.Int(math.MaxUint32)), bitcoin.ReadSum(r)
		u.Treasury, u.From = uint32(r.Int(charter.MaxTreasuries)), ledger.Origin(r.Int(math.MaxUint8))
		u.hops, u.ConfirmedAt = ledger.Hops(r.Int(math.MaxUint8)), readTime(r)
	})
	return u
}

// UncreditedPage is some of the group's uncredited payments, oldest first.
type UncreditedPage struct {
	List []Uncredited
	Next uint64 // the number to go on after
	More bool
	// Unrecorded says that the group has had further ones under an earlier plan, which are only in its sums.
	Unrecorded bool
}

// Uncredited returns up to limit of the records after a number, or else of the coins that are set aside.
func (t *Treasury) Uncredited(setAside bool, after uint64, limit int) (page UncreditedPage, err error) {
	defer paged.Catch(&err)
	g := t.group()
	l := &g.wallets.late
	part, all := partUncredited, Span{0, l.recorded}
	if setAside {
		part, all = partSetAside, l.aside
	}
	for page.Next = max(after, all.From); page.Next < all.To && len(page.List) < min(limit, scatteredRows); page.Next++ {
		page.List = append(page.List, *g.readLate(part, page.Next+1))
	}
	page.More, page.Unrecorded = page.Next < all.To, g.wallets.uncredited.Coins > l.recorded+l.aside.To-l.aside.From
	return page, nil
}

var lateCountsKey = paged.Key{Space: spaceRoster, Part: partLate}

func (l *late) save(s *paged.Store) {
	if *l != (late{}) {
		s.Set(lateCountsKey, appendNumbers(nil, l.recorded, l.aside.From, l.aside.To))
	}
}

func (l *late) load(s *paged.Store) {
	s.ReadIfAny(lateCountsKey, func(r *codec.Reader) { *l = late{r.Uvarint(), Span{r.Uvarint(), r.Uvarint()}} })
}
