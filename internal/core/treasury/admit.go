package treasury

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// admitGroup is how many ids are looked up together.
const admitGroup = 32

var (
	// ErrKeyNotListed is the answer to each withdrawal of a batch whose key the policy lacks.
	ErrKeyNotListed = request.Errorf(request.CodeKeyNotListed, "key",
		"the policy in force names no requester with this key; the request can still be paid if the key is added")
	errPaused = request.Errorf(request.CodePaused, "", "the operators have paused payouts; send the same id again once they resume")
)

// A look is one ordering of a batch.
type look struct {
	Input
	batch *request.Batch
	place int // among its block's
	past  rules.Past
	open  map[string]*request.Error // the ids that it has left open so far

	taken          bool // see [account.doubt]; the next two are set
	ledger, clocks bool // the treasury knows these as of after the batch was first seen
	noted          bool // it is in the transcript
}

// admitAll goes through an epoch's batches, and returns the answers that are wanted.
func (t *Treasury) admitAll(in []Input) (wanted [][]request.Answer) {
	before := t.group().records.count
	t.group().doubts.observe(in, t.group().epoch, t.group().feed.position)
	for _, block := range in {
		for place, batch := range block.Payload.Batches {
			answers := t.account().admitBatch(&look{Input: block, batch: batch, place: place})
			if block.Answer {
				wanted = append(wanted, answers)
			}
		}
	}
	t.group().logOutcomes(before, t.group().records.count)
	return wanted
}

// admitBatch records a batch's new requests, and returns its answers if they are wanted.
func (a *account) admitBatch(l *look) (answers []request.Answer) {
	if l.Answer {
		answers = make([]request.Answer, 0, len(l.batch.Items))
	}
	name, err := a.sender(l.batch)
	if err != nil {
		for i := range cap(answers) {
			answers = append(answers, request.Answer{Record: request.Record{ID: l.batch.Items[i].ID}, Err: err})
		}
		return answers
	}
	requester, _ := a.rules.Number(name)
	l.past = a.rules.Past(requester)
	for items := range slices.Chunk(l.batch.Items, admitGroup) {
		hashes := hashIDs(requester, items)
		a.records.ids.Prefetch(hashes[:len(items)])
		for i := range items {
			reply := request.Answer{Record: request.Record{ID: items[i].ID}, Err: items[i].Invalid}
			if reply.Err == nil {
				a.answer(&reply, l, hashes[i], requester, &items[i])
			}
			if l.Answer {
				answers = append(answers, reply)
			}
		}
	}
	return answers
}

// sender returns the requester whose batch it is, or why the batch is passed over. Signers turn away one
// that is not for this charter when it arrives, but a faulty one may put it in a block.
func (a *account) sender(b *request.Batch) (string, *request.Error) {
	if b.NamesAnother(a.charter.Fingerprint()) {
		return "", request.ErrOtherCharter
	}
	if a.charter.NeedsTag() && !b.Names(a.charter.Fingerprint()) {
		return "", request.ErrNoTag
	}
	name, known := a.rules.Policy().Requester(b.Key[:])
	if !known {
		return "", ErrKeyNotListed
	}
	return name, nil
}

// answer fills in what becomes of a valid withdrawal.
func (a *account) answer(reply *request.Answer, l *look, hash uint64, requester int, w *request.Withdrawal) {
	r, found := a.records.find(hash, requester, w.ID)
	if !found {
		r, found = a.findRenamed(&l.past, w)
	}
	switch {
	case found && a.inDoubt(r):
		reply.Err = errUnassigned
	case found && r.asks(w):
		reply.Retry = true
	case found:
		// A conflict is final for its sender, so a quorum must have seen it the same way.
		a.agreed.note(noteConflict, r.number, uint64(w.Amount))
		a.agreed.transcript = codec.AppendBytes(a.agreed.transcript, w.Script)
		a.totals.Conflicts++
		reply.Conflict = true
	case a.rules.Closed():
		reply.Err = a.errClosed()
	case a.rules.Paused():
		reply.Err = errPaused
	case a.agreed.lacksRoom():
		reply.Err = errNoRoom
	default:
		reply.Err = a.decide(l, hash, requester, w)
		if reply.Err == nil && l.Answer {
			r = a.records.get(a.records.count)
		}
	}
	if l.Answer && reply.Err == nil {
		reply.Record = a.describe(r, w.ID)
	}
}

// decide records a new id, or returns why it is left open.
func (a *account) decide(l *look, hash uint64, requester int, w *request.Withdrawal) *request.Error {
	if why := l.open[w.ID]; why != nil { // of one id twice in a batch, the first stands
		return why
	}
	var refusal request.Code
	why := a.errMayBePaid(requester, w)
	if why == nil {
		refusal, why = a.judge(l, w)
	}
	switch {
	case why == nil:
		a.record(hash, requester, l.batch.Key, w, refusal)
	case l.open == nil:
		l.open = map[string]*request.Error{w.ID: why}
	default:
		l.open[w.ID] = why
	}
	return why
}

// judge returns why a new request is refused, or why it is left open, or else takes it under the guard. The fees come
// before the funds and the volume, so that a spell of high rates uses up no id.
func (a *account) judge(l *look, w *request.Withdrawal) (request.Code, *request.Error) {
	if refusal := a.rules.Forbids(w); refusal != "" {
		return refusal, nil
	}
	if a.backlog.waiting+a.backlog.held >= MaxWaiting {
		return "", errLinesFull
	}
	b := a.newBill(w)
	if why := a.tooDear(b); why != nil { // like a lack of funds, a deposit may have cured it
		return "", cmp.Or(a.doubt(l, request.CodeInsufficientFunds, w), why)
	}
	if refusal := a.lacksForNew(w.Amount, a.room()); refusal != "" {
		return refusal, a.doubt(l, refusal, w)
	}
	g, fits := a.guardWith(b, a.rate, a.records.count+1)
	if !fits {
		a.backlog.timer.expire(a.charter) // or it would be left open for as long as the others gather
		return "", errAwaitsCoins
	}
	a.backlog.guard = g
	return "", nil
}

// record uses up an id.
func (a *account) record(hash uint64, requester int, key [32]byte, w *request.Withdrawal, refusal request.Code) {
	content := a.records.add(hash, requester, key, w, refusal)
	a.agreed.noteBytes(noteRequest, content)
	if refusal != "" {
		a.totals.Refused++
		return
	}
	a.totals.Received++
	a.records.setAllowance(a.records.count, a.newBill(w).allowance)
	a.enter(&record{number: a.records.count, amount: w.Amount}, forTurn)
}

func (r record) asks(w *request.Withdrawal) bool {
	return r.amount == w.Amount && bytes.Equal(r.script, w.Script)
}
