package treasury

import (
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// A request may be left open while the rest of its batch is admitted: see [look.holdsUp]. It is then judged again, since
// a client sends it to several signers, and a signer gives an undecided batch a second look.
//
// Invariant: no request is refused for good for the funds or the volume that later ones of its own batch took. The
// treasury remembers that sum by the hash of its id. If its own turn ended before the funds were judged, as with a verdict on its fees,
// no sum shows what it would have been told later. So from plan 8 on, all funds then count as taken.
//
// Such an id has no record, so there is room only for the latest: overtakenPages of overtakenInPage.
const (
	overtakenPages, overtakenInPage = 64, 256
	overtakenSize                   = 16 // a hash and a sum
)

const overtakenMessage = "later withdrawals of its batch took the %s while it was left open; " +
	"nothing is recorded, so send the same id again %s, or cancel it"

var (
	errFundsTaken  = request.Errorf(request.CodeShortOfFunds, "amount", overtakenMessage, "funds", "after a refill")
	errVolumeTaken = request.Errorf(request.CodeShortOfVolume, "amount", overtakenMessage, "volume", "after the limit's window")
)

// A passage is a step of a look: a request that it left open, or a later one that it admitted.
type passage struct {
	account *account
	open    bool
	funded  bool           // an open one was not found to lack funds
	hash    uint64         // of an open one's id
	taken   bitcoin.Amount // at most, by an admitted one
}

// mayBeOvertaken reports whether a later copy of a request that is left open could be refused for what others take.
// A request that lacked the funds in its own turn isn't wronged, and on Bitcoin neither lack is final.
func (a *account) mayBeOvertaken(refusal request.Code, why *request.Error) bool {
	if why == errAwaitsLedger && refusal != request.CodeVolumeLimit {
		return true
	}
	return a.agreed.has(openRowsKeepOrder) && why != nil && why != errShort && !a.charter.OnBitcoin()
}

// openPassage returns that of a request which [account.mayBeOvertaken].
func (a *account) openPassage(hash uint64, refusal request.Code) passage {
	return passage{account: a, open: true, hash: hash, funded: a.agreed.has(openRowsKeepOrder) && refusal != request.CodeInsufficientFunds}
}

// noteOvertaken ends a look.
func (l *look) noteOvertaken() {
	if len(l.passages) == 0 {
		return
	}
	behind := map[*account]bitcoin.Amount{}
	for i, p := range slices.Backward(l.passages) {
		if p.open {
			l.passages[i].taken = behind[p.account]
		} else {
			behind[p.account] = min(behind[p.account]+p.taken, bitcoin.MaxAmount)
		}
	}
	for _, p := range l.passages {
		if p.funded && p.taken > 0 {
			p.taken = bitcoin.MaxAmount
		}
		if p.open && p.taken > 0 {
			p.account.addTaken(p.hash, p.taken)
		}
	}
}

func (a *account) addTaken(hash uint64, taken bitcoin.Amount) {
	store, key := a.records.store, a.overtakenKey(hash)
	page, sum := store.Find(key), min(a.takenFrom(hash)+taken, bitcoin.MaxAmount)
	page = slices.Clip(page[max(len(page)-(overtakenInPage-1)*overtakenSize, 0):])
	store.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, hash), uint64(sum)))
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
	if refusal == request.CodeInsufficientFunds && w.Amount <= c.funds && a.agreed.has(openRowsKeepOrder) { // whatever else it lacks
		return errFundsTaken
	}
	switch lack, _ := a.lackOf(&c); {
	case lack == forFunds, lack == forVolume, lack == forQuota:
		return nil
	case refusal == request.CodeVolumeLimit:
		return errVolumeTaken
	}
	return errFundsTaken
}
