package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/paged"
)

// A retired treasury sweeps whatever arrives. If its address leads back to it, through retired treasuries of any group,
// the money would go round until it was all fees. A vote can't be checked for that: an address doesn't show
// whose it is. So under plan 5, sweeps count their hops, as packets do, and money that has made [ledger.MaxHops] stays.
// Later plans believe no payer's count: see rounds.go.

// An arrival is the largest deposit since the last sweep or vote. Its hops count for all the treasury's coins.
type arrival struct {
	amount bitcoin.Amount
	hops   ledger.Hops
}

func (a *account) arrivalKey() paged.Key { return ownKey(spaceRoster, partArrivals, a.number) }

func (a *account) arrival() (largest arrival) {
	a.flights.store.ReadIfAny(a.arrivalKey(), func(r *codec.Reader) {
		largest = arrival{bitcoin.ReadAmount(r), ledger.Hops(r.Int(int(ledger.MaxHops)))}
	})
	return largest
}

func (a *account) noteArrival(amount bitcoin.Amount, run DepositRun) {
	if _, script := a.rules.Successor(); script == nil || a.agreed.since(6) || amount <= a.arrival().amount {
		return
	}
	if run.From == ledger.Itself && run.Hops > 0 {
		run.Hops = ledger.MaxHops
	}
	a.flights.store.Set(a.arrivalKey(), appendNumbers(nil, uint64(amount), uint64(run.Hops)))
}

func (a *account) forgetArrival() { a.flights.store.Delete(a.arrivalKey()) }

// circular reports whether the treasury keeps its funds, because they seem to be going round.
func (a *account) circular() bool {
	if a.agreed.since(6) {
		return a.roundDue() != 0
	}
	return a.arrival().hops == ledger.MaxHops
}

// nextHop returns the count that a sweep bears.
func (a *account) nextHop() ledger.Hops {
	if a.agreed.since(6) {
		return 1
	}
	return a.arrival().hops + 1
}
