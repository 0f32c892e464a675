package treasury

import (
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
)

// A requester can ask for a child of its own payment, without waiting for blocks to pass that over. A bump names a
// rate, and is judged after its epoch's admissions. Nothing is kept of it but the child.
//
// Invariant: no copy of a bump that made a child is told that it made none. Clients send each bump to several signers. So
// whether the rate is paid is asked before any reason to say no, and a full epoch gives no verdict at all.
//
// Besides the limits of every child, it is held to the request's bound on fees. So a stolen key that may pay only
// listed addresses still can't give the miners much more than it could by withdrawals.

// maxBumps is how many children a treasury's bumps may try for in one epoch. Each searches its coins.
const maxBumps = 64

func notBumped(format string, args ...any) *request.Error {
	return request.Errorf(request.CodeNotBumped, "bump", "no child was made: "+format, args...)
}

var (
	errBumpsUnknown   = notBumped("you have no request with this id")
	errBumpsSimulated = notBumped("the group follows the simulated ledger, where no payment is stuck")
	errBumpsUnplanned = notBumped("the request has no transaction yet")
	errBumpsPaused    = notBumped("the operators have paused payouts")
)

// errBumpsFull answers a bump that the epoch has no room for. Before [paidRateComesFirst] that is a verdict.
func (a *account) errBumpsFull() *request.Error {
	const why = "the treasury has too many bumps at once; send it again"
	if a.agreed.has(paidRateComesFirst) {
		return request.Errorf(request.CodeUndecided, "bump", why)
	}
	return notBumped(why)
}

// A bump has passed the checks that need no look at the mempool.
type bump struct {
	account *account
	number  uint64 // of the request
	rate    bitcoin.Amount
	reply   *request.Answer // nil unless it is wanted
}

// errNoBump makes those checks. A request that is refused is its own answer.
func (a *account) errNoBump(r *record, rate bitcoin.Amount) *request.Error {
	switch {
	case !a.flights.onBitcoin():
		return errBumpsSimulated
	case a.status(*r) == request.Refused:
		return nil
	case r.reason() != planned:
		return errBumpsUnplanned
	case a.inherited(*r), a.flights.get(r.template()) == nil, inSpans(a.flights.mined, r.template()):
		return request.ErrMined
	case a.agreed.has(paidRateComesFirst):
		return nil
	}
	return a.errRulesBarBump(rate)
}

func (a *account) errRulesBarBump(rate bitcoin.Amount) *request.Error {
	if a.paused() {
		return errBumpsPaused
	}
	if most := a.rules.Policy().MaxFeeRate; rate > most {
		return notBumped("the policy's max_fee_rate is %d", most)
	}
	return nil
}

// queueBump takes an item that has passed them. If answers are wanted, its own is the last, and they never move.
func (l *look) queueBump(from sender, hash uint64, w *request.Withdrawal, answers []request.Answer) {
	r, _ := from.account.findOwn(hash, from.requester, w)
	if from.account.status(r) == request.Refused {
		return
	}
	b := bump{account: from.account, number: r.number, rate: bitcoin.Amount(w.Bump)}
	if l.Answer {
		b.reply = &answers[len(answers)-1]
	}
	l.bumps = append(l.bumps, b)
}

// bumpAll plans the children that an epoch's bumps ask for.
func (t *Treasury) bumpAll(bumps []bump) {
	slices.SortStableFunc(bumps, func(x, y bump) int { return cmp.Compare(x.account.number, y.account.number) })
	t.pass.beginEpoch(&t.group().flights)
	var turn bumpTurn
	for i, b := range bumps {
		if i == 0 || b.account != bumps[i-1].account {
			t.pass.begin(planBudget, b.account.flights.next)
			turn = bumpTurn{}
		}
		why := turn.judge(b, &t.pass)
		if why != nil && b.reply != nil {
			*b.reply = request.Answer{Record: request.Record{ID: b.reply.ID}, Err: why}
		}
	}
}

// A bumpTurn is one treasury's part of an epoch's bumps.
type bumpTurn struct {
	tried    int
	verdicts map[bump]*request.Error // of those that were tried; the keys have no reply
}

func (turn *bumpTurn) judge(b bump, p *pass) *request.Error {
	a, r := b.account, b.account.records.get(b.number)
	if !a.agreed.has(paidRateComesFirst) {
		turn.tried++
		if turn.tried > maxBumps {
			return a.errBumpsFull()
		}
		return a.bump(r, a.packageOf(r, b.rate, p), b.rate, p)
	}
	stuck := a.packageOf(r, b.rate, p)
	if stuck.paid.reaches(b.rate) {
		return nil
	}
	b.reply = nil
	if why := cmp.Or(turn.verdicts[b], a.errRulesBarBump(b.rate)); why != nil {
		return why
	}
	if turn.tried == maxBumps {
		return a.errBumpsFull()
	}
	turn.tried++
	why := a.bump(r, stuck, b.rate, p)
	if why != nil && why.Code == request.CodeUndecided {
		return why
	}
	if turn.verdicts == nil {
		turn.verdicts = map[bump]*request.Error{}
	}
	turn.verdicts[b] = why
	return why
}

// A stuckPackage is a request's unmined template, and the last of its line of children.
type stuckPackage struct {
	first, last *link
	paid        cost // what a miner who wants some rate would count for them
}

func (a *account) packageOf(r record, rate bitcoin.Amount, p *pass) stuckPackage {
	l := a.mempool(p).byID[r.txid()]
	own, last := l.withChildren()
	if a.lineIsEvicted(l, last) {
		own, last = l.cost, l
	}
	return stuckPackage{l, last, own.plus(l.cheapAncestors(rate, map[*link]bool{}))}
}

func (c cost) reaches(rate bitcoin.Amount) bool { return c.fee >= rate*c.size }

// leavesPlaces reports whether the group could still add children of its own after a requester's. It keeps one place, and
// all of its own once the cluster has that many children.
func (a *account) leavesPlaces(l *link) bool {
	each := a.childSize(1 + fewInputs)
	if a.agreed.has(bumpsRaiseNoBid) && l.cluster().children >= spareChildren {
		return a.fits(l, 1+spareChildren, (1+spareChildren)*each)
	}
	return a.fitsChildren(l, uint32(2+min(len(l.parents), 1)), 2*each)
}

// bump lifts a request's unmined template to a rate, or returns why not.
func (a *account) bump(r record, stuck stuckPackage, rate bitcoin.Amount, p *pass) *request.Error {
	l, last, paid := stuck.first, stuck.last, stuck.paid
	least := max(a.wantedRate(), a.agreed.market.floor.rate)
	switch {
	case paid.reaches(rate):
		return nil
	case rate < least: // see [account.childRates]
		return notBumped("the group's own fee rate is %d now, and a child must pay at least that", least)
	case last.txid == bitcoin.TxID{}:
		return a.errBumpsFull()
	case !a.leavesPlaces(l):
		return errClusterFull
	}
	all, _ := l.withChildren()
	left := max(a.boundOf(l, r.requester)-(all.fee-l.fee), 0)
	why := a.childAt(l, last, paid, rate, left, p)
	if why == errPastBound {
		return notBumped("by the request's bound on fees, its children may cost %d satoshis more, which pays for a rate of at most %d",
			left, (left+paid.fee)/(paid.size+a.childSize(1)))
	}
	return why
}

// boundOf returns the sum of the bounds on fees that a requester's requests in a template would get now.
func (a *account) boundOf(l *link, requester int) (sum bitcoin.Amount) {
	for _, paid := range l.payees {
		if r := a.records.get(paid.request); r.requester == requester {
			sum += a.newBill(r.withdrawal()).allowance
		}
	}
	return sum
}

// cheapAncestors returns the unmined ancestors that pay less than a rate, even with their own children. Miners
// would count them against a template.
func (l *link) cheapAncestors(rate bitcoin.Amount, met map[*link]bool) (all cost) {
	for _, parent := range l.parents {
		if met[parent] {
			continue
		}
		met[parent] = true
		above := parent.cheapAncestors(rate, met)
		if own, _ := parent.withChildren(); own.plus(above).fee < rate*own.plus(above).size {
			all = all.plus(parent.cost).plus(above)
		}
	}
	return all
}
