package treasury

import (
	"math"
	"math/bits"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// If the wallet that a treasury sweeps to sends the funds back, they would go round until they were all fees. A deposit
// doesn't show that, and whatever it does show, a stranger can write. So the treasury counts only its own sweeps.
//
// A round sweeps what the treasury has when it begins, in any number of transactions. A vote allows leastRounds for each
// doubling of that balance, and more while their fees stay under a thousandth of it. Dust uses up only the rounds of
// dust: to have a sum held back, a stranger must first give the operators about eight times as much.
//
// Past those, a sum that goes round stays until the next vote. It shows by shrinking, each time by a fee or more. Any
// other balance regains its leastRounds in a day. Late deposits of one size look just like a wallet that refills the
// treasury after each sweep, so nothing but a pace can both sweep the first and spare the second.
const (
	leastRounds, balanceForFee = 16, 1000
	roundRegained              = int64(24*time.Hour/time.Millisecond) / leastRounds
	never                      = math.MaxInt64
)

// rounds is those since the last vote for an address.
type rounds struct {
	left  bitcoin.Amount   // what the last has yet to sweep
	size  int              // the last one's
	sizes [64]roundsOfSize // by the bits in their balance
}

type roundsOfSize struct {
	fees   bitcoin.Amount
	rested int64          // when all its rounds are regained, by the group's time
	sent   bitcoin.Amount // its balance, less its fees
	shrunk uint64         // see [roundsOfSize.shrunkWith]
}

// shrunkWith returns how many rounds in a row, with a new one, could have swept the same money.
func (of *roundsOfSize) shrunkWith(balance bitcoin.Amount) uint64 {
	if balance > of.sent {
		return 1
	}
	return of.shrunk + 1
}

func (a *account) roundsKey() paged.Key { return ownKey(spaceRoster, partRounds, a.number) }

func (a *account) rounds() (rs rounds) {
	a.flights.store.ReadIfAny(a.roundsKey(), func(r *codec.Reader) {
		rs.left, rs.size = bitcoin.ReadSum(r), r.Int(len(rs.sizes)-1)
		for size := range rs.sizes {
			rs.sizes[size] = roundsOfSize{bitcoin.ReadSum(r), int64(r.Uvarint()), bitcoin.ReadSum(r), r.Uvarint()}
		}
	})
	return rs
}

func (a *account) forgetRounds() {
	if a.agreed.since(6) {
		a.flights.store.Delete(a.roundsKey())
	}
}

// nextRound returns what a new round would sweep, and its place in [rounds.sizes]. That takes in the change of the last
// payments, which would use up the rounds as it confirmed bit by bit.
func (a *account) nextRound() (balance bitcoin.Amount, size int) {
	_, all := a.pool.Total(pool.Planned)
	balance = all - a.pool.Uneconomic()
	return balance, bits.Len64(uint64(balance))
}

// roundDue returns the time until which the present balance stays, which may be [never], or 0 if it needn't.
func (a *account) roundDue() int64 {
	if _, script := a.rules.Successor(); script == nil {
		return 0
	}
	rs, now := a.rounds(), a.agreed.market.now
	balance, size := a.nextRound()
	switch of := &rs.sizes[size]; {
	case rs.left > 0 || of.fees < balance/balanceForFee:
		return 0
	case of.shrunkWith(balance) > leastRounds:
		return never
	case of.restedAsOf(now)-now <= (leastRounds-1)*roundRegained:
		return 0
	default:
		return of.rested - (leastRounds-1)*roundRegained
	}
}

// restedAsOf is never before now. It forgets rounds that clocks which ran far ahead have dated.
func (of *roundsOfSize) restedAsOf(now int64) int64 {
	if of.rested < now || of.rested-now > leastRounds*roundRegained+misdated {
		return now
	}
	return of.rested
}

// takeToSweep takes the n largest confirmed coins, in the present round or else in a new one. See [account.vetted] for nil.
func (a *account) takeToSweep(n uint64, overhead bitcoin.Amount) []bitcoin.Coin {
	balance, size := a.nextRound()
	inputs := a.vetted(func() []bitcoin.Coin {
		coins := make([]bitcoin.Coin, n)
		for i := range coins {
			coins[i] = a.pool.TakeLargest(pool.Confirmed)
		}
		return coins
	})
	if inputs != nil && a.agreed.since(6) {
		rs := a.rounds()
		if of := &rs.sizes[size]; rs.left == 0 {
			rs.left, rs.size = balance, size
			*of = roundsOfSize{of.fees, of.restedAsOf(a.agreed.market.now) + roundRegained, balance, of.shrunkWith(balance)}
		}
		swept, last := netValue(inputs, pool.Price{}), &rs.sizes[rs.size]
		fee := swept - netValue(inputs, a.wallet.Price(a.rate)) + overhead
		rs.left, last.fees, last.sent = max(rs.left-swept, 0), last.fees+fee, max(last.sent-fee, 0)
		page := appendNumbers(nil, uint64(rs.left), uint64(rs.size))
		for _, of := range rs.sizes {
			page = appendNumbers(page, uint64(of.fees), uint64(of.rested), uint64(of.sent), of.shrunk)
		}
		a.flights.store.Set(a.roundsKey(), page)
	}
	return inputs
}
