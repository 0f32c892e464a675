package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// A payment to an exempt address takes volume only for its fees, so from plan 6 on it may pass a request that is held
// for volume. A stream of them could keep that request waiting for ever. So all that pass it share what it leaves of a
// whole limit.

func (a *account) passedKey() paged.Key { return ownKey(spaceRoster, partPassed, a.number) }

// passedWith returns the most volume that the exempt payments which have passed can take, with a further one.
func (a *account) passedWith(more load) bitcoin.Amount {
	var passed bitcoin.Amount
	a.flights.store.ReadIfAny(a.passedKey(), func(r *codec.Reader) { passed = bitcoin.ReadSum(r) })
	return passed + max(a.exposure(more, a.rate)-a.exposure(load{}, a.rate), 0)
}

// mayPass reports whether a load's last request needn't wait for a held one of some amount.
func (a *account) mayPass(more load, held bitcoin.Amount) bool {
	return more.lastExempt && a.agreed.since(6) && a.passedWith(more)+a.addedExposure(held) <= a.rules.Policy().VolumeLimit
}

// notePassing comes before a new request joins the backlog.
func (a *account) notePassing(more load) {
	if more.lastExempt && a.agreed.since(6) && a.backlog.line(forVolume).Len() > 0 {
		a.flights.store.Set(a.passedKey(), appendNumbers(nil, uint64(a.passedWith(more))))
	}
}

// forgetPassing begins the count again if a request's move ends its wait for volume.
func (a *account) forgetPassing(from, to reason) {
	if from == forVolume && to != forVolume && a.agreed.since(6) {
		a.flights.store.Delete(a.passedKey())
	}
}
