package treasury

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A request above the policy's review_above is recorded as pending, in the line forReview. Nothing is set aside
// for it. Once it passes, by approvals or by the delay, it is judged as a held request is: released if the rules
// would admit it now, and otherwise held. So no approval is spent on a refusal.
//
// The policy in force governs every pending request. All therefore wait equally long, and only the first needs a deadline.
//
// The time of a request's own epoch may be from before an idle spell, which would skip its delay. So its wait
// begins by the clocks of the votes on that epoch, and ends when a quorum has seen it pass: see steady.go.

const (
	// MaxInReview is how many requests may be pending in a treasury. A change of policy reads them all.
	MaxInReview = 1 << 16
	maxUnfunded = 256 * bitcoin.MaxAmount
	// misdated is how far a wait's start must lie in the future, in milliseconds, for the clocks to have been wrong.
	misdated = 60_000
)

var (
	errReviewFull = request.Errorf(request.CodeUndecided, "",
		"too many requests are pending, or for too much; send the same id again once some are approved or cancelled")
	errNoApprover  = request.Errorf(request.CodeForbidden, "key", "the policy in force takes no approvals from this key")
	errOwnRequest  = request.Errorf(request.CodeForbidden, "key", "a requester can't approve its own request")
	errUnrequested = request.Errorf(request.CodeNotFound, "id", "that requester has no request with this id; nothing was approved")
)

// A docket is the page of a pending request.
type docket struct {
	epoch     uint64      // that recorded it
	start     rules.Start // of its wait; the time is 0 until that epoch is committed
	approvals [][32]byte
}

func docketKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBacklog, Part: partDockets, Page: number}
}

// docket reports false for a request that is not pending.
func (a *account) docket(number uint64) (d docket, pending bool) {
	page := a.records.store.Find(docketKey(number))
	if page == nil {
		return d, false
	}
	paged.Decode(docketKey(number), page, func(r *codec.Reader) {
		d.epoch, d.start.Time = r.Uvarint(), int64(r.Uvarint())
		d.approvals = readList(r, charter.MaxApprovers, 32, func(r *codec.Reader) (key [32]byte) {
			r.Fill(key[:])
			return key
		})
		if r.Len() > 0 {
			d.start.Clocks = rules.ReadClocks(r, a.charter.Size())
		}
	})
	return d, true
}

func (a *account) setDocket(number uint64, d docket) {
	page := appendNumbers(nil, d.epoch, uint64(d.start.Time), uint64(len(d.approvals)))
	for _, key := range d.approvals {
		page = append(page, key[:]...)
	}
	a.records.store.Set(docketKey(number), d.start.Clocks.Append(page))
}

// errNoReview returns an error if no more may be pending. No funds bound these amounts, so this keeps all sums
// of pending and held ones far from overflowing.
func (a *account) errNoReview(amount bitcoin.Amount) *request.Error {
	b := &a.backlog
	amount += b.line(forReview).amount
	for _, why := range held {
		amount += b.line(why).amount
	}
	if b.line(forReview).Len() >= MaxInReview || amount > maxUnfunded {
		return errReviewFull
	}
	return nil
}

// beginReview makes the newest request pending.
func (a *account) beginReview(r *record) {
	a.records.setMark(r.number, markReviewed, true)
	a.setDocket(r.number, docket{epoch: a.agreed.epoch})
	a.backlog.undated++
	a.enter(r, forReview)
}

// passReview admits a pending request.
func (a *account) passReview(r *record) {
	a.takeOut(r)
	a.records.setAllowance(r.number, a.newBill(r.withdrawal()).allowance)
	a.agreed.note(noteMoved, r.number, uint64(forReview))
	a.log(admission, r.number)
	doubted := a.joinsDoubted(r)
	a.reconsider(new(a.records.get(r.number)))
	if doubted { // no claim may turn up, and then nothing else would have it looked at
		a.reviewAll(forOlder)
	}
}

// approved is [account.sender] for an item with which a key approves or rejects another's request.
func (a *account) approved(key []byte, w *request.Withdrawal) sender {
	p, name := a.rules.Policy(), w.Reviews
	taken := p.Approvals > 0
	if w.Reason != "" && a.agreed.has(listedReject) {
		taken = p.TakesRejections()
	}
	if _, may := a.agreed.committee.Approver(p, key); !may || !taken {
		return sender{err: errNoApprover}
	}
	if own, _ := p.Requester(key); own == name {
		return sender{err: errOwnRequest}
	}
	requester, known := a.rules.Number(name)
	if !known {
		return sender{err: errUnrequested}
	}
	return sender{account: a, requester: requester}
}

// approve counts a key's approval of a request, if that is still pending.
func (a *account) approve(r *record, key [32]byte) *request.Error {
	d, pending := a.docket(r.number)
	switch {
	case !pending || slices.Contains(d.approvals, key):
		return nil
	case key == r.key() || a.isRequesters(key, r, a.rules.Policy()):
		return errOwnRequest
	}
	p := a.rules.Policy()
	d.approvals, _ = a.counted(r, append(d.approvals, key), p)
	a.setDocket(r.number, d)
	a.agreed.noteBytes(noteApproved, appendNumbers(key[:], r.number))
	if len(d.approvals) >= p.Approvals {
		a.passReview(r)
	}
	return nil
}

// isRequesters reports whether an approver's key belongs to a request's own requester under a policy. A requester is a
// name, whose keys can change. So it is that name's as an approver's, or as a requester's now or in the past.
func (a *account) isRequesters(key [32]byte, r *record, p *charter.Policy) bool {
	approver, _ := a.agreed.committee.Approver(p, key[:])
	requester, _ := p.Requester(key[:])
	return a.agreed.since(6) && slices.Contains([]string{approver, requester, a.rules.BoundName(key)}, a.rules.Name(r.requester))
}

// counted returns the keys that may approve a request under a policy, and their names.
func (a *account) counted(r *record, approvals [][32]byte, p *charter.Policy) (keys [][32]byte, names []string) {
	for _, key := range approvals {
		if name, may := a.agreed.committee.Approver(p, key[:]); may && !a.agreed.isVoid(key[:]) && !a.isRequesters(key, r, p) {
			keys, names = append(keys, key), append(names, name)
		}
	}
	return keys, names
}

// passesUnder reports whether a pending request has nothing to wait for under these rules.
func (a *account) passesUnder(b *rules.Book, r *record) bool {
	d, _ := a.docket(r.number)
	keys, _ := a.counted(r, d.approvals, b.Policy())
	return !b.Reviews(r.withdrawal()) || b.Policy().Approvals > 0 && len(keys) >= b.Policy().Approvals
}

// followPolicy passes the pending requests that a new policy lets through.
func (a *account) followPolicy() {
	for _, number := range slices.Collect(a.backlog.line(forReview).All()) {
		if r := a.records.get(number); a.passesUnder(&a.rules, &r) {
			a.passReview(&r)
		}
	}
}

// timeReviews starts the waits that can start, and ends up to so many that are over.
func (a *account) timeReviews(budget uint64) {
	a.dateReviews()
	for l := a.backlog.line(forReview); l.Len() > 0 && budget > 0; budget-- {
		if d, begun := a.firstWait(); !begun || !a.waitedOut(d) {
			return
		}
		if r := a.records.get(l.Peek()); a.rules.Policy().Delay > 0 {
			a.passReview(&r)
		} else {
			a.takeOut(&r)
			a.move(&r, expired)
		}
	}
}

func (a *account) dateReviews() {
	b, q := &a.backlog, &a.backlog.line(forReview).Queue
	if b.undated = min(b.undated, q.Len()); q.Len() == 0 {
		return
	}
	if first, _ := a.docket(q.Peek()); a.agreed.misdates(first) { // it would hold up all behind it
		b.undated = q.Len()
	}
	for number := range q.From(q.Len() - b.undated) {
		d, pending := a.docket(number)
		if d.epoch > a.agreed.committed().Epoch {
			return
		}
		if b.undated--; pending && (d.start.Time == 0 || a.agreed.misdates(d)) {
			d.start = a.agreed.reviewStart()
			a.setDocket(number, d)
		}
	}
}

func (g *agreement) reviewStart() rules.Start {
	start := rules.Start{Time: g.latest()}
	if g.since(6) {
		start = g.start()
	}
	start.Time = max(start.Time, 1)
	return start
}

// misdates reports whether a wait must begin again, because fast clocks dated it. Only plan 5 lets them.
func (g *agreement) misdates(d docket) bool {
	if !g.since(6) {
		return d.start.Time-misdated > max(g.latest(), 1)
	}
	start, reached := g.startOf(d), 0
	for member, clock := range g.ownClocks().Clocks {
		if g.heard(member) && clock >= start.Of(member)-misdated {
			reached++
		}
	}
	return d.start.Time != 0 && d.start.Clocks == nil && reached < g.charter.Quorum()
}

// startOf returns the start of a docket's wait. Plan 5 stored only the group's time. So a member whose clock trailed
// the quorum's at the upgrade counts from so much earlier, and has seen as much as they had.
func (g *agreement) startOf(d docket) rules.Start {
	if d.start.Clocks != nil || d.epoch >= g.steady.began {
		return d.start
	}
	reached := charter.NthHighest(g.steady.first, g.charter.Quorum())
	for _, clock := range g.steady.first {
		d.start.Clocks = append(d.start.Clocks, d.start.Time-max(reached-clock, 0))
	}
	return d.start
}

// firstWait returns the docket of the oldest pending request, and reports whether there is one whose wait has begun.
func (a *account) firstWait() (d docket, begun bool) {
	if l := a.backlog.line(forReview); l.Len() > 0 {
		d, _ = a.docket(l.Peek())
	}
	return d, d.start.Time != 0
}

// waitedOut reports whether a wait that has begun is over.
func (a *account) waitedOut(d docket) bool { return a.waitLeft(d) <= 0 }

func (a *account) waitLeft(d docket) (millis int64) {
	seen := a.agreed.market.now - d.start.Time
	if a.agreed.since(6) {
		seen = a.agreed.startOf(d).Seen(a.agreed.ownClocks(), a.charter.Quorum())
	}
	return a.rules.Policy().ReviewWait().Milliseconds() - seen
}

// reviewEnds returns the group's time at which a wait is over, or 0 if it has yet to begin. That stays the same
// unless the clocks are set.
func (a *account) reviewEnds(d docket) int64 {
	if d.start.Time == 0 {
		return 0
	}
	named := d.start.Time + a.rules.Policy().ReviewWait().Milliseconds()
	if end := a.agreed.lastHeardBy(math.MaxInt64) + a.waitLeft(d); a.agreed.since(6) && farApart(end, named) {
		return end
	}
	return named
}

func (a *account) explainReview(r *record) string {
	p, text := a.rules.Policy(), "it is under review"
	d, _ := a.docket(r.number)
	if p.Approvals > 0 {
		_, names := a.counted(r, d.approvals, p)
		if text = fmt.Sprintf("it has %d of %d approvals", len(names), p.Approvals); names != nil {
			text += ", from " + strings.Join(names, ", ")
		}
		text += a.explainVetoes(r)
	}
	then := "expires"
	if p.Delay > 0 {
		then = "goes on by itself"
	}
	if end := a.reviewEnds(d); end != 0 {
		return fmt.Sprintf("%s, and %s at %s", text, then, time.UnixMilli(end).UTC().Format(time.RFC3339))
	}
	return fmt.Sprintf("%s, and %s in %v", text, then, p.ReviewWait())
}

// InReview returns up to so many pending requests, oldest first. Unlike a list, it reads no other record.
func (a Account) InReview(limit int) (oldest []request.Record, err error) {
	defer paged.Catch(&err)
	for number := range a.backlog.line(forReview).All() {
		if len(oldest) == limit {
			break
		}
		r := a.records.get(number)
		oldest = append(oldest, a.describe(r, string(r.id)))
	}
	return oldest, nil
}
