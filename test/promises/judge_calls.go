package main

import (
	"net/http"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// passingErrors has the HTTP status of each error that a sound call may get from a sound group.
var passingErrors = map[string]int{"overloaded": 429, "no_quorum": 503, "recovering": 503, "timeout": 503, "unavailable": 503}

func (j *judge) addCall(e *entry) {
	if e.Kind == kindSubmit {
		for _, it := range e.Items {
			if r := j.request(it.N); it.Form.valid() {
				r.sent.keepEarliest(sight(e, e.Call))
				r.sentForms |= 1 << it.Form.content()
			}
		}
	}
	if e.Kind != kindEvents {
		j.tally.calls++
	}
	j.checkEnvelope(e)
	switch {
	case e.HTTP != http.StatusOK:
		if e.Kind == kindSubmit || e.Kind == kindStatus {
			j.tally.unanswered++
		}
	case e.Kind == kindEvents:
		j.addEvents(e)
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

// checkEnvelope checks a call's HTTP status and error against the manual's table.
func (j *judge) checkEnvelope(e *entry) {
	var ok bool
	switch {
	case e.HTTP == 0:
		ok = true
	case e.Note != "": // not JSON
	case e.Error == nil:
		ok = e.HTTP == http.StatusOK && e.Kind != kindForged || e.Kind == kindEvents && len(e.Results) == 0
	case e.Kind == kindForged && e.Error.Code == "bad_signature":
		ok = !e.Error.Final && e.HTTP == http.StatusUnauthorized
	default:
		code, passing := passingErrors[e.Error.Code]
		ok = passing && !e.Error.Final && (e.HTTP == code || e.Kind == kindEvents && e.HTTP == http.StatusOK)
	}
	if !ok {
		j.violate(wrongAnswer, "%s at signer %d, %v: HTTP %d, %+v %s", e.Kind, e.Signer, e.Return, e.HTTP, e.Error, e.Note)
	}
}

// addAnswer takes the result for one item of a submission or a status read.
func (j *judge) addAnswer(e *entry, it item, res result) {
	code := ""
	if res.Error != nil {
		code = res.Error.Code
	}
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
	r, st := j.observe(e, res)
	if r == nil {
		return
	}
	if e.Kind == kindSubmit && st == unknown {
		j.addOpenAnswer(e, it, res)
		return
	}
	conflict := e.Kind == kindSubmit && it.Form.content() != r.form
	if conflict {
		j.tally.conflicts++
	} else if e.Kind == kindSubmit && !res.Retry {
		r.calledNew.keepLatest(sight(e, e.Call))
	}
	live := st >= received && st < confirmed
	switch {
	case conflict != (code == "conflict"),
		!conflict && (st == refused) != (code == "insufficient_funds"),
		!conflict && st != refused && code != "",
		code != "" && !res.Error.Final,
		e.Kind == kindStatus && live && res.Waiting == "":
		j.violate(wrongAnswer, "%+v, known in form %d, got %+v, %+v at %v", it, r.form, res, res.Error, sight(e, e.Return))
	case e.Wait && live && !conflict && e.Return-e.Call < waitTimeout:
		j.violate(waitCutShort, "%s is %v after a wait of %v, at %v", res.ID, st, e.Return-e.Call, sight(e, e.Return))
	}
}

// addOpenAnswer takes an answer that records nothing. It counts as a read of "unknown", and the id
// must still be decided in time. Each code needs its cause: the load's key is always listed, nobody
// pauses, and only an unpayable amount is over the funds.
func (j *judge) addOpenAnswer(e *entry, it item, res result) {
	j.tally.open++
	if res.Error == nil || res.Error.Final || res.Retry || res.Error.Code != "undecided" || it.Form != unpayable {
		j.violate(wrongAnswer, "%+v got %+v, %+v at %v", it, res, res.Error, sight(e, e.Return))
	}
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
	if st < 0 || (res.TxID != "") != (st >= committed && st <= confirmed) {
		j.violate(wrongAnswer, "%+v at %v", res, heard)
		return nil, 0
	}
	r := j.request(n)
	r.firstReturn[st].keepEarliest(heard)
	if e.Kind == kindEvents { // an event tells of the past, so it can't be out of date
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
		r.described, r.form, r.number = true, f, res.Number
	}
	if f != r.form || f == forms || res.Number != r.number {
		j.violate(twoContents, "%+v at %v, and form %d with number %d before", res, heard, r.form, r.number)
	}
	if r.txid == "" {
		r.txid = res.TxID
	} else if res.TxID != "" && res.TxID != r.txid {
		j.violate(twoTemplates, "%s has the txid %s at %v, and had %s", res.ID, res.TxID, heard, r.txid)
	}
	return r, st
}

// formOf returns the form that a result describes, or forms if there is none.
func (j *judge) formOf(n int, res result) form {
	for f := range upperCase {
		if it := (item{n, f}); it.amount() == res.Amount && j.Tag.address(it) == res.Address {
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

func (j *judge) addEvents(e *entry) {
	for _, res := range e.Results {
		r, st := j.observe(e, res)
		if r == nil {
			continue
		}
		shown := &r.streamed[e.Reader]
		if skipped := st > received && st <= confirmed && *shown&(1<<(st-1)) == 0; skipped && e.Reader != confirmedOnly {
			j.violate(wrongStream, "stream %d shows %s as %v before %v, at %v", e.Reader, res.ID, st, st-1, sight(e, e.Return))
		}
		*shown |= 1 << st
	}
	for _, d := range e.Deposits {
		hash, err := chainhash.NewHashFromStr(d.TxID)
		if err != nil {
			j.violate(wrongStream, "the deposit %+v at %v", d, sight(e, e.Return))
			continue
		}
		coin := wire.OutPoint{Hash: *hash, Index: d.Index}
		j.deposits[e.Reader][coin], j.coins[coin] = d.Amount, d.Amount
	}
	if e.Cursor > 0 {
		if e.Cursor < j.cursors[e.Reader] {
			j.violate(wrongStream, "stream %d went from cursor %d to %d at %v", e.Reader, j.cursors[e.Reader], e.Cursor, sight(e, e.Return))
		}
		j.cursors[e.Reader] = e.Cursor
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
