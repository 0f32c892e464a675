package main

import (
	"net/http"
	"slices"
	"time"
)

// passingErrors has the HTTP status of each error that a sound call may get from a sound group.
var passingErrors = map[string]int{"overloaded": 429, "no_quorum": 503, "recovering": 503, "timeout": 503, "unavailable": 503}

func (j *judge) addCall(e *entry) {
	if e.Kind == kindSubmit {
		j.addSent(e)
	}
	if !e.streamed() {
		j.tally.calls++
	}
	j.checkEnvelope(e)
	j.checkOverload(e)
	j.addReceipts(e)
	switch {
	case e.Kind == kindFuture:
		j.addFuture(e)
	case e.HTTP != http.StatusOK:
		if e.Kind == kindSubmit || e.Kind == kindStatus {
			j.tally.unanswered++
		}
	case e.Kind == kindEvents:
		j.addEvents(e)
	case e.Kind == kindConfirmations:
		j.addConfirmations(e)
	case e.Kind == kindList:
		j.addPage(e)
	case e.Kind == kindBalance && len(e.Balances) == 1:
		j.balances = append(j.balances, *e)
	case len(e.Results) != len(e.Items):
		j.violate(wrongAnswer, "%d results for %d items at %v", len(e.Results), len(e.Items), sight(e, e.Return))
	case e.Kind != kindForged:
		for i, it := range e.Items {
			j.addAnswer(e, it, e.Results[i])
		}
	}
}

// addSent notes the items that may take effect. One that a pause or a missing key turned away
// may not, so its content counts as never sent.
func (j *judge) addSent(e *entry) {
	for i, it := range e.Items {
		r, answer := j.request(it.N), result{Error: e.Error}
		if i < len(e.Results) {
			answer = e.Results[i]
		}
		if !it.Form.valid() || answer.code() == "key_not_listed" {
			continue
		}
		r.sent.keepEarliest(sight(e, e.Call))
		if answer.code() != "paused" {
			r.sentForms |= 1 << it.Form.content()
		}
	}
}

func (e *entry) streamed() bool {
	return e.Kind == kindEvents || e.Kind == kindConfirmations || e.Kind == kindAllEvents
}

// checkEnvelope checks a call's HTTP status and error against the manual's table.
func (j *judge) checkEnvelope(e *entry) {
	var ok bool
	switch {
	case e.HTTP == 0:
		ok = true
	case e.Note != "": // not JSON
	case e.Error == nil:
		ok = e.HTTP == http.StatusOK && e.Kind != kindForged || e.streamed() && len(e.Results) == 0
	case e.Kind == kindForged && e.Error.Code == "bad_signature":
		ok = !e.Error.Final && e.HTTP == http.StatusUnauthorized
	case e.Late && e.Error.Code == "key_not_listed":
		ok = !e.Error.Final && e.HTTP == http.StatusForbidden
		j.rules.note(e, e.Error.Code)
	case e.Kind == kindFuture && e.Error.Code == "cursor_ahead":
		ok = e.HTTP == http.StatusBadRequest || e.HTTP == http.StatusOK
	case e.Kind == kindConfirmations && e.Error.Code == "cursor_expired":
		ok = e.HTTP == http.StatusGone || e.HTTP == http.StatusOK
	default:
		code, passing := passingErrors[e.Error.Code]
		ok = passing && !e.Error.Final && (e.HTTP == code || (e.streamed() || e.Kind == kindFuture) && e.HTTP == http.StatusOK)
	}
	if !ok {
		j.violate(wrongAnswer, "%s at signer %d, %v: HTTP %d, %+v %s", e.Kind, e.Signer, e.Return, e.HTTP, e.Error, e.Note)
	}
}

// checkOverload checks that a call that is turned away is told when to return.
func (j *judge) checkOverload(e *entry) {
	if e.Error != nil && e.Error.Code == "overloaded" {
		if j.tally.overloaded++; e.Error.RetryAfter <= 0 {
			j.violate(wrongAnswer, "%s at signer %d, %v: overloaded, with no time to retry", e.Kind, e.Signer, e.Return)
		}
	}
}

// addAnswer takes the result for one item of a submission or a status read.
func (j *judge) addAnswer(e *entry, it item, res result) {
	code := res.code()
	if !it.Form.valid() {
		if j.tally.invalid++; code != it.Form.errorCode() || !res.Error.Final {
			j.violate(wrongAnswer, "the bad item %+v got %+v, %q at %v", it, res, code, sight(e, e.Return))
		}
		return
	}
	if res.ID != j.Tag.id(it.N) {
		j.violate(wrongAnswer, "%s got the result %+v at %v", j.Tag.id(it.N), res, sight(e, e.Return))
		return
	}
	if e.Kind == kindSubmit && res.Status == unknown.String() {
		j.addOpenAnswer(e, it, res)
		return
	}
	r, st := j.observe(e, res)
	if r == nil {
		return
	}
	if e.Late {
		j.rules.note(e, served)
	}
	conflict := e.Kind == kindSubmit && it.Form.content() != r.form
	if conflict {
		j.tally.conflicts++
	} else if e.Kind == kindSubmit && !res.Retry {
		r.calledNew.keepLatest(sight(e, e.Call))
		j.rules.note(e, ordered)
	}
	live := st >= received && st < confirmed
	switch {
	case conflict != (code == "conflict"),
		!conflict && (st == refused) != (code != ""),
		code != "" && !res.Error.Final,
		e.Kind == kindStatus && live && res.Waiting == "":
		j.violate(wrongAnswer, "%+v, known in form %d, got %+v, %+v at %v", it, r.form, res, res.Error, sight(e, e.Return))
	case e.Wait && live && !conflict && e.Return-e.Call < waitTimeout:
		j.violate(waitCutShort, "%s is %v after a wait of %v, at %v", res.ID, st, e.Return-e.Call, sight(e, e.Return))
	}
}

// addOpenAnswer takes an answer that records nothing. The id must still be decided in time, and
// checkRules looks for the code's cause.
func (j *judge) addOpenAnswer(e *entry, it item, res result) {
	j.tally.open++
	code := res.code()
	expected := slices.Contains([]string{"paused", "undecided", "unavailable", "short_of_volume"}, code) || code == "key_not_listed" && e.Late
	if !expected || res.Error.Final || res.Retry {
		j.violate(wrongAnswer, "%+v got %+v, %+v at %v", it, res, res.Error, sight(e, e.Return))
		return
	}
	if code != "key_not_listed" { // which says nothing of the id
		j.observe(e, res)
	}
	if code == "short_of_volume" {
		j.request(it.N).wasShort = true
	}
	if code == "undecided" && (it.mayLackFunds() || e.firstAwaitsFunds(it.N)) {
		return
	}
	if code == "undecided" && e.ranOutBehindUnfunded(it) {
		code = ranOut
	}
	j.rules.note(e, code)
}

func (it item) mayLackFunds() bool { return it.Form == unpayable || it.Form == refilled }

// firstAwaitsFunds reports whether an id's first entry in a batch is undecided for funds, which leaves its later ones open too.
func (e *entry) firstAwaitsFunds(n int) bool {
	first := slices.IndexFunc(e.Items, func(it item) bool { return it.N == n && it.Form.valid() })
	return e.Items[first].mayLackFunds() && e.Results[first].code() == "undecided"
}

// lastLook is how far into a call a signer, which has 5 s for it, still orders its batch a second time.
const lastLook = 4500 * time.Millisecond

// ranOutBehindUnfunded reports whether an item waited behind one that is undecided for funds, and the call had
// no time left to judge it, as when a quorum returns just before its end.
func (e *entry) ranOutBehindUnfunded(it item) bool {
	for i, earlier := range e.Items[:slices.Index(e.Items, it)] {
		if earlier.mayLackFunds() && e.Results[i].code() == "undecided" {
			return e.Return-e.Call >= lastLook
		}
	}
	return false
}

// observe takes what any result says about its request. It returns nil for a senseless one.
func (j *judge) observe(e *entry, res result) (*request, status) {
	heard := sight(e, e.Return)
	n, ours := j.Tag.number(res.ID)
	st := parseStatus(res.Status)
	if !ours || n >= maxRequests {
		j.violate(neverSent, "%q at %v", res.ID, heard)
		return nil, 0
	}
	if st < 0 || (res.TxID != "") != (st >= committed && st <= confirmed) || (res.TxID != "") != (res.Vout != nil) {
		j.violate(wrongAnswer, "%+v at %v", res, heard)
		return nil, 0
	}
	r := j.request(n)
	r.firstReturn[st].keepEarliest(heard)
	if e.streamed() || e.Kind == kindHearsay { // an event or a receipt tells of the past, so it can't be out of date
		j.tally.events++
	} else {
		j.tally.reads++
		r.lastCall[st].keepLatest(sight(e, e.Call))
	}
	if st == unknown {
		return r, st
	}
	f := j.formOf(n, res)
	if !r.described {
		r.described, r.form, r.number, r.refusal = true, f, res.Number, res.refusal()
	}
	if res.Requester != j.Requester.Name {
		j.violate(renamedKey, "%+v at %v", res, heard)
	}
	if f != r.form || f == forms || res.Number != r.number || res.refusal() != r.refusal {
		j.violate(twoContents, "%+v at %v, and form %d with number %d before", res, heard, r.form, r.number)
	}
	switch {
	case res.TxID == "":
	case r.txid == "":
		r.txid, r.vout = res.TxID, *res.Vout
	case res.TxID != r.txid:
		j.violate(twoTemplates, "%s has the txid %s at %v, and had %s", res.ID, res.TxID, heard, r.txid)
	case *res.Vout != r.vout:
		j.violate(wrongVout, "%s has the vout %d at %v, and had %d", res.ID, *res.Vout, heard, r.vout)
	}
	return r, st
}

// formOf returns the form that a result describes, or forms if there is none.
func (j *judge) formOf(n int, res result) form {
	r := j.request(n)
	if r.spelling.address == res.Address && res.Address != "" && (item{n, r.spelling.form}).amount() == res.Amount {
		return r.spelling.form
	}
	for _, f := range contents {
		if it := (item{n, f}); it.amount() == res.Amount && j.Tag.address(it) == res.Address {
			r.spelling.form, r.spelling.address = f, res.Address
			return f
		}
	}
	return forms
}

func (j *judge) addPage(e *entry) {
	for _, res := range e.Results {
		r, st := j.observe(e, res)
		if r == nil {
			continue
		}
		if last, begun := j.lastOf[e.Reader]; st == unknown || begun && res.Number != last+1 {
			j.violate(wrongList, "%+v follows number %d at %v", res, last, sight(e, e.Return))
		}
		j.lastOf[e.Reader] = res.Number
		r.listed |= 1 << e.Reader
	}
}

// checkReaders checks that each stream, and each signer's last list, has all of a finished request.
func (j *judge) checkReaders(n int, r *request) {
	if !r.first(confirmed, refused).seen() {
		return
	}
	var all uint8 = 1<<received | 1<<committed | 1<<submitted | 1<<confirmed
	if r.firstReturn[refused].seen() {
		all = 1 << refused
	}
	for stream, shown := range r.streamed {
		want := all
		if stream == confirmedOnly {
			want &= 1 << confirmed
		}
		if shown != want {
			j.violate(wrongStream, "stream %d showed the statuses %06b of %s, not %06b; it finished at %v", stream, shown, j.Tag.id(n), want, r.first(confirmed, refused))
		}
	}
	for signer := range j.end.Balances {
		if r.listed&(1<<(1+signer)) == 0 {
			j.violate(wrongList, "signer %d's last list lacks %s", signer, j.Tag.id(n))
		}
	}
}
