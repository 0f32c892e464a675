package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// keptCreations is how many of the latest creations a group remembers.
const keptCreations = 100

func (t *Treasury) objectionToCreate(c *charter.Creation) *request.Error {
	if t.Closed() { // its handover must stay final
		return request.Errorf(request.CodeInvalidApproval, "change", "the group has closed, so it creates no treasury")
	}
	if c.First != t.Treasuries() {
		return request.Errorf(request.CodeInvalidApproval, "change", "the next treasury is number %d, not %d", t.Treasuries(), c.First)
	}
	var addresses int64
	for i := range c.Len() {
		addresses += int64(c.Policy(i).Addresses)
	}
	return t.objectionToWatch(addresses)
}

func (t *Treasury) objectionToWatch(more int64) *request.Error {
	if all := int64(t.group().roster.addresses) + more; all > charter.MaxAddresses {
		return request.Errorf(request.CodeInvalidApproval, "change",
			"the group's treasuries would have %d deposit addresses in all, and may have %d", all, charter.MaxAddresses)
	}
	return nil
}

// create writes the first pages of new treasuries. Each is loaded only when it is first used.
func (t *Treasury) create(c *charter.Creation, out *Outcome) {
	t.store.Abandon() // the cache would keep an account that a trial had created and loaded
	r := &t.group().roster
	if r.count == 1 {
		r.alone = t.group().records.count
	}
	for i := range c.Len() {
		out.amend(r.count)
		t.beginPauses()
		t.enrol(rules.Create(t.store, spaceRules, t.charter, r.count, c.Policy(i)))
	}
	r.created = append(r.created[max(len(r.created)+1-keptCreations, 0):], c.Created())
}

// enrol adds the treasury with the next number.
func (t *Treasury) enrol(book *rules.Book) {
	var a account
	r := &t.group().roster
	a.begin(t.store, t.group(), r.count, book)
	t.store.Set(accountKey(a.number), a.save(nil))
	t.watch(a.number, 0, book.Policy().Addresses)
	r.sums.add(&a, +1)
	r.count++
}

// Created returns the latest creations of treasuries, oldest first.
func (t *Treasury) Created() []charter.Created { return slices.Clone(t.group().roster.created) }

// watch notes that a treasury's count of deposit addresses goes from one number to another.
func (t *Treasury) watch(n, from, to uint32) {
	r := &t.group().roster
	r.addresses += uint64(to - from)
	r.ranges.Push(ledger.Range{Treasury: n, Addresses: to, From: t.Horizon()})
	t.group().wallets.survey.noteAdded(t.store, addressRun{n, from, to})
}

// Ranges returns what the ledger must watch beside the charter's address, from the nth range on. The list
// only grows: by one for each new treasury, wallet or closure, and for each policy that has more addresses than the last.
func (t *Treasury) Ranges(from int) (_ []ledger.Range, err error) {
	defer paged.Catch(&err)
	ranges := &t.group().roster.ranges
	if uint64(from) >= ranges.Len() { // a signer asks in every turn
		return nil, nil
	}
	return slices.Collect(ranges.From(uint64(from))), nil
}

// walletRange is stored as the count of addresses in a range that begins a wallet, and closureRange in one that closes some.
const walletRange, closureRange = charter.MaxAddresses + 1, charter.MaxAddresses + 2

var rangeFormat = paged.Format[ledger.Range]{
	Append: func(dst []byte, r ledger.Range, _ *ledger.Range) []byte {
		if r.Wallet != "" {
			return codec.AppendBytes(appendNumbers(dst, 0, walletRange, r.From), r.Wallet)
		}
		if r.Closes > 0 {
			return appendNumbers(dst, 0, closureRange, r.From, uint64(r.Closes))
		}
		return appendNumbers(dst, uint64(r.Treasury), uint64(r.Addresses), r.From)
	},
	Read: func(data []byte, item *ledger.Range, _ bool) int {
		r := codec.NewReader(data)
		*item = ledger.Range{Treasury: uint32(r.Int(charter.MaxTreasuries)), Addresses: uint32(r.Int(closureRange)), From: r.Uvarint()}
		switch item.Addresses {
		case walletRange:
			item.Addresses, item.Wallet = 0, string(r.Bytes(r.Len()))
		case closureRange:
			item.Addresses, item.Closes = 0, r.Int(bitcoin.MaxWallets-1)
		}
		if r.Err() != nil {
			return 0
		}
		return len(data) - r.Len()
	},
}
