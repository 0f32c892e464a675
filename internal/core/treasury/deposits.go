package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// The deposits of each page of events have a page of their own. Each treasury lists where its
// own are, for a byte or two each, so they can be read for ever.

// Deposit is a coin that was paid to one of a treasury's addresses.
type Deposit struct {
	bitcoin.Coin
	Treasury    uint32
	From        ledger.Origin
	ConfirmedAt request.Time
}

// noteDeposit logs a deposit at one of the treasury's addresses.
func (a *account) noteDeposit(c *bitcoin.Coin, from ledger.Origin) {
	a.noteMovement()
	l := a.events
	index := uint64(len(l.last.deposits))
	// It is filled in place: to copy a value whose fields were just written makes the processor wait.
	l.last.deposits = append(l.last.deposits, Deposit{})
	d := &l.last.deposits[index]
	d.Coin, d.Treasury, d.From, d.ConfirmedAt = *c, a.number, from, a.books.now
	a.deposits.Push(l.count - l.count%eventsInPage + index) // its page, and its index among that page's deposits
	l.add(deposit, index, 1)
}

// Deposits returns up to limit of the treasury's deposits, oldest first, after so many. A call does bounded work, so
// a page may be short though there are more. Opening coins, and deposits under plans 1 to 4, are not listed.
func (a Account) Deposits(after uint64, limit int) (page []Deposit, more bool, err error) {
	defer func() {
		places := a.deposits.From(after + uint64(len(page)))
		err = paged.ReadAhead(err, places, min(limit-len(page), scatteredRows), func(place uint64) { a.events.store.Find(depositsKey(place / eventsInPage)) })
	}()
	defer paged.Catch(&err)
	var read []Deposit
	number, budget := uint64(0), scatteredRows
	for place := range a.deposits.From(after) {
		turns := read == nil || place/eventsInPage != number
		if len(page) == limit || turns && budget == 0 {
			return page, true, nil
		}
		if turns {
			number, budget = place/eventsInPage, budget-1
			read = a.events.depositsOf(number)
		}
		at := int(place % eventsInPage)
		if at >= len(read) || read[at].Treasury != a.number {
			paged.Corrupt("deposit %d of page %d is not treasury %d's", at, number, a.number)
		}
		page = append(page, read[at])
	}
	return page, false, nil
}

func (l *eventLog) depositsOf(number uint64) []Deposit {
	if number == l.count/eventsInPage {
		return l.last.deposits
	}
	return l.readDeposits(number)
}

func (l *eventLog) writeDeposits(number uint64) {
	if len(l.last.deposits) == 0 {
		return
	}
	l.store.Write(depositsKey(number), func(dst []byte) []byte {
		dst = codec.AppendInt(dst, len(l.last.deposits))
		var previous *bitcoin.Coin
		var at uint64
		for i := range l.last.deposits {
			d := &l.last.deposits[i]
			dst, previous = append(codec.AppendUvarint(d.AppendAfter(dst, previous), uint64(d.Treasury)), byte(d.From)), &d.Coin
			dst, at = appendStep(dst, uint64(d.ConfirmedAt), at), uint64(d.ConfirmedAt)
		}
		return dst
	})
}

func (l *eventLog) readDeposits(number uint64) (deposits []Deposit) {
	l.store.Read(depositsKey(number), func(r *codec.Reader) {
		var c bitcoin.Coin
		var at uint64
		first := true
		deposits = readList(r, eventsInPage, 4, func(r *codec.Reader) Deposit {
			size, _ := c.ReadNext(r.Peek(), first)
			if first = false; size == 0 {
				r.Fail("a deposit's coin is malformed")
			}
			r.Take(size)
			d := Deposit{Coin: c, Treasury: uint32(r.Int(charter.MaxTreasuries)), From: ledger.Origin(r.Int(int(ledger.Predecessor)))}
			at = readStep(r, at)
			d.ConfirmedAt = request.Time(at)
			return d
		})
	})
	return deposits
}

func depositsKey(page uint64) paged.Key { return paged.Key{Space: spaceEvents, Part: 1, Page: page} }
