package treasury

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// Under a policy that shares transactions, new requests gather until there are enough for one, or
// until they have waited long enough. Each still holds its own reserve, and its part of the volume
// limit, so any of them can be paid alone when the coins don't allow more.
//
// A transaction pays for one requester only. So signers can go on sharing their work among
// requesters, and no requester's payment hangs on another's.

// sharedBudget is about how many new requests one epoch puts in shared transactions.
const sharedBudget = 4 * planBudget

// ShareUpTo returns the most requests that a template may pay.
func (t *Treasury) ShareUpTo() int { return t.account().shareUpTo() }

func (a *account) shareUpTo() int { return max(a.rules.Policy().ShareUpTo, 1) }

// paymentsWaiting returns in how few templates the backlog could be paid.
func (a *account) paymentsWaiting() uint64 {
	most := uint64(a.shareUpTo())
	return (a.backlog.waiting + most - 1) / most
}

// shares reports whether a request may be in a transaction with others. Some nodes reject a payment to
// a witness version that has no meaning yet, and one to the treasury would pass for change.
func (a *account) shares(r *record) bool {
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
	q := &b.lines[forTurn]
	due := q.Len()
	if a.rules.Policy().ShareWait > 0 && !b.timer.expired(a.charter) {
		due -= due % most
	}
	if a.flights.full() || due == 0 {
		return
	}
	if p.budget <= 0 {
		b.more = true
		return
	}
	requests := a.takeNew(min(due, sharedBudget-sharedBudget%most), p)
	b.more = b.more || uint64(len(requests)) < due
	unpaid := requests[:0]
	for i := range requests {
		if p.budget <= 0 || a.flights.full() || a.offer(&requests[i], int(most), p) != payNow {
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
		requests[i] = a.records.get(a.backlog.lines[forTurn].Pop())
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

// A timer tells when the oldest new request has waited long enough. The group's time won't do: it
// stands still while the group is idle, and wrong clocks can hold it. So each member times the wait by
// its own clock, however that is set, and makes a block when it is over. See [Treasury.GatherEnds].
type timer struct {
	last          uint64 // the newest request when it was set, or 0 if it is not set
	started, over uint32 // sets of members
	since         [charter.MaxSize]int64
}

func (w *timer) expired(c *charter.Charter) bool { return bits.OnesCount32(w.over) >= c.WeakQuorum() }

func (w *timer) expire(c *charter.Charter) {
	if w.last != 0 {
		w.over = 1<<c.Size() - 1
	}
}

// waited reports whether a member's wait is over at a reading of its clock. Setting that back ends it.
func (w *timer) waited(member int, clock int64, wait time.Duration) bool {
	return uint64(clock-w.since[member]) >= uint64(wait.Milliseconds())
}

// runTimer takes in an epoch's clocks. Those of the epoch that set the timer don't count, since they
// may be from before an idle spell.
func (a *account) runTimer(in []Input) {
	w := &a.backlog.timer
	if w.last == 0 {
		return
	}
	for _, block := range in {
		member, clock := block.Author, block.Payload.Clock
		if w.started>>member&1 == 0 {
			w.started, w.since[member] = w.started|1<<member, clock
		} else if w.waited(member, clock, a.rules.Policy().ShareWait) {
			w.over |= 1 << member
		}
	}
}

// setTimer starts the timer afresh once all the requests that it was set for have been served.
func (a *account) setTimer() {
	w, q := &a.backlog.timer, &a.backlog.lines[forTurn]
	if q.Len() == 0 || a.shareUpTo() == 1 || a.rules.Policy().ShareWait == 0 {
		*w = timer{}
	} else if q.Peek() > w.last {
		*w = timer{last: a.records.count}
	}
}

// gathering returns how many new requests wait only for others to share their transaction.
func (a *account) gathering() uint64 {
	w, n := &a.backlog.timer, a.backlog.lines[forTurn].Len()
	if w.last == 0 || w.expired(a.charter) || n >= uint64(a.shareUpTo()) {
		return 0
	}
	return n
}

// GatherEnds reports whether requests are waiting for a block from a member, to say that they have
// gathered for long enough. It returns when that block is due, by the member's clock, which reads now.
func (t *Treasury) GatherEnds(member int, now time.Time) (time.Time, bool) {
	w, wait := &t.account().backlog.timer, t.account().rules.Policy().ShareWait
	switch {
	case t.account().gathering() == 0 || w.over>>member&1 == 1:
		return now, false
	case w.started>>member&1 == 0 || w.waited(member, now.UnixMilli(), wait):
		return now, true
	}
	return time.UnixMilli(w.since[member]).Add(wait), true
}

func (w *timer) append(dst []byte, members int) []byte {
	if w.last == 0 {
		return appendNumbers(dst, 0)
	}
	dst = appendNumbers(dst, w.last, uint64(w.started), uint64(w.over))
	for _, clock := range w.since[:members] {
		dst = appendNumbers(dst, uint64(clock))
	}
	return dst
}

func (w *timer) read(r *codec.Reader, members int) {
	w.last = r.Uvarint()
	if w.last == 0 {
		return
	}
	w.started, w.over = uint32(r.Int(1<<members-1)), uint32(r.Int(1<<members-1))
	for member := range members {
		w.since[member] = int64(r.Uvarint())
	}
}
