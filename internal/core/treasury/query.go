package treasury

import (
	"cmp"
	"iter"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/crypto/shalanes"
	"quorate/internal/identity/charter"
)

// scanBudget is about how many records or events one call looks at.
const scanBudget = 4096

// Lookup returns a request's record, with the status Unknown if there is none. Like an answer, it
// may be shown once [Treasury.Vote] is committed.
func (t *Treasury) Lookup(requester, id string) (found request.Record, err error) {
	defer paged.Catch(&err)
	n, known := t.rules.Number(requester)
	if !known {
		return request.Record{Requester: requester, ID: id}, nil
	}
	if r, ok := t.find(hashID(n, id), n, id); ok && t.inDoubt(r) {
		return request.Record{Requester: requester, ID: id, Ambiguous: errUnassigned}, nil
	} else if ok {
		return t.describe(r, id), nil
	}
	return t.lookUpRenamed(n, id), nil
}

// Requests returns how many requests are recorded. They are numbered from 1.
func (t *Treasury) Requests() uint64 { return t.records.count }

// Refusals returns how many requests are recorded as refused.
func (t *Treasury) Refusals() uint64 { return t.totals.Refused }

// Request is like [Treasury.Lookup], by number.
func (t *Treasury) Request(number uint64) (found request.Record, err error) {
	defer paged.Catch(&err)
	if number == 0 || number > t.records.count {
		return found, nil
	}
	r := t.records.get(number)
	return t.describe(r, string(r.id)), nil
}

// OutcomeLeaves sets leaves to those of the requests after a number, in the chain of outcomes.
func (t *Treasury) OutcomeLeaves(leaves []receipt.Hash, after uint64) (err error) {
	defer paged.Catch(&err)
	shalanes.Sum(leaves, func(b []byte, i int) []byte {
		r := t.records.get(after + 1 + uint64(i))
		fact := receipt.Fact{Number: r.number, Amount: int64(r.amount), Requester: t.rules.Name(r.requester), Script: r.script, Refusal: string(r.refusal)}
		return fact.AppendWithID(b, receipt.Outcomes, r.id)
	})
	return nil
}

// List returns up to limit requests with numbers above after, in order. The requester "" and the
// status Unknown stand for any. A call does bounded work, so a page may be short or empty though
// there are more: go on from next.
func (t *Treasury) List(requester string, status request.Status, after uint64, limit int) (page []request.Record, next uint64, more bool, err error) {
	defer paged.Catch(&err)
	next = after
	candidate := t.candidates(status)
	for budget := scanBudget; next < t.records.count && len(page) < limit && budget > 0; budget-- {
		if next = candidate(next + 1); next > t.records.count {
			return page, t.records.count, false, nil
		}
		r := t.records.get(next)
		if (requester == "" || requester == t.rules.Name(r.requester)) && (status == request.Unknown || status == t.status(r)) {
			page = append(page, t.describe(r, string(r.id)))
		}
	}
	return page, next, next < t.records.count, nil
}

// candidates returns a function that gives the first number, from one on, whose request may have a status.
// Requests can stay held for ever, so it skips the settled ones after those too.
func (t *Treasury) candidates(status request.Status) func(from uint64) uint64 {
	open := uint64(0)
	if status != request.Unknown && !status.Final() {
		open = t.oldestOpen()
	}
	return func(from uint64) uint64 {
		if h := &t.held; status == request.Received && h.queue.Len() > 0 && from <= h.last {
			return max(from, min(h.first, open))
		}
		return max(from, open)
	}
}

// oldestOpen returns a number below which every request is confirmed, refused or held.
func (t *Treasury) oldestOpen() uint64 {
	oldest := cmp.Or(t.held.floor, t.records.count+1)
	for l := range lines {
		if q := &t.backlog.lines[l]; q.Len() > 0 {
			oldest = min(oldest, q.Peek())
		}
	}
	for _, p := range t.flights.pages {
		oldest = min(oldest, p.oldest)
	}
	return oldest
}

// Payment returns the request that an output of a template in flight pays, without reading the disk. It
// has the txid whatever its status. An output to the treasury alone has no request.
func (t *Treasury) Payment(n uint64, vout uint32) (request.Record, bool) {
	f := t.flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return request.Record{}, false
	}
	return request.Record{
		Number: f.payees[vout].request, Requester: t.rules.Name(f.requester), ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: f.Outputs[vout].Amount, Status: t.templateStatus(n), TxID: f.txid, Vout: vout,
	}, true
}

// AppendPayment appends the fact of [Treasury.Payment] for the chain of confirmations.
func (t *Treasury) AppendPayment(dst []byte, n uint64, vout uint32) ([]byte, bool) {
	f := t.flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return dst, false
	}
	fact := receipt.Fact{
		Number: f.payees[vout].request, Requester: t.rules.Name(f.requester), ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: int64(f.Outputs[vout].Amount), TxID: f.txid, Vout: vout,
	}
	return fact.Append(dst, receipt.Confirmations), true
}

// Pays yields the vout and the number of each request that a template in flight pays, in ascending order.
func (t *Treasury) Pays(n uint64) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		if f := t.flights.get(n); f != nil {
			for vout, p := range f.payees {
				if !yield(uint32(vout), p.request) {
					return
				}
			}
		}
	}
}

// Payer returns for whom a template in flight pays, and how many requests. An internal one pays none.
func (t *Treasury) Payer(n uint64) (requester string, requests int) {
	f := t.flights.get(n)
	if f == nil || f.kind != kindPayment {
		return "", 0
	}
	return t.rules.Name(f.requester), len(f.payees)
}

func (t *Treasury) status(r record) request.Status {
	switch {
	case r.refusal != "" || r.line() == lineCancelled:
		return request.Refused
	case r.line() != lineNone:
		return request.Received
	case t.inherited(r):
		return request.Confirmed
	}
	return t.templateStatus(r.template())
}

func (t *Treasury) templateStatus(n uint64) request.Status {
	switch {
	case n >= t.Committed().Templates:
		return request.Received
	case t.flights.get(n) == nil:
		return request.Confirmed
	case t.flights.isSubmitted(n):
		return request.Submitted
	}
	return request.Committed
}

// describe returns a record as it stands. Most callers have its id as a string already.
func (t *Treasury) describe(r record, id string) request.Record {
	d := t.describeAt(r, id, t.status(r))
	if t.inDoubt(r) {
		d.Waiting = HeldInDoubt
	} else if d.Status == request.Received && r.line() >= lineHeld {
		d.Waiting = t.whyHeld(&r)
	} else if d.Status == request.Received && r.line() != lineNone {
		d.Waiting = t.reason(r.line())
		if d.Waiting == "" && t.gathering() > 0 {
			d.Waiting = "it waits for other requests to share its transaction"
		}
	}
	return d
}

// describeAt returns a record as it was at a status that it has reached.
func (t *Treasury) describeAt(r record, id string, status request.Status) request.Record {
	d := request.Record{
		Number: r.number, Requester: t.rules.Name(r.requester), ID: id,
		Script: r.script, Amount: r.amount, Status: status, Refusal: r.refusal,
	}
	switch {
	case r.refusal != "":
		d.Status = request.Refused
	case status == request.Refused:
		d.Refusal = request.CodeCancelled
	case status != request.Received:
		d.TxID, d.Vout = r.txid(), r.vout()
	}
	return d
}

// Holdup says why the next request to be planned has to wait, or returns "" if none does.
func (t *Treasury) Holdup() string {
	for _, l := range [...]line{lineLarge, lineShort, lineNew} {
		if t.backlog.lines[l].Len() > 0 {
			return t.reason(l)
		}
	}
	return ""
}

// reason says why the requests in a line wait, unless the present epoch is about to plan them.
func (t *Treasury) reason(l line) string {
	switch {
	case t.rules.Paused():
		return "the operators have paused payouts"
	case t.flightsFull():
		return "too many transactions are unconfirmed"
	case l == lineLarge && t.held.floor != 0:
		return "it waits for coins, with requests that were released from a hold"
	case l == lineShort:
		return "the coins to pay it are in transactions on their way to the ledger"
	case l == lineLarge:
		return "small coins are being consolidated to pay it"
	case t.backlog.more || t.outOfPatience(lineShort) || t.outOfPatience(lineLarge):
		return "earlier requests have yet to get their coins"
	}
	return ""
}

// Totals counts all that a treasury has done.
type Totals struct {
	// The requests that now have each status.
	Received, Committed, Submitted, Confirmed, Refused uint64

	Conflicts, Templates, Inputs, Deposits uint64

	// Money in and out. Paid and Fees count a template from when it is planned, and Paid leaves out
	// payments to the treasury itself. So Opening + Deposited = Paid + Fees + Available + Pending.
	Opening, Deposited, Paid, Fees bitcoin.Amount
}

func (s *Totals) of(status request.Status) *uint64 {
	return [...]*uint64{request.Received: &s.Received, &s.Committed, &s.Submitted, &s.Confirmed, &s.Refused}[status]
}

// fields lists all of them, in their stored order.
func (s *Totals) fields() ([]*uint64, []*bitcoin.Amount) {
	return []*uint64{
			&s.Received, &s.Committed, &s.Submitted, &s.Confirmed, &s.Refused,
			&s.Conflicts, &s.Templates, &s.Inputs, &s.Deposits,
		},
		[]*bitcoin.Amount{&s.Opening, &s.Deposited, &s.Paid, &s.Fees}
}

// Summary is a treasury at a glance.
type Summary struct {
	Epoch, Position uint64
	Cursor          uint64 // the events before it are those that the figures count
	Time            time.Time
	Version         int // of the plan's rules

	Available  bitcoin.Amount // in confirmed coins that no template spends
	Pending    bitcoin.Amount // in unconfirmed outputs to the treasury that no template spends
	Owed       bitcoin.Amount // to admitted requests that have no template yet, and are not held
	Held       bitcoin.Amount // to those that are held; nothing is set aside for them
	Balance    bitcoin.Amount // Available + Pending - Owed
	Uneconomic bitcoin.Amount // the part of Balance in coins that cost more to spend than they hold
	Spendable  bitcoin.Amount // the most that the funds allow one new request, after all fees
	Admissible bitcoin.Amount // the most that the volume limit allows it too
	FeeRate    bitcoin.Amount
	Volume     bitcoin.Amount // what counts towards the policy's volume limit, if it has one

	Coins        uint64 // those that make up Available
	Waiting      uint64 // the requests that make up Owed
	HeldRequests uint64 // those that make up Held
	InFlight     uint64 // templates that are not yet confirmed
	Totals       Totals
}

// Summary returns the treasury's figures, without reading the disk.
func (t *Treasury) Summary() Summary {
	coins, available := t.pool.Total(pool.Confirmed)
	_, all := t.pool.Total(pool.Planned)
	return Summary{
		Epoch: t.epoch, Position: t.feed.position, Cursor: t.events.count, Time: t.Time(), Version: t.gate.version,
		Available: available, Pending: all - available, Owed: t.backlog.owed, Balance: all - t.backlog.owed,
		Uneconomic: t.pool.Uneconomic(), Spendable: t.spendable(), Admissible: t.admissible(), FeeRate: t.market.rate, Volume: t.volume(),
		Coins: coins, Waiting: t.backlog.waiting, InFlight: t.flights.count, Totals: t.totals,
		Held: t.held.amount, HeldRequests: t.held.queue.Len(),
	}
}

// PendingChange is a change that some members have approved, but too few.
type PendingChange = rules.Pending

// Rules is what the operators have decided.
type Rules struct {
	Version uint64 // how many changes have taken effect; an approval must name it
	Paused  bool
	Policy  *charter.Policy // never changed, so any goroutine may read it
	Pending []PendingChange

	Closed    bool   // the group admits no request ever again
	Successor string // the address that its funds then go to, once that is approved
}

// Rules returns the rules in force.
func (t *Treasury) Rules() Rules {
	successor, _ := t.rules.Successor()
	return Rules{t.rules.Version(), t.rules.Paused(), t.rules.Policy(), t.rules.Pending(t.market.now), t.rules.Closed(), successor}
}

// Policy returns the policy in force, for less work than [Treasury.Rules].
func (t *Treasury) Policy() *charter.Policy { return t.rules.Policy() }

// RulesVersion likewise returns [Rules.Version].
func (t *Treasury) RulesVersion() uint64 { return t.rules.Version() }

// Wants reports whether ordering an approval could change anything. It could not if the approval is
// for an earlier version, has expired, is pointless, renames a key or is counted already.
func (t *Treasury) Wants(a *charter.Approval) bool {
	return t.rules.Wants(a, t.market.now)
}
