package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// A host that was frozen or switched off sends what a running one would, so the group never knows that a window is still
// open. From plan 7 on, no refusal rests on that: a lack of volume uses up an id only if an empty window has no room either.

var (
	errShortOfVolume = request.Errorf(request.CodeShortOfVolume, "amount",
		"the volume limit has no room for this at present; nothing is recorded, so send the same id again after the limit's window, or cancel it")
	errFeesExceedLimit = request.Errorf(request.CodeShortOfVolume, "amount",
		"with its fees, this is larger than the whole volume limit; nothing is recorded, so send the same id again once fees fall "+
			"or the treasury has larger coins, or cancel it")
)

// errVolumeMayCome returns the answer to a request that lacks volume, or nil if no wait could make room for it.
func (a *account) errVolumeMayCome(requester int, w *request.Withdrawal) *request.Error {
	more := one(w.Amount, a.rules.Exempts(w.Script))
	exceedsAt := func(rate bitcoin.Amount) bool {
		alone := more.amount - more.exempt + a.wallet.Margin(rate) + a.wallet.Price(rate).Cost // see [account.exposure]
		return a.limited() && alone > a.rules.Policy().VolumeLimit
	}
	switch {
	case a.beyondLimits(&record{requester: requester, script: w.Script, amount: w.Amount}), exceedsAt(a.rules.Policy().MinFeeRate):
		return nil
	case exceedsAt(a.wantedRate()), a.limited() && !more.lastExempt && w.Amount <= a.spendable() && a.exceedsLimit(w.Amount):
		return errFeesExceedLimit
	}
	return errShortOfVolume
}

// ShortRun is how many requests in a row show that the funds or the volume are too small, and not one amount too large.
const ShortRun = 10

// A shortage is a request that was short of volume. It has no record, so health knows of it only by this.
// Only plan 7 keeps these: see turned_away.go.
type shortage struct {
	hash   uint64 // of its id
	amount bitcoin.Amount
}

func (a *account) shortKey() paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partShort, Page: uint64(a.number)}
}

// shortages returns the latest, up to [ShortRun], since the treasury last recorded a request.
func (a *account) shortages() (list []shortage) {
	a.records.store.ReadIfAny(a.shortKey(), func(r *codec.Reader) {
		recorded := r.Uvarint()
		list = readList(r, ShortRun, 2, func(r *codec.Reader) shortage { return shortage{r.Uvarint(), bitcoin.ReadAmount(r)} })
		if recorded != a.recorded() {
			list = nil
		}
	})
	return list
}

func (a *account) noteShort(hash uint64, amount bitcoin.Amount) {
	list := a.shortages()
	if slices.ContainsFunc(list, func(s shortage) bool { return s.hash == hash }) {
		return
	}
	list = append(list[max(len(list)+1-ShortRun, 0):], shortage{hash, amount})
	page := codec.AppendInt(appendNumbers(nil, a.recorded()), len(list))
	for _, s := range list {
		page = appendNumbers(page, s.hash, uint64(s.amount))
	}
	a.records.store.Set(a.shortKey(), page)
}

// recorded returns how many of the treasury's requests have a record.
func (a *account) recorded() uint64 {
	t := &a.totals
	return t.Received + t.Committed + t.Submitted + t.Confirmed + t.Refused
}

// LeastShort returns the smallest of the treasury's last [ShortRun] requests, if all were short of volume, or else 0.
func (a Account) LeastShort() (least bitcoin.Amount, err error) {
	defer paged.Catch(&err)
	if !a.limited() {
		return 0, nil
	}
	list := a.shortages()
	if len(list) < ShortRun {
		return 0, nil
	}
	least = bitcoin.MaxAmount
	for _, s := range list {
		least = min(least, s.amount)
	}
	return least, nil
}
