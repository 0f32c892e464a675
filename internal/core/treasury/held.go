package treasury

import (
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// A stolen key may have had requests admitted that have no template yet. So whenever
// payouts are paused, the backlog holds no request whose key the policy lacks. Those are held: they
// stay received, but have no claim on the funds or the volume limit.
//
// A held request returns to the backlog once the rules would admit it as a new one, key and all. It is
// refused only if the operators cancel it. One that lacks only volume has a claim on
// that, or later and smaller requests could use it up for ever.

const (
	// HeldPrefix begins the reason why a held request waits.
	HeldPrefix = "it is held: "
	// ReturningPrefix begins that of one which will be paid with no further change of the rules.
	ReturningPrefix = HeldPrefix + "its key is listed again, and it will be paid "
	// HeldForEver is that of one which a closed group has given up.
	HeldForEver = HeldPrefix + "the group that admitted it has closed, so it will never be paid"
)

// One of these is in the record of a held request.
const (
	lineHeld = lineNone + 1 + iota
	// A closed group never pays a held request. So one that it holds after the close can
	// still be released until the resume, at which a quorum has seen what it gives up. One that then
	// lacks only volume stays so until it is released.
	lineRevocable
	lineCancelled // it is held no longer, and will never be paid
)

var heldKey = paged.Key{Space: spaceBacklog, Part: uint16(lineHeld + 1)}

// held is the requests that are held.
type held struct {
	queue       paged.Queue[uint64] // request numbers, in no order
	amount      bitcoin.Amount      // the sum of theirs
	first, last uint64              // no number in the queue is outside these
	revocable   uint64              // how many are in lineRevocable

	unseen uint64         // how many at the front are due for a review
	least  bitcoin.Amount // the smallest of the others that lacks only funds or volume, or 0
	dear   bool           // one of them lacks only coins that keep its fees within its bound
	floor  uint64         // unless it is 0, lineLarge is out of order, and has no lower number

	// Of the others that needed only time, and had funds together: the sum of their amounts and reserves, and the largest amount.
	claimed, most bitcoin.Amount

	deciding bool // the review follows a resume, and so may give up those in lineRevocable
}

func (h *held) reviewAll() {
	h.unseen, h.least, h.claimed, h.most, h.dear = h.queue.Len(), 0, 0, 0, false
}

func newHeld(s *paged.Store) held {
	return held{queue: paged.NewQueue(s, paged.Key{Space: spaceBacklog, Part: uint16(lineHeld)}, &numberFormat)}
}

// holdUnlisted follows each change of the rules. It goes through the whole backlog at once, since the
// very next change may be a resume.
func (a *account) holdUnlisted() {
	if a.held.reviewAll(); a.rules.Paused() {
		a.sortOutBacklog()
	}
}

// sortOutBacklog holds each waiting request whose key the policy lacks.
func (a *account) sortOutBacklog() {
	b := &a.backlog
	for l := range lines {
		for i := range b.lines[l].Len() {
			r := a.records.get(b.lines[l].Pop())
			if a.rules.Lists(r.requester, r.key()) {
				b.lines[l].Push(r.number)
				continue
			}
			if a.hold(&r); i == 0 {
				b.moveOn(l)
			}
		}
	}
}

func (a *account) hold(r *record) {
	h, b := &a.held, &a.backlog
	if h.queue.Len() == 0 {
		h.first, h.last = math.MaxUint64, 0
	}
	h.queue.Push(r.number)
	h.first, h.last, h.amount = min(h.first, r.number), max(h.last, r.number), h.amount+r.amount
	a.guard.leave(r.number)
	b.waiting, b.owed = b.waiting-1, b.owed-r.amount
	if a.rules.Closed() {
		a.records.setLine(r, lineRevocable)
		h.revocable++
	} else {
		a.records.setLine(r, lineHeld)
	}
	a.agreed.note(noteHeld, r.number)
}

// reviewHeld releases the held requests that can now be paid, ahead of the epoch's new ones. It looks at
// them only after a change of the rules, or when there is room for one. None holds up another.
func (a *account) reviewHeld(coinsChanged bool) {
	h := &a.held
	if a.backlog.lines[lineLarge].Len() == 0 {
		h.floor = 0
	}
	room := h.least > 0 && a.lacks(h.least, a.releasable(), a.room()) == ""
	if h.unseen == 0 && (room || h.dear && coinsChanged) {
		h.reviewAll()
	}
	for range min(h.unseen, planBudget) {
		h.unseen--
		r := a.records.get(h.queue.Pop())
		why := a.holds(&r)
		if r.line() == lineRevocable && (why == "" || h.deciding && !a.rules.Paused() && !a.returns(&r, why)) {
			a.records.setLine(&r, lineHeld)
			h.revocable--
			a.agreed.note(noteHeld, r.number)
		}
		switch why {
		case "":
			a.release(&r)
			continue
		case request.CodeFeeLimit:
			h.dear = true
		case request.CodeInsufficientFunds, request.CodeVolumeLimit:
			if h.least == 0 || r.amount < h.least {
				h.least = r.amount
			}
			if a.awaitsWindow(r.amount) && h.claimed+r.amount <= a.covered() {
				h.claimed, h.most = h.claimed+r.amount+a.wallet.Margin(a.rate), max(h.most, r.amount)
			}
		}
		h.queue.Push(r.number)
	}
	h.deciding = h.deciding && h.unseen > 0 && h.revocable > 0
}

// awaitsWindow reports whether a held request needs only time: the funds cover it, and so would an unused limit.
func (a *account) awaitsWindow(amount bitcoin.Amount) bool {
	return a.limited() && amount <= a.covered() && a.addedExposure(amount) <= a.rules.Policy().VolumeLimit
}

// piecesAfforded returns how many pieces a fan-out may make. Each costs an output now and an input later, and only
// the slack may pay for that. Held requests that need only time keep their funds, and the largest must still fit in
// the limit if it comes to spend every piece.
func (a *account) piecesAfforded() bitcoin.Amount {
	h, rate := &a.held, a.rate
	funds := a.slack() - rate*a.wallet.Frame
	if h.least == 0 || !a.awaitsWindow(h.least) {
		return funds / a.wallet.Piece(rate)
	}
	claimed := max(h.claimed, h.least+a.wallet.Margin(rate)) // a deposit starts no review
	volume := a.rules.Policy().VolumeLimit - a.addedExposure(max(h.most, h.least))
	return min((funds-claimed)/a.wallet.Piece(rate), volume/(2*a.wallet.Price(rate).Cost)) // twice, for consolidations
}

// returns reports whether a request that is held for this reason will be released with no more than time. A
// closed group's sweep waits for it, so it must not rest on funds that a fan-out is about to spend.
func (a *account) returns(r *record, why request.Code) bool {
	return why == "" || why == request.CodeVolumeLimit && a.awaitsWindow(r.amount) && r.amount <= a.covered()-a.fanOutDue()
}

// fanOutDue is the cost of one fan-out, while fewer coins can pay a request than payments wait.
func (a *account) fanOutDue() bitcoin.Amount {
	payments := a.paymentsWaiting()
	if payments == 0 {
		return 0
	}
	wanted := min(payments, maxOutputs)
	stock := a.pool.Count(a.backlog.owed/bitcoin.Amount(payments), pool.Planned, wanted)
	return bitcoin.Amount(wanted-stock) * a.wallet.Piece(a.rate)
}

// lacksForNew is [account.lacks], after the volume that a held request has a claim on. The smallest
// stands for all: if any needs only time, so does that one, and it is released as soon as it fits.
func (a *account) lacksForNew(amount, room bitcoin.Amount) request.Code {
	why, claim := a.lacks(amount, a.spendable(), room), a.held.least
	if why == "" && claim > 0 && a.awaitsWindow(claim) &&
		a.exposure(load{amount: amount, requests: 1}, a.rate)+a.addedExposure(claim) > room {
		return request.CodeVolumeLimit
	}
	return why
}

// holds returns why the rules would not admit a held request now, or "".
func (a *account) holds(r *record) request.Code {
	if a.givenUp(r) {
		return request.CodeClosed
	}
	if !a.rules.Lists(r.requester, r.key()) {
		return request.CodeKeyNotListed
	}
	if refusal := a.rules.Forbids(&request.Withdrawal{Script: r.script, Amount: r.amount}); refusal != "" {
		return refusal
	}
	if why := a.lacks(r.amount, a.releasable(), a.room()); why != "" {
		return why
	}
	if _, fits := a.guardWith(a.billOf(r), relayRate, 0); !fits {
		return request.CodeFeeLimit
	}
	return ""
}

// givenUp reports whether a held request stays as it is for ever, since a handover says that it is unpaid.
func (a *account) givenUp(r *record) bool {
	return a.rules.Closed() && r.line() != lineRevocable || a.inherited(*r)
}

// release puts a request in the line that is served first. That is also the only one which pays each
// request alone, and so can do without ascending numbers.
func (a *account) release(r *record) {
	h, b := &a.held, &a.backlog
	if h.floor == 0 {
		h.floor = a.oldestOpen()
	}
	h.floor, h.amount = min(h.floor, r.number), h.amount-r.amount
	a.guard, _ = a.guardWith(a.billOf(r), relayRate, 0)
	b.waiting, b.owed = b.waiting+1, b.owed+r.amount
	a.stepAside(r, lineLarge)
	a.agreed.note(noteReleased, r.number)
}

// whyHeld says why a held request waits.
func (a *account) whyHeld(r *record) string {
	why := a.holds(r)
	if r.line() == lineRevocable && !a.returns(r, why) {
		if !a.rules.Paused() {
			return HeldPrefix + "the group has closed, and may yet pay it (" + string(why) + "); the handover waits until it is paid, or the operators cancel it"
		}
		if why == request.CodeInsufficientFunds || why == request.CodeVolumeLimit || why == request.CodeFeeLimit {
			return HeldPrefix + "the group has closed, and may yet pay it if there is room (" + string(why) + "); the operators' next resume decides that"
		}
		return HeldPrefix + "the group has closed, so it is never paid unless the operators list its key again, and allow it, before they resume"
	}
	switch why {
	case request.CodeClosed:
		return HeldForEver
	case request.CodeKeyNotListed:
		if r.key() == [32]byte{} {
			return HeldPrefix + "it is older than the record of keys, and is not paid unless the operators list all its requester's keys again"
		}
		return HeldPrefix + "the operators removed its key, and it is not paid unless they list that again"
	case "":
		return ReturningPrefix + "shortly"
	case request.CodeInsufficientFunds, request.CodeVolumeLimit, request.CodeFeeLimit:
		return ReturningPrefix + "once there is room for it (" + string(why) + ")"
	default:
		return HeldPrefix + "its key is listed again, but the policy now forbids it (" + string(why) + ")"
	}
}

// save writes nothing until a request has been held.
func (h *held) save(s *paged.Store) {
	if !h.queue.Used() {
		return
	}
	page := appendNumbers(h.queue.Save(nil), uint64(h.amount), h.first, h.last, h.unseen, uint64(h.least), h.floor)
	if h.revocable > 0 || h.claimed > 0 || h.dear {
		page = codec.AppendBool(appendNumbers(page, h.revocable, uint64(h.claimed), uint64(h.most)), h.deciding)
	}
	if h.dear {
		page = codec.AppendBool(page, true)
	}
	s.Set(heldKey, page)
}

func (h *held) load(s *paged.Store) {
	if page := s.Find(heldKey); page != nil {
		paged.Decode(heldKey, page, func(r *codec.Reader) {
			h.queue.Load(r)
			h.amount, h.first, h.last = bitcoin.Amount(r.Uvarint()), r.Uvarint(), r.Uvarint()
			h.unseen, h.least, h.floor = uint64(r.Int(int(h.queue.Len()))), bitcoin.ReadAmount(r), r.Uvarint()
			if r.Len() > 0 {
				h.revocable, h.claimed, h.most, h.deciding = r.Uvarint(), bitcoin.ReadSum(r), bitcoin.ReadAmount(r), r.Bool()
			}
			h.dear = r.Len() > 0 && r.Bool()
		})
	}
}
