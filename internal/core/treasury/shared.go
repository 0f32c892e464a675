package treasury

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Under a policy that shares transactions, new requests gather until there are enough for one, or
// until they have waited long enough. Each still holds its own reserve, and its part of the volume
// limit, so any of them can be paid alone when the coins don't allow more.
//
// A transaction pays for one requester only. So signers can go on sharing their work among
// requesters, and no requester's payment hangs on another's.

// sharedGain is how many times its budget of new requests a pass puts in shared transactions.
const sharedGain = 4

// ShareUpTo returns the most requests that a template may pay now.
func (a Account) ShareUpTo() int { return a.shareUpTo() }

// shareUpTo is the same throughout a pass, since planning changes no status.
func (a *account) shareUpTo() int {
	p := a.rules.Policy()
	if p.ShareBacklog > 0 && a.totals.Received+a.totals.Committed <= a.backlog.held+uint64(p.ShareBacklog) {
		return 1
	}
	return max(p.ShareUpTo, 1)
}

// shareWait is none in a closed treasury: no other request can come, and the group's handover waits for these.
func (a *account) shareWait() time.Duration {
	if a.rules.Closed() {
		return 0
	}
	return a.rules.Policy().ShareWait
}

// paymentsWaiting returns in how few templates the backlog could be paid.
func (a *account) paymentsWaiting() uint64 {
	most := uint64(a.shareUpTo())
	return (a.backlog.waiting + most - 1) / most
}

// shares reports whether a request may be in a transaction with others. Some nodes reject a payment to
// a witness version that has no meaning yet, and one to the treasury would pass for change. One to
// cold storage would show that address to customers, and have them pay for its many inputs.
func (a *account) shares(r *record) bool {
	if a.agreed.has(exemptPaidAlone) && a.rules.Exempts(r.script) {
		return false
	}
	return !bitcoin.IsFutureWitness(r.script) && !a.wallet.Owns(r.script)
}

// join adds a request to the open payment if it belongs there, and the coins at hand pay for both.
func (a *account) join(r *record, p *pass) bool {
	o := &p.open
	if len(o.requests) == 0 || r.number < o.requests[len(o.requests)-1].number {
		return false
	}
	if r.requester != o.requests[0].requester || !a.shares(r) || !a.shares(&o.requests[0]) {
		return false
	}
	b := joined(a.wallet, o.bill, a.billOf(r))
	terms, within := a.termsOf(b)
	return within && terms.need <= bitcoin.MaxAmount && a.open(r, b, terms, p) == payNow // see [account.mostSwept]
}

// serveGathered is [account.serveNew] when requests share transactions. It takes them
// requester by requester. Those that it can't pay wait for coins.
func (a *account) serveGathered(p *pass) {
	b, most := &a.backlog, uint64(a.shareUpTo())
	q := b.line(forTurn)
	due := q.Len()
	if a.shareWait() > 0 && !b.gather.over {
		due -= due % most
	}
	if a.full() || due == 0 {
		return
	}
	if p.budget <= 0 {
		b.more = true
		return
	}
	requests := a.takeNew(min(due, max(uint64(sharedGain*p.share)/most, 1)*most), p)
	b.more = b.more || uint64(len(requests)) < due
	unpaid := requests[:0]
	for i := range requests {
		if p.budget <= 0 || a.full() || a.offer(&requests[i], int(most), p) != payNow {
			unpaid = append(unpaid, requests[i])
		}
		if len(p.open.requests) < 2 { // to join a payment costs next to nothing
			p.budget--
		}
	}
	a.pay(p)
	slices.SortFunc(unpaid, func(a, b record) int { return cmp.Compare(a.number, b.number) })
	for i := range unpaid {
		a.stepAside(&unpaid[i], forCoins)
	}
}

// takeNew removes the first n new requests, and puts those that can share a transaction side by side.
func (a *account) takeNew(n uint64, p *pass) []record {
	requests, mixed := slices.Grow(p.taken[:0], int(n))[:n], false
	for i := range requests {
		requests[i] = a.records.get(a.backlog.line(forTurn).Pop())
		mixed = mixed || requests[i].requester != requests[0].requester || !a.shares(&requests[i])
	}
	if mixed {
		group := func(r *record) int {
			if !a.shares(r) {
				return -1
			}
			return r.requester
		}
		slices.SortFunc(requests, func(a, b record) int {
			return cmp.Or(cmp.Compare(group(&a), group(&b)), cmp.Compare(a.number, b.number))
		})
	}
	p.taken = requests
	return requests
}

// gather is an account's side of its [timer]. The zero value is none.
type gather struct {
	last uint64 // the newest request when it was set
	wait time.Duration
	over bool
}

// setTimer starts the timer afresh once all the requests that it was set for have been served, or if the policy
// has another wait.
func (a *account) setTimer() {
	g, wait := &a.backlog.gather, a.shareWait()
	if wait == 0 || a.backlog.line(forTurn).Len() == 0 || a.shareUpTo() == 1 {
		a.endGather()
		*g = gather{}
	} else if a.backlog.line(forTurn).Peek() > g.last || wait != g.wait && !g.over {
		*g = gather{last: a.records.count, wait: wait}
		a.roster.timers.set(setting{a.number, a.agreed.epoch}, wait)
	}
}

func (a *account) endGather() {
	if g := &a.backlog.gather; g.last != 0 && !g.over {
		g.over = true
		a.roster.timers.stop(a.number)
	}
}

// gathering returns how many new requests wait only for others to share their transaction.
func (a *account) gathering() uint64 {
	if g := &a.backlog.gather; g.last == 0 || g.over {
		return 0
	}
	if n := a.backlog.line(forTurn).Len(); n < uint64(a.shareUpTo()) {
		return n
	}
	return 0
}

func (g *gather) append(dst []byte) []byte {
	return codec.AppendBool(appendNumbers(dst, g.last, uint64(g.wait)), g.over)
}

func (g *gather) read(r *codec.Reader) {
	*g = gather{r.Uvarint(), time.Duration(r.Uvarint()), r.Bool()}
}
