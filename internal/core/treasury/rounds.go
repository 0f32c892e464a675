package treasury

import (
	"math/bits"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// If the wallet that a treasury sweeps to sends the funds back, they would go round until they were all fees. A deposit
// doesn't show that, and whatever it does show, a stranger can write. So the treasury counts only its own sweeps.
//
// A round sweeps what the treasury has when it begins, in any number of transactions. A vote allows leastRounds for each
// doubling of that balance, and more while their fees stay under a thousandth of it. So funds that keep coming back
// stay before they have lost much, and dust uses up only the rounds of dust: to have a sum held back, a stranger must
// first give the operators about eight times as much.

const leastRounds, balanceForFee = 16, 1000

// rounds is those since the last vote for an address.
type rounds struct {
	left  bitcoin.Amount   // what the last has yet to sweep
	size  int              // the last one's
	sizes [64]roundsOfSize // by the bits in their balance
}

type roundsOfSize struct {
	begun uint64
	fees  bitcoin.Amount
}

func (a *account) roundsKey() paged.Key { return ownKey(spaceRoster, partRounds, a.number) }

func (a *account) rounds() (rs rounds) {
	a.flights.store.ReadIfAny(a.roundsKey(), func(r *codec.Reader) {
		rs.left, rs.size = bitcoin.ReadSum(r), r.Int(len(rs.sizes)-1)
		for size := range rs.sizes {
			rs.sizes[size] = roundsOfSize{r.Uvarint(), bitcoin.ReadSum(r)}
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

// outOfRounds reports whether the balance stays until it has grown, or the operators vote again.
func (a *account) outOfRounds() bool {
	if _, script := a.rules.Successor(); script == nil {
		return false
	}
	rs := a.rounds()
	balance, size := a.nextRound()
	return rs.left == 0 && rs.sizes[size].begun >= leastRounds && rs.sizes[size].fees >= balance/balanceForFee
}

// takeToSweep takes the n largest confirmed coins, in the present round or else in a new one.
func (a *account) takeToSweep(n uint64, overhead bitcoin.Amount) []bitcoin.Coin {
	balance, size := a.nextRound()
	inputs := make([]bitcoin.Coin, n)
	for i := range inputs {
		inputs[i] = a.pool.TakeLargest(pool.Confirmed)
	}
	if a.agreed.since(6) {
		rs := a.rounds()
		if rs.left == 0 {
			rs.left, rs.size = balance, size
			rs.sizes[size].begun++
		}
		swept := netValue(inputs, pool.Price{})
		rs.left = max(rs.left-swept, 0)
		rs.sizes[rs.size].fees += swept - netValue(inputs, a.wallet.Price(a.rate)) + overhead
		page := appendNumbers(nil, uint64(rs.left), uint64(rs.size))
		for _, of := range rs.sizes {
			page = appendNumbers(page, of.begun, uint64(of.fees))
		}
		a.flights.store.Set(a.roundsKey(), page)
	}
	return inputs
}
