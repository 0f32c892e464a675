package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// A payment to an exempt address takes volume only for its fees, so from plan 6 on it may pass a request that is held
// for volume. A stream of them could keep that request waiting for ever. So all that pass it share what it leaves of a
// whole limit. They count as under the limit itself: at their most while they wait, and then at what they have cost.

// passers is the exempt requests that have passed those which are held for volume.
type passers struct {
	first   uint64         // the number of the first, or 0
	fees    bitcoin.Amount // their share of their templates', and that of all upkeep since
	waiting uint64         // how many are still served
	owed    bitcoin.Amount // to those
}

func (a *account) passersKey() paged.Key { return ownKey(spaceRoster, partPassed, a.number) }

func (a *account) countsPassers() bool {
	return a.agreed.since(6) && a.backlog.line(forVolume).Len() > 0
}

func (a *account) passers() (ps passers) {
	if a.countsPassers() {
		a.flights.store.ReadIfAny(a.passersKey(), func(r *codec.Reader) {
			ps = passers{r.Uvarint(), bitcoin.ReadSum(r), r.Uvarint(), bitcoin.ReadSum(r)}
		})
	}
	return ps
}

func (a *account) setPassers(ps passers) {
	a.flights.store.Set(a.passersKey(), appendNumbers(nil, ps.first, uint64(ps.fees), ps.waiting, uint64(ps.owed)))
}

func (ps *passers) has(r *record) bool {
	return ps.first != 0 && r.number >= ps.first && r.marked(markExempt)
}

// mayPass reports whether a load's last request needn't wait for a held one of some amount.
func (a *account) mayPass(more load, held bitcoin.Amount) bool {
	if !more.lastExempt || !a.agreed.since(6) {
		return false
	}
	ps := a.passers()
	others := a.exposure(load{amount: -ps.owed, exempt: -ps.owed, requests: -int(ps.waiting)}, a.rate)
	return ps.fees+max(a.exposure(more, a.rate)-others, 0)+a.addedExposure(held) <= a.rules.Policy().VolumeLimit
}

// beginPassing comes before a new or released request joins the served ones.
func (a *account) beginPassing(r *record) {
	if !r.marked(markExempt) || !a.countsPassers() {
		return
	}
	ps := a.passers()
	if ps.first == 0 {
		ps.first = a.records.count
	}
	if ps.has(r) {
		ps.waiting, ps.owed = ps.waiting+1, ps.owed+r.amount
		a.setPassers(ps)
	}
}

// endPassing follows a request's leaving the served ones, whether it is paid, cancelled or held.
func (a *account) endPassing(r *record) {
	if ps := a.passers(); ps.has(r) {
		ps.waiting, ps.owed = max(ps.waiting, 1)-1, max(ps.owed-r.amount, 0)
		a.setPassers(ps)
	}
}

// chargePassers follows a new template.
func (a *account) chargePassers(fee bitcoin.Amount, requests []record) {
	ps := a.passers()
	if ps.first == 0 {
		return
	}
	ps.fees += fee
	for i := range requests {
		if !ps.has(&requests[i]) {
			ps.fees -= feeShare(fee, len(requests), uint32(i))
		}
	}
	a.setPassers(ps)
}

// forgetPassing begins the count again if a request's move ends its wait for volume.
func (a *account) forgetPassing(from, to reason) {
	if from == forVolume && to != forVolume && a.agreed.since(6) {
		a.flights.store.Delete(a.passersKey())
	}
}
