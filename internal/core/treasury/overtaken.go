package treasury

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// While the ledger can't be checked, a request that seems to lack funds is undecided, and the rest of its batch is
// admitted: see [look.holdsUp]. A deposit that was yet to be seen may have covered it, so it must not be refused for
// what those took. The treasury remembers that sum by the hash of its id.
//
// Such an id has no record, so there is room only for the latest: overtakenPages of overtakenInPage.
const (
	overtakenPages, overtakenInPage = 64, 256
	overtakenSize                   = 16 // a hash and a sum
)

const overtakenMessage = "later withdrawals of its batch took the %s while the ledger could not be checked; " +
	"nothing is recorded, so send the same id again %s, or cancel it"

var (
	errFundsTaken  = request.Errorf(request.CodeShortOfFunds, "amount", overtakenMessage, "funds", "after a refill")
	errVolumeTaken = request.Errorf(request.CodeShortOfVolume, "amount", overtakenMessage, "volume", "after the limit's window")
)

// unchecked is a request that a look has left undecided for funds.
type unchecked struct {
	account *account
	hash    uint64
	taken   bitcoin.Amount // at most, by those behind it
}

// overtake follows the admission of a request, which may take so much.
func (l *look) overtake(a *account, amount bitcoin.Amount) {
	for i := range l.unchecked {
		if u := &l.unchecked[i]; u.account == a {
			u.taken = min(u.taken+amount, bitcoin.MaxAmount)
		}
	}
}

// noteOvertaken ends a look.
func (l *look) noteOvertaken() {
	for _, u := range l.unchecked {
		if u.taken == 0 {
			continue
		}
		store, key := u.account.records.store, u.account.overtakenKey(u.hash)
		page, sum := store.Find(key), min(u.account.takenFrom(u.hash)+u.taken, bitcoin.MaxAmount)
		page = slices.Clip(page[max(len(page)-(overtakenInPage-1)*overtakenSize, 0):])
		store.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, u.hash), uint64(sum)))
	}
}

func (a *account) overtakenKey(hash uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partOvertaken, Page: uint64(a.number)*overtakenPages + hash%overtakenPages}
}

// takenFrom returns the sum that has overtaken an id.
func (a *account) takenFrom(hash uint64) (sum bitcoin.Amount) {
	for entry := range slices.Chunk(a.records.store.Find(a.overtakenKey(hash)), overtakenSize) {
		if len(entry) < overtakenSize {
			paged.Corrupt("page %v is cut short", a.overtakenKey(hash))
		} else if binary.BigEndian.Uint64(entry) == hash {
			sum = bitcoin.Amount(binary.BigEndian.Uint64(entry[8:]))
		}
	}
	return sum
}

// errOvertaken returns the answer in place of a refusal, if only those that overtook the request have caused that.
func (a *account) errOvertaken(refusal request.Code, hash uint64, requester int, w *request.Withdrawal) *request.Error {
	if refusal != request.CodeInsufficientFunds && refusal != request.CodeVolumeLimit {
		return nil
	}
	taken := a.takenFrom(hash)
	if taken == 0 || a.beyondLimits(&record{requester: requester, script: w.Script, amount: w.Amount}) {
		return nil
	}
	c := a.newCandidate(requester, w)
	c.funds, c.room, c.quota = c.funds+taken, min(c.room+taken, a.rules.Policy().VolumeLimit), c.quota-taken
	switch lack, _ := a.lackOf(&c); {
	case lack == forFunds, lack == forVolume, lack == forQuota:
		return nil
	case refusal == request.CodeVolumeLimit:
		return errVolumeTaken
	}
	return errFundsTaken
}
