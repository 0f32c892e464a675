package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// A group ends in two steps, each approved by a quorum. Once it is closed it records no new id, and
// pays what it has admitted. Its records then never change again, so a successor can begin with them
// (inherit.go). Once that successor is named, the sweep sends it every coin, now and later.
//
// One treasury is retired by both steps at once, with any address in the successor's place. A group of several takes
// both steps as a whole: see ending.go.

// maxSweeping is how many sweeps may be on their way to the ledger.
const maxSweeping = 8

// errClosed is the answer to a new id. It is not final: a successor may pay the same id.
//
// It doesn't name the address that gets the funds. That may be any group's, which would pay this one's ids again.
func (a *account) errClosed() *request.Error {
	if a.roster.count > 1 && !a.roster.closed() {
		return request.Errorf(request.CodeClosed, "", "this treasury is retired, and has not recorded the id; no other treasury knows the ids that it has paid")
	}
	return request.Errorf(request.CodeClosed, "", "this group is closed for good, and has not recorded the id; "+
		"if a successor is founded from its handover, send the same id there; no other group knows the ids that it has paid")
}

// Closed reports whether the whole group is. It then has a handover, which must stay final.
func (t *Treasury) Closed() bool {
	return t.group().roster.closed() || t.Treasuries() == 1 && t.first().rules.Closed()
}

// Handover returns the header of the group's handover file, without [Treasury.Unassigned], and how many admitted requests have yet
// to be confirmed. The list of requests is final once the group is closed and there are none. Of several treasuries it counts
// only the first: [Treasury.Bequests] tells of each.
func (t *Treasury) Handover() (h handover.Header, unsettled uint64) {
	h = handover.Header{Fingerprint: t.charter.Fingerprint(), Address: t.charter.Address(), Requests: t.group().records.count}
	if t.Treasuries() > 1 {
		h.Treasuries = t.Treasuries()
	} else {
		h.Names = t.first().rules.Names()
	}
	return h, t.first().unsettled()
}

func (a *account) unsettled() uint64 { return a.backlog.waiting + a.flying.requests + a.backlog.held }

// sweep sends the confirmed coins to the successor, largest first, once no request needs them. No limit
// of the policy applies, since a quorum chose the address.
func (a *account) sweep(p *pass) {
	_, script := a.rules.Successor()
	if script == nil || a.backlog.waiting+a.backlog.held > 0 {
		return
	}
	if a.agreed.since(6) && a.rules.Unrelayed(script) { // plan 5 took such a vote
		return
	}
	if isHomeIn(p.coming, a.number, script) || a.wallet.Find(script) > 0 { // the vote named a wallet that had yet to begin
		return
	}
	if a.agreed.has(closedAreBarred) && a.bars(script) {
		return
	}
	price := a.wallet.Price(a.rate)
	overhead := a.rate * (a.wallet.Frame + wallet.OutputSize(len(script)))
	least := overhead + a.wallet.DustOf(script)
	tiny := wallet.TooSmall(1, wallet.OutputSize(len(script))) // no treasury's address is, but five may approve any
	worthwhile := func() bool { return a.pool.Inputs(least, pool.Confirmed) <= wallet.MaxInputs }
	for !tiny && a.sweeping() < maxSweeping && !a.full() && worthwhile() && !a.circular() {
		inputs := a.takeToSweep(a.pool.Count(price.MinCoin(), pool.Confirmed, a.mostSwept()), overhead)
		if inputs == nil {
			return
		}
		a.addTemplate(kindSweep, a.rate, nil, inputs, []bitcoin.Amount{netValue(inputs, price) - overhead})
		if a.countMerging(a.flights.get(a.flights.next-1), +1); !worthwhile() {
			a.forgetArrival()
		}
	}
}

// sweeping returns how many sweeps and consolidations are on their way to the ledger.
func (a *account) sweeping() int {
	if a.agreed.since(6) {
		return a.backlog.merging - a.backlog.unrelayed
	}
	return a.backlog.merging
}

// maySweepLater reports whether a closed treasury has coins that the lowest rate of its policy would let it sweep.
func (a *account) maySweepLater() bool {
	_, script := a.rules.Successor()
	rate := a.rules.Policy().MinFeeRate
	return script != nil && a.pool.WorthAt(a.wallet.Price(rate)) > rate*a.wallet.Frame
}

// mostSwept returns how many coins one transaction may sweep. None may pay more than all bitcoin, but
// a ledger node of release 0.3.0 or earlier could give a treasury more.
func (a *account) mostSwept() uint64 {
	if _, held := a.pool.Total(pool.Confirmed); held <= bitcoin.MaxAmount {
		return wallet.MaxInputs
	}
	each := min(2*a.pool.Largest(pool.Confirmed), bitcoin.MaxAmount) // no coin is larger
	return min(uint64(bitcoin.MaxAmount/each), wallet.MaxInputs)
}
