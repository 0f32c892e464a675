package treasury

import (
	"sort"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// A refusal uses up an id, so a client with many requests wants to know first that all will be
// admitted. This file lets it work that out from a [Summary] and the policy.

// A Screen judges one requester's withdrawals by a policy alone.
type Screen struct {
	Volume  bitcoin.Amount // the amounts so far that are not exempt
	Quota   bitcoin.Amount // the requester's own volume limit, or 0
	Reviews int            // how many so far would be pending

	book      *rules.Book
	requester int
}

// NewScreen returns one for the requester with a name. A name that the policy lacks has no limits of its own.
func NewScreen(c *charter.Charter, p *charter.Policy, name string) *Screen {
	book := rules.New(nil, 0, &charter.Charter{Network: c.Network, Chain: c.Chain, Policy: *p})
	requester, known := book.Number(name)
	if !known {
		requester = -1
	}
	return &Screen{Quota: book.Quota(requester), book: book, requester: requester}
}

// Add counts a withdrawal, and returns why the policy never allows it, or "".
func (s *Screen) Add(w *request.Withdrawal) request.Code {
	if !s.book.Exempts(w.Script) {
		s.Volume = min(s.Volume+w.Amount, bitcoin.MaxAmount+1)
	}
	if s.NeedsReview(w) {
		s.Reviews++
	}
	return s.book.Forbids(s.requester, w)
}

// NeedsReview reports whether a withdrawal would be pending at first.
func (s *Screen) NeedsReview(w *request.Withdrawal) bool { return s.book.Reviews(w) }

// admissible is the largest amount that the funds and the volume limit allow a new request.
func (a *account) admissible() bitcoin.Amount {
	most := a.spendable()
	if a.rules.Policy().VolumeLimit == 0 {
		return most
	}
	room := a.room()
	most = max(min(most, room), 0)
	return bitcoin.Amount(sort.Search(int(most), func(below int) bool { return a.lacksForNew(one(bitcoin.Amount(below+1), false), room) != "" }))
}

// LacksVolume reports whether the volume limit would refuse a new request at a time, or at the group's if that is later.
func (a Account) LacksVolume(amount bitcoin.Amount, at time.Time) bool {
	return a.lacksForNew(one(amount, false), a.rules.Room(a.agreed.ownClocksAt(at.UnixMilli()))) == request.CodeVolumeLimit
}

// VolumeFrees returns when the next amount after a time leaves the volume limit's window, or zero if none has a date.
func (a Account) VolumeFrees(after time.Time) time.Time {
	if left, dated := a.rules.VolumeFreesIn(a.agreed.ownClocksAt(after.UnixMilli())); dated {
		return time.UnixMilli(max(after.UnixMilli(), a.agreed.market.now) + left)
	}
	return time.Time{}
}

// Overhead returns what n new requests need besides their amounts, of which least is the smallest.
// If the amounts and funds fit in s.Spendable, and under a volume limit the amounts and volume fit
// in s.Admissible, all are admitted, when they are sent from the largest down.
//
// That is more than their reserves. The plan does not know that more requests are coming, and may
// spend what the first ones leave on fan-outs and, within a volume limit, on more inputs.
func Overhead(w *bitcoin.Wallet, s Summary, n int, least bitcoin.Amount) (funds, volume bitcoin.Amount) {
	if n < 2 {
		return 0, 0
	}
	sizes, later := wallet.New(w), bitcoin.Amount(n-1)
	price, earlier := sizes.Price(s.FeeRate), later+bitcoin.Amount(s.Waiting)

	_, fanOuts := mostFanOuts(sizes, s.FeeRate, s.Available+s.Pending, earlier, bitcoin.Amount(s.InFlight), least)
	funds = later*sizes.Margin(s.FeeRate) + fanOuts

	// A payment takes many small coins sooner than wait for a large one. Each coin is spent once.
	inputs := min(earlier*wallet.MaxInputs, bitcoin.Amount(s.Coins+s.InFlight*maxOutputs))
	return funds, funds + (later+inputs)*price.Cost
}

// mostFanOuts returns how many coins the plan may split off a treasury's funds for some requests, and what that costs.
//
// Fan-outs stop at twice the demand, and each payment may take a coin from that stock. A piece
// is worth about piecePayments requests. For each three coins gained, four may have been made.
func mostFanOuts(w *wallet.Wallet, rate, funds, requests, inFlight, least bitcoin.Amount) (gained, cost bitcoin.Amount) {
	demand := min(requests+inFlight, maxStock)
	gained = min(2*demand+minPieces+requests, funds/((piecePayments-1)*(least+w.Price(rate).Fee)))
	pieces := gained * minPieces / (minPieces - 1)
	return gained, pieces*w.Piece(rate) + pieces/minPieces*rate*w.Frame
}
