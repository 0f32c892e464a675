package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A claimKey names a request in a group of many treasuries.
type claimKey struct {
	treasury int
	who, id  string
}

func (k claimKey) String() string { return fmt.Sprintf("%d/%s/%s", k.treasury, k.who, k.id) }

type content struct {
	address string
	amount  int64
}

// A claim is a request that may be reviewed or cancelled.
type claim struct {
	request
	key                     claimKey
	content                 content
	offered                 map[content]*offer // a cancel offers the empty one
	firstPending            sighting
	lastPending, tooLate    sighting
	approvedBy              map[string]bool // those whose approval was answered with "pending"
	rejectedBy              string
	toldRefused             bool
	toldFee                 int64
	receivedAt, confirmedAt time.Time
	events                  int
}

// An offer is when a content was first sent, and when each approver first sent its approval.
type offer struct {
	sent, ann, bob sighting
	rejected       map[string]sighting // when each first sent a rejection
}

// A tenantLog is what the judge keeps of a run with many treasuries.
type tenantLog struct {
	claims map[claimKey]*claim
	books  bookLog

	tooLate, trespasses int
}

func (j *judge) claim(k claimKey) *claim {
	if j.tenants.claims[k] == nil {
		j.tenants.claims[k] = &claim{key: k, offered: map[content]*offer{}, approvedBy: map[string]bool{}}
	}
	return j.tenants.claims[k]
}

func (c *claim) offer(of content) *offer {
	if c.offered[of] == nil {
		c.offered[of] = &offer{rejected: map[string]sighting{}}
	}
	return c.offered[of]
}

// known is when it was first heard to be recorded.
func (c *claim) known() sighting {
	s := c.first(received, refused)
	s.keepEarliest(c.firstPending)
	return s
}

// mayOrder reports whether the treasury's policy lets the key send such an item.
func mayOrder(key string, o order) bool {
	if o.Approve != "" || o.Reject != "" {
		return (key == ann || key == bob) && !hasDelay(o.Treasury)
	}
	return key != guest || hasGuest(o.Treasury)
}

// addOrders takes a submission or a look-up.
func (j *judge) addOrders(e *entry) {
	j.tally.calls++
	// Only a batch with no item that the key may send is turned away as a whole.
	if e.HTTP != http.StatusForbidden || slices.ContainsFunc(e.Orders, func(o order) bool { return mayOrder(e.Key, o) }) {
		j.checkEnvelope(e)
	}
	if e.HTTP != http.StatusOK {
		j.tally.unanswered++
	} else if len(e.Results) != len(e.Orders) {
		j.violate(wrongAnswer, "%d results for %d items at %v", len(e.Results), len(e.Orders), sight(e, e.Return))
	}
	proved := j.addTenantReceipts(e)
	for i, o := range e.Orders {
		answered := i < len(e.Results)
		if !mayOrder(e.Key, o) {
			if j.tenants.trespasses++; answered && (e.Results[i].Error == nil || e.Results[i].Status != unknown.String()) {
				j.violate(trespass, "%s sent %+v, and got %+v at %v", e.Key, o, e.Results[i], sight(e, e.Return))
			}
			continue
		}
		c := j.claim(claimKey{o.Treasury, cmp.Or(o.Approve, o.Reject, e.Key), o.ID})
		if e.Kind == kindOrders {
			c.addSent(e, o)
		}
		if answered {
			j.addOutcome(e, o, c, e.Results[i], proved[i])
		}
	}
}

func (c *claim) addSent(e *entry, o order) {
	offer, now := c.offer(content{o.Address, o.Amount}), sight(e, e.Call)
	switch {
	case o.Reject != "":
		first := offer.rejected[e.Key]
		first.keepEarliest(now)
		offer.rejected[e.Key] = first
	case e.Key == ann:
		offer.ann.keepEarliest(now)
	case e.Key == bob:
		offer.bob.keepEarliest(now)
	default:
		offer.sent.keepEarliest(now)
		c.sent.keepEarliest(now)
	}
}

func (j *judge) addTenantReceipts(e *entry) (proved map[int]bool) {
	proved = map[int]bool{}
	for _, p := range e.Receipts {
		var facts []fact
		for _, i := range p.Results {
			if i >= 0 && i < len(e.Results) {
				res := e.Results[i]
				if res.Treasury > 0 {
					res.Requester = fmt.Sprint(res.Treasury, "/", res.Requester)
				}
				facts, proved[i] = append(facts, fact{res, scriptOf(res.Address)}), true
			}
		}
		j.receipts.count++
		if _, err := j.receipts.verify(p.Receipt, facts); err != nil {
			j.violate(badReceipt, "%v: %v", sight(e, e.Return), err)
		}
	}
	return proved
}

// addOutcome checks that an item's error fits what was sent, and the request as the result has it.
func (j *judge) addOutcome(e *entry, o order, c *claim, res result, proved bool) {
	j.observeClaim(e, c, res)
	st, code, same := parseStatus(res.Status), res.code(), res.Address == o.Address && res.Amount == o.Amount
	plain := (st == refused) == (code != "") && code != "conflict"
	var ok bool
	switch {
	case e.Kind == kindLookup:
		ok = plain
	case o.Reject != "" && code == "too_late":
		ok = same && st >= received && st <= confirmed
	case o.Reject != "" && code == "": // one approver is enough
	case o.Approve != "" || o.Reject != "":
		ok = st == unknown && (code == "unknown_request" || code == "unavailable") && !res.Error.Final || (same || st == refused && res.Amount == 0) && plain || !same && code == "conflict"
		if code == "" && res.Status == pending {
			c.approvedBy[e.Key] = true
		}
	case st == unknown:
		ok = code == "paused" && !res.Error.Final || code == "unavailable" && !res.Error.Final
		if code == "paused" && o.Treasury != pausing {
			code = groupPaused
		}
		j.rules.note(e, code)
	case o.Cancel && code == "too_late":
		ok = st >= received && st <= confirmed
		c.tooLate = sight(e, e.Return)
		j.tenants.tooLate++
	case o.Cancel, res.Amount == 0:
		ok = st == refused && plain
	case !same:
		ok = code == "conflict"
		j.tally.conflicts++
	default:
		if ok = plain; !res.Retry {
			j.rules.note(e, ordered)
			c.calledNew.keepLatest(sight(e, e.Call))
			if j.receipts.fresh++; !proved {
				j.violate(noReceipt, "%v is %s at %v", c.key, res.Status, sight(e, e.Return))
			}
		}
	}
	if !ok {
		j.violate(wrongAnswer, "%s sent %+v, and got %+v, %+v at %v", e.Key, o, res, res.Error, sight(e, e.Return))
	}
}

// observeClaim takes what a result says about the request that was asked for.
func (j *judge) observeClaim(e *entry, c *claim, res result) {
	heard, asked, st := sight(e, e.Return), sight(e, e.Call), parseStatus(res.Status)
	if e.streamed() {
		asked = sighting{}
	}
	j.tally.reads++
	switch {
	case res.ID != c.key.id, st != unknown && (res.Treasury != c.key.treasury || res.Requester != c.key.who):
		j.violate(trespass, "%v was answered with %+v at %v", c.key, res, heard)
		return
	case st < 0 && res.Status != pending, (res.TxID != "") != (st >= committed && st <= confirmed), (res.TxID != "") != (res.Vout != nil):
		j.violate(wrongAnswer, "%+v at %v", res, heard)
		return
	case st == unknown:
		c.lastCall[unknown].keepLatest(asked)
		return
	case res.Status == pending:
		c.firstPending.keepEarliest(heard)
		c.lastPending.keepLatest(asked)
	default:
		c.firstReturn[st].keepEarliest(heard)
		c.lastCall[st].keepLatest(asked)
	}
	if said := (content{res.Address, res.Amount}); !c.described {
		c.described, c.content, c.number = true, said, res.Number
	} else if said != c.content || res.Number != c.number {
		j.violate(twoContents, "%v was number %d, %v, and is %+v at %v", c.key, c.number, c.content, res, heard)
	}
	if res.TxID != "" && c.txid == "" {
		c.txid, c.vout = res.TxID, *res.Vout
	} else if res.TxID != "" && (res.TxID != c.txid || *res.Vout != c.vout) {
		j.violate(twoTemplates, "%v was output %d of %s, and is %+v at %v", c.key, c.vout, c.txid, res, heard)
	}
	if !keeps(&c.toldFee, res.Fee) || !keeps(&c.receivedAt, res.ReceivedAt) || !keeps(&c.confirmedAt, res.ConfirmedAt) || st == refused && !keeps(&c.refusal, res.refusal()) {
		j.violate(wrongAnswer, "%v had another fee, time or refusal than %+v at %v", c.key, res, heard)
	}
	j.observeRejections(c, res, heard)
}

// keeps stores the first value that is given, and reports whether this one is absent or the same.
func keeps[T comparable](first *T, given T) bool {
	var absent T
	*first = cmp.Or(*first, given)
	return given == absent || given == *first
}

// checkClaim holds a request to the five promises.
func (j *judge) checkClaim(c *claim) (wait time.Duration) {
	known, no, done := c.known(), c.firstReturn[refused], c.first(confirmed, refused)
	if sent := c.offer(c.content).sent; known.seen() && (!sent.seen() || sent.after(known)) {
		j.violate(neverSent, "%v is known as %v at %v, which was first sent at %v", c.key, c.content, known, sent)
	}
	j.checkRising(c.key, &c.request, known)
	if c.lastPending.after(c.first(received, refused)) || c.lastCall[received].after(no) {
		j.violate(wentBack, "%v was past its review by %v and refused by %v, yet pending at %v and received at %v", c.key, c.first(received, refused), no, c.lastPending, c.lastCall[received])
	}
	if no.seen() && (c.payments > 0 || c.txid != "" || c.tooLate.seen()) {
		j.violate(refusedYetDue, "%v was refused at %v, too late to cancel at %v, committed as %q and paid %d times", c.key, no, c.tooLate, c.txid, c.payments)
	}
	if c.sent.seen() && known.seen() && j.noQuorum.cover(window{c.sent.at, known.at}) {
		j.violate(withoutQuorum, "%v was sent at %v and known by %v", c.key, c.sent, known)
	}
	j.checkNoRoom(c.key, c.sent, known)
	if c.content.amount > 0 && c.sent.seen() && known.seen() && j.rules.surely[restored].cover(window{c.sent.at, known.at}) {
		j.violate(takenInPause, "%v was first sent at %v, and known by %v, before a restored group was resumed", c.key, c.sent, known)
	}
	excused := j.outages
	if c.key.treasury == pausing {
		excused = j.rules.excused
		if c.content.amount > 0 && j.rules.surely[paused].cover(window{c.sent.at, known.at}) {
			j.violate(takenInPause, "%v was first sent at %v, and known by %v", c.key, c.sent, known)
		}
	}
	if j.end == nil || !c.sent.seen() {
		return 0
	}
	if known.seen() && !no.seen() && c.payments == 0 {
		j.violate(requestLost, "%v was acknowledged at %v", c.key, known)
	}
	j.checkOnLedger(c.key, &c.request)
	if j.Bitcoin && done.seen() { // the rest is up to the miner
		done = c.first(submitted, refused)
	}
	if wait = excused.outside(c.sent.at, done.at); c.content.amount > reviewAbove {
		wait -= c.review()
	}
	if !done.seen() || wait > j.within {
		j.violate(tooSlow, "%v took %.2fs outside outages and its review: sent %v, known %v, finished %v", c.key, wait.Seconds(), c.sent, known, done)
	}
	return wait
}

func (c *claim) review() time.Duration {
	if hasDelay(c.key.treasury) {
		return reviewDelay
	}
	return reviewExpiry
}

// checkControl checks that a refusal had its cause, and that a large request went on only as its policy says.
func (j *judge) checkControl(c *claim) {
	offer, cancel, no := c.offer(c.content), c.offer(content{}).sent, c.firstReturn[refused]
	admitted, large, delayed := c.first(received, confirmed), c.content.amount > reviewAbove, hasDelay(c.key.treasury)
	switch {
	case !no.seen():
	case c.rejectedBy != "" && large && !admitted.seen() && no.after(offer.rejected[c.rejectedBy]):
	case c.rejectedBy == "" && c.refusal == "cancelled" && no.after(cancel):
	case c.refusal == "expired" && large && !delayed && !admitted.seen() && no.at-offer.sent.at >= reviewExpiry:
	default:
		j.violate(wrongRefusal, "%v, %v, was sent at %v, admitted at %v and %s at %v; a cancel was sent at %v", c.key, c.content, offer.sent, admitted, c.refusal, no, cancel)
	}
	switch {
	case c.firstPending.seen() && !large, len(c.approvedBy) > 1:
		j.violate(wrongReview, "%v, %v, was pending with the approvals of %v", c.key, c.content, c.approvedBy)
	case !large || !admitted.seen():
	case delayed && admitted.at-offer.sent.at < reviewDelay, !delayed && (!admitted.after(offer.ann) || !admitted.after(offer.bob)):
		j.violate(wrongReview, "%v was sent at %v, approved at %v and %v, and admitted by %v", c.key, offer.sent, offer.ann, offer.bob, admitted)
	}
}

func (j *judge) finishTenants() *verdict {
	if j.end == nil {
		j.violate(incomplete, "the record stops before the ledger and the books are all in it")
	} else {
		j.checkBooks()
	}
	l, ends := &j.tenants, map[string]int{}
	var longest time.Duration
	for _, c := range l.claims {
		longest = max(longest, j.checkClaim(c))
		j.checkControl(c)
		ends[c.fate()]++
	}
	if j.tally.transactions == 0 {
		j.violate(incomplete, "nothing was paid")
	}
	j.evidence = map[string]string{
		"1":        fmt.Sprintf("%d requests in %d treasuries, %d transactions", len(l.claims), len(j.Addresses), j.tally.transactions),
		"2":        fmt.Sprintf("%d coins spent; %v", len(j.spent), &j.wallets),
		"3":        fmt.Sprintf("%d recorded", len(l.claims)-ends[""]),
		"4":        fmt.Sprintf("%d statuses read, %d readings of the ledger", j.tally.reads, len(j.heads)),
		"5":        fmt.Sprintf("%d windows without a quorum; longest wait outside outages and reviews %.2fs, limit %v", len(j.noQuorum), longest.Seconds(), j.within),
		"api":      fmt.Sprintf("%d conflicts; %v", j.tally.conflicts, &l.books),
		"receipts": fmt.Sprintf("%d receipts, %d fresh answers", j.receipts.count, j.receipts.fresh),
		"rules":    fmt.Sprintf("%d pauses, the slowest in %.2fs; %d trespasses, %d cancels too late; %v", len(j.rules.maybe[paused]), j.rules.slowestPause.Seconds(), l.trespasses, l.tooLate, ends),
		"health":   j.health.String(),
		"run":      fmt.Sprintf("%d calls, %d of them failed; %d steps of faults", j.tally.calls, j.tally.unanswered, j.tally.faults),
	}
	if j.Screening {
		j.evidence["rules"] += "; " + j.screening.String()
	}
	if j.Bitcoin {
		j.evidence["api"] += "; " + j.bitcoin.String()
	}
	return &j.verdict
}

// fate says how the races for a request ended.
func (c *claim) fate() string {
	switch {
	case !c.described:
		return ""
	case c.content.amount == 0:
		return "cancelled-unknown"
	case c.rejectedBy != "":
		return "rejected"
	case c.refusal == "cancelled" && c.firstReturn[received].seen():
		return "cancelled-received"
	case c.refusal != "":
		return c.refusal
	case c.content.amount <= reviewAbove:
		return "paid"
	case hasDelay(c.key.treasury):
		return "delayed"
	default:
		return "approved"
	}
}
