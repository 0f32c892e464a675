package treasury

import (
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
)

// A request that lacks funds or volume, or whose fees are too high, may be turned away with no record. The treasury keeps
// the last few of those in one page, so that health can ask admission whether they would still be turned away. Nothing
// that the plan decides depends on that page.

const partTurnedAway uint16 = 0x230

// A stray is a request that was turned away.
type stray struct {
	hash      uint64 // of its id
	requester int
	amount    bitcoin.Amount
	script    []byte
}

func (a *account) straysKey() paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partTurnedAway, Page: uint64(a.number)}
}

// accepted counts the requests that have had funds set aside. Only such a one ends a run: a sender may cancel each id that
// is turned away, and one that passes its review is received, and held, whatever the treasury lacks.
func (a *account) accepted() uint64 { return a.recorded() - a.totals.Refused - a.backlog.unowed() }

// strays returns the latest, up to [ShortRun], since the treasury last accepted a request.
func (a *account) strays() (list []stray) {
	if a.strayless {
		return nil
	}
	page := a.records.store.Find(a.straysKey())
	if page == nil {
		a.strayless = true
		return nil
	}
	paged.Decode(a.straysKey(), page, func(r *codec.Reader) {
		accepted := r.Uvarint()
		list = readList(r, ShortRun, 4, func(r *codec.Reader) stray {
			return stray{r.Uvarint(), int(r.Uvarint()), bitcoin.ReadAmount(r), slices.Clone(r.Bytes(bitcoin.MaxScript))}
		})
		if accepted != a.accepted() {
			list = nil
		}
	})
	return list
}

// noteTurnedAway follows each verdict that leaves a new id open.
func (a *account) noteTurnedAway(why *request.Error, hash uint64, requester int, w *request.Withdrawal) {
	if why.Code != request.CodeShortOfFunds && why.Code != request.CodeShortOfVolume && why.Code != request.CodeFeeLimit {
		return
	}
	list := a.strays()
	if slices.ContainsFunc(list, func(s stray) bool { return s.hash == hash }) {
		return
	}
	list = append(list[max(len(list)+1-ShortRun, 0):], stray{hash, requester, w.Amount, w.Script})
	page := codec.AppendInt(appendNumbers(nil, a.accepted()), len(list))
	for _, s := range list {
		page = codec.AppendBytes(appendNumbers(page, s.hash, uint64(s.requester), uint64(s.amount)), s.script)
	}
	a.records.store.Set(a.straysKey(), page)
	a.strayless = false
}

// TurnedAway says what has become of a treasury's latest requests that got no record.
type TurnedAway struct {
	Any bool // there was one since it last accepted a request
	// Still is set if there were [ShortRun] in a row, and none would be accepted now. It is the answer that the smallest would get.
	Still request.Code
}

// TurnedAway judges those requests again, each as if it were sent alone at a time.
func (a Account) TurnedAway(at time.Time) (t TurnedAway, err error) {
	defer paged.Catch(&err)
	list := a.strays()
	if len(list) < ShortRun {
		return TurnedAway{Any: len(list) > 0}, nil
	}
	least := bitcoin.MaxAmount + 1
	for _, s := range list {
		code := a.answerTo(s, at)
		if code == "" {
			return TurnedAway{Any: true}, nil
		}
		if s.amount < least {
			least, t = s.amount, TurnedAway{true, code}
		}
	}
	return t, nil
}

// answerTo returns "" unless a request would be turned away again.
func (a Account) answerTo(s stray, at time.Time) request.Code {
	r := rehearsal{Account: a, requester: s.requester, guard: a.backlog.guard, now: a.agreed.ownClocksAt(at.UnixMilli())}
	c := r.candidate(&request.Withdrawal{Script: s.script, Amount: s.amount})
	switch lack, _ := r.lackOf(&c); lack {
	case forFunds:
		return request.CodeShortOfFunds
	case forQuota, forVolume:
		return request.CodeShortOfVolume
	case forFees:
		return request.CodeFeeLimit
	default:
		return ""
	}
}

func (b *backlog) isFull() bool { return b.waiting+b.held >= MaxWaiting }

// FullLine says which of the treasury's lines has no room for a further request, or returns "".
func (a Account) FullLine() string {
	switch {
	case a.backlog.isFull():
		return fmt.Sprintf("%d requests are waiting or held, so new ones are turned away until some are paid or cancelled", MaxWaiting)
	case a.errNoReview(a.rules.Policy().ReviewAbove+1) != nil && a.rules.Policy().ReviewAbove > 0:
		return fmt.Sprintf("%d requests are pending, so those that need a review are turned away until some are approved, rejected or cancelled",
			a.backlog.line(forReview).Len())
	}
	return ""
}

// HeldForFunds returns how many requests are held until the treasury gets a deposit. Those were never turned away: a
// review, for one, looks at the funds only when it ends.
func (a Account) HeldForFunds() uint64 {
	n, exempt := a.backlog.line(forFunds).Len(), a.backlog.line(forRoom)
	switch short := exempt.amount - a.covered(); {
	case !a.limited() || exempt.least > a.covered():
		n += exempt.Len()
	case short > 0 && exempt.most > 0: // the others lack only volume, for their fees
		n += min(exempt.Len(), uint64((short+exempt.most-1)/exempt.most))
	}
	return n
}
