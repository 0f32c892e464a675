package treasury

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/pool"
)

// Totals counts all that a treasury has done.
type Totals struct {
	// The requests that now have each status.
	Received, Committed, Submitted, Confirmed, Refused uint64

	Conflicts, Templates, Inputs, Deposits uint64

	Cancelled uint64 // of those refused

	// Money in and out. Paid and Fees count a template from when it is planned, and Paid leaves out
	// payments to the treasury itself. So Opening + Deposited = Paid + Fees + WrittenOff + Available + Pending.
	Opening, Deposited, Paid, Fees bitcoin.Amount

	// These are stored apart: see write_off.go. Uncredited is what was paid to its addresses in closed wallets, and is in no sum above.
	WrittenOff, Uncredited bitcoin.Amount
}

// GivenUp is what the treasury's addresses have had beyond its books. The ledger has that too, until others spend it.
func (s *Totals) GivenUp() bitcoin.Amount { return s.WrittenOff + s.Uncredited }

func (s *Totals) of(status request.Status) *uint64 {
	return [...]*uint64{request.Received: &s.Received, &s.Committed, &s.Submitted, &s.Confirmed, &s.Refused}[status]
}

// fields lists the others, in their stored order.
func (s *Totals) fields() ([]*uint64, []*bitcoin.Amount) {
	return []*uint64{
			&s.Received, &s.Committed, &s.Submitted, &s.Confirmed, &s.Refused,
			&s.Conflicts, &s.Templates, &s.Inputs, &s.Deposits, &s.Cancelled,
		},
		[]*bitcoin.Amount{&s.Opening, &s.Deposited, &s.Paid, &s.Fees}
}

func (s *Totals) add(more *Totals, sign int) {
	count, amount := uint64(sign), bitcoin.Amount(sign)
	s.Received += count * more.Received
	s.Committed += count * more.Committed
	s.Submitted += count * more.Submitted
	s.Confirmed += count * more.Confirmed
	s.Refused += count * more.Refused
	s.Conflicts += count * more.Conflicts
	s.Templates += count * more.Templates
	s.Inputs += count * more.Inputs
	s.Deposits += count * more.Deposits
	s.Cancelled += count * more.Cancelled
	s.Opening += amount * more.Opening
	s.Deposited += amount * more.Deposited
	s.Paid += amount * more.Paid
	s.Fees += amount * more.Fees
	s.WrittenOff += amount * more.WrittenOff
	s.Uncredited += amount * more.Uncredited
}

func (s *Totals) append(dst []byte) []byte {
	counts, amounts := s.fields()
	for _, count := range counts {
		dst = appendNumbers(dst, *count)
	}
	for _, amount := range amounts {
		dst = appendNumbers(dst, uint64(*amount))
	}
	return dst
}

func (s *Totals) read(r *codec.Reader) {
	counts, amounts := s.fields()
	for _, count := range counts {
		*count = r.Uvarint()
	}
	for _, amount := range amounts {
		*amount = bitcoin.Amount(r.Uvarint())
	}
}

// Summary is a treasury at a glance.
type Summary struct {
	Epoch, Position uint64
	Height          uint64 // on Bitcoin, of the last block that is buried
	Cursor          uint64 // the events before it are those that the figures count
	Time            time.Time
	Version         int // of the plan's rules

	Available  bitcoin.Amount // in confirmed coins that no template spends
	Pending    bitcoin.Amount // in unconfirmed outputs to the treasury that no template spends
	Owed       bitcoin.Amount // to admitted requests that have no template yet, and are not held
	Held       bitcoin.Amount // to those that are held; nothing is set aside for them
	InReview   bitcoin.Amount // to those that are pending, likewise
	Balance    bitcoin.Amount // Available + Pending - Owed
	Uneconomic bitcoin.Amount // the part of Balance in coins that cost more to spend than they hold
	Spendable  bitcoin.Amount // the most that the funds allow one new request, after all fees
	Admissible bitcoin.Amount // the most that the volume limit allows it too
	Frozen     bitcoin.Amount // in deposits that are neither released nor gone back; it is in no other figure
	FeeRate    bitcoin.Amount
	Volume     bitcoin.Amount // what counts towards the policy's volume limit, if it has one

	Coins            uint64 // those that make up Available
	Waiting          uint64 // the requests that make up Owed
	HeldRequests     uint64 // those that make up Held
	InReviewRequests uint64 // and InReview
	FrozenCoins      uint64 // those that make up Frozen
	Screened         uint64 // the deposits that were ever frozen
	InFlight         uint64 // templates that are not yet confirmed
	Totals           Totals
}

// Summary returns the treasury's figures, without reading the disk.
func (a Account) Summary() Summary {
	coins, available := a.pool.Total(pool.Confirmed)
	if a.agreed.has(asideIsAvailable) {
		coins, available = coins+a.pool.Aside(), available+a.pool.AsideValue()
	}
	_, all := a.pool.Total(pool.Planned)
	b := &a.backlog
	unowed := b.line(givenUp).amount
	for _, why := range held {
		unowed += b.line(why).amount
	}
	return Summary{
		Epoch: a.agreed.epoch, Position: a.group.feed.position, Cursor: a.events.count, Time: time.UnixMilli(a.agreed.market.now), Version: a.group.gate.version,
		Available: available, Pending: all - available, Owed: b.owed, Balance: all - b.owed,
		Uneconomic: a.pool.Uneconomic(), Spendable: a.spendable(), Admissible: a.admissible(), FeeRate: a.rate, Volume: a.volume(),
		Coins: coins, Waiting: b.waiting, InFlight: a.flying.templates, Totals: a.totals,
		Frozen: a.screening.apart.Amount, FrozenCoins: a.screening.apart.Coins, Screened: a.screening.count,
		Height: max(a.flights.nodes.horizon(a.charter), 1) - 1, Held: unowed, HeldRequests: b.unowed(), InReview: b.line(forReview).amount, InReviewRequests: b.line(forReview).Len(),
	}
}
