package treasury

import (
	"fmt"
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
// The policy in force governs every pending request. All therefore wait equally long, and only the first needs an alarm.
//
// The time of a request's own epoch may be from before an idle spell, which would skip its delay. So its wait
// begins by the clocks of the votes on that epoch, and ends when a quorum has seen it pass: see stopwatch.go.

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
	epoch     uint64 // that recorded it
	since     int64  // when its wait began, or 0 until that epoch is committed
	approvals [][32]byte
	began     []int64 // see [agreement.starts]; nil if all are near since
	restarts  []restart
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
		d.epoch, d.since = r.Uvarint(), int64(r.Uvarint())
		d.approvals = readList(r, charter.MaxApprovers, 32, func(r *codec.Reader) (key [32]byte) {
			r.Fill(key[:])
			return key
		})
		for member := 0; member < a.charter.Size() && (member > 0 || r.Len() > 0); member++ {
			d.began = append(d.began, int64(r.Uvarint()))
		}
		for i := 0; i < maxRestarts*a.charter.Size() && r.Len() > 0; i++ {
			d.restarts = append(d.restarts, restart{r.Int(a.charter.Size() - 1), int64(r.Uvarint())})
		}
	})
	return d, true
}

func (a *account) setDocket(number uint64, d docket) {
	page := appendNumbers(nil, d.epoch, uint64(d.since), uint64(len(d.approvals)))
	for _, key := range d.approvals {
		page = append(page, key[:]...)
	}
	for _, clock := range d.began {
		page = appendNumbers(page, uint64(clock))
	}
	for _, r := range d.restarts {
		page = appendNumbers(page, uint64(r.member), uint64(r.clock))
	}
	a.records.store.Set(docketKey(number), page)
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
	a.reconsider(new(a.records.get(r.number)))
}

// approved is [account.sender] for an item with which a key approves the request of a name.
func (a *account) approved(key []byte, name string) sender {
	p := a.rules.Policy()
	if _, may := a.charter.Approver(p, key); !may || p.Approvals == 0 {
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
	approver, _ := a.charter.Approver(p, key[:])
	requester, _ := p.Requester(key[:])
	return a.agreed.since(6) && slices.Contains([]string{approver, requester, a.rules.BoundName(key)}, a.rules.Name(r.requester))
}

// counted returns the keys that may approve a request under a policy, and their names.
func (a *account) counted(r *record, approvals [][32]byte, p *charter.Policy) (keys [][32]byte, names []string) {
	for _, key := range approvals {
		if name, may := a.charter.Approver(p, key[:]); may && !a.isRequesters(key, r, p) {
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
		if at := a.reviewAlarm(l.Peek()); at == 0 || at > a.agreed.alarmClock() {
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
	now := max(a.agreed.latest(), 1)
	if first, _ := a.docket(q.Peek()); a.agreed.misdates(first, now) { // it would hold up all behind it
		b.undated = q.Len()
	}
	for number := range q.From(q.Len() - b.undated) {
		d, pending := a.docket(number)
		if d.epoch > a.agreed.committed().Epoch {
			return
		}
		if b.undated--; pending && (d.since == 0 || a.agreed.misdates(d, now)) {
			a.agreed.startWait(&d, now)
			a.setDocket(number, d)
		}
	}
}

// reviewEnds returns when a pending request's wait is over by right clocks, or 0 if it has yet to begin.
func (a *account) reviewEnds(number uint64) int64 {
	d, _ := a.docket(number)
	if d.since == 0 {
		return 0
	}
	if d.restarts != nil { // the clocks may have returned to their earlier starts
		starts := make([]int64, len(d.began))
		for member := range starts {
			starts[member] = d.countsFrom(member, max(a.agreed.market.now, d.since))
		}
		d.since = charter.NthHighest(starts, a.charter.WeakQuorum())
	}
	return d.since + a.rules.Policy().ReviewWait().Milliseconds()
}

// setAlarm has the account woken when its first pending request's wait is over, volume comes free for a held one, or
// a sweep is due.
func (a *account) setAlarm(all *paged.Box[alarms]) {
	at := a.volumeFrees()
	if l := a.backlog.line(forReview); l.Len() > 0 {
		at = sooner(at, a.reviewAlarm(l.Peek()))
	}
	if due := a.roundDue(); due != never {
		at = sooner(at, due)
	}
	if all.Peek().has(alarm{ringsNow, a.number}) {
		a.backlog.alarm = ringsNow
	}
	if at != a.backlog.alarm {
		all.Get().replace(alarm{a.backlog.alarm, a.number}, at)
		a.backlog.alarm = at
	}
}

func (a *account) explainReview(r *record) string {
	p, text := a.rules.Policy(), "it is under review"
	if p.Approvals > 0 {
		d, _ := a.docket(r.number)
		_, names := a.counted(r, d.approvals, p)
		if text = fmt.Sprintf("it has %d of %d approvals", len(names), p.Approvals); names != nil {
			text += ", from " + strings.Join(names, ", ")
		}
	}
	then := "expires"
	if p.Delay > 0 {
		then = "goes on by itself"
	}
	if end := a.reviewEnds(r.number); end != 0 {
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
