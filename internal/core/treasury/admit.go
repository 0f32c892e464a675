package treasury

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/crypto/shalanes"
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

	taken          bool // see [Treasury.doubt]; the next two are set
	ledger, clocks bool // the treasury knows these as of after the batch was first seen
	noted          bool // it is in the transcript
}

// admitAll goes through an epoch's batches, and returns the answers that are wanted.
func (t *Treasury) admitAll(in []Input) (wanted [][]request.Answer) {
	before := t.records.count
	t.doubts.observe(t.store, in, t.epoch, t.feed.position)
	for _, block := range in {
		for place, batch := range block.Payload.Batches {
			answers := t.admitBatch(&look{Input: block, batch: batch, place: place})
			if block.Answer {
				wanted = append(wanted, answers)
			}
		}
	}
	t.logOutcomes(before, t.records.count)
	return wanted
}

// admitBatch records a batch's new requests, and returns its answers if they are wanted.
func (t *Treasury) admitBatch(l *look) (answers []request.Answer) {
	if l.Answer {
		answers = make([]request.Answer, 0, len(l.batch.Items))
	}
	name, err := t.sender(l.batch)
	if err != nil {
		for i := range cap(answers) {
			answers = append(answers, request.Answer{Record: request.Record{ID: l.batch.Items[i].ID}, Err: err})
		}
		return answers
	}
	requester, _ := t.rules.Number(name)
	l.past = t.rules.Past(requester)
	for items := range slices.Chunk(l.batch.Items, admitGroup) {
		hashes := hashIDs(requester, items)
		t.ids.Prefetch(hashes[:len(items)])
		for i := range items {
			a := request.Answer{Record: request.Record{ID: items[i].ID}, Err: items[i].Invalid}
			if a.Err == nil {
				t.answer(&a, l, hashes[i], requester, &items[i])
			}
			if l.Answer {
				answers = append(answers, a)
			}
		}
	}
	return answers
}

// sender returns the requester whose batch it is, or why the batch is passed over. Signers turn away one
// that is not for this charter when it arrives, but a faulty one may put it in a block.
func (t *Treasury) sender(b *request.Batch) (string, *request.Error) {
	if b.NamesAnother(t.charter.Fingerprint()) {
		return "", request.ErrOtherCharter
	}
	if t.charter.NeedsTag() && !b.Names(t.charter.Fingerprint()) {
		return "", request.ErrNoTag
	}
	name, known := t.rules.Policy().Requester(b.Key[:])
	if !known {
		return "", ErrKeyNotListed
	}
	return name, nil
}

// answer fills in what becomes of a valid withdrawal.
func (t *Treasury) answer(a *request.Answer, l *look, hash uint64, requester int, w *request.Withdrawal) {
	r, found := t.find(hash, requester, w.ID)
	if !found {
		r, found = t.findRenamed(&l.past, w)
	}
	switch {
	case found && t.inDoubt(r):
		a.Err = errUnassigned
	case found && r.asks(w):
		a.Retry = true
	case found:
		// A conflict is final for its sender, so a quorum must have seen it the same way.
		t.transcript = appendNumbers(append(t.transcript, noteConflict), r.number, uint64(w.Amount))
		t.transcript = codec.AppendBytes(t.transcript, w.Script)
		t.totals.Conflicts++
		a.Conflict = true
	case t.rules.Closed():
		a.Err = t.errClosed()
	case t.rules.Paused():
		a.Err = errPaused
	default:
		a.Err = t.decide(l, hash, requester, w)
		if a.Err == nil && l.Answer {
			r = t.records.get(t.records.count)
		}
	}
	if l.Answer && a.Err == nil {
		a.Record = t.describe(r, w.ID)
	}
}

// decide records a new id, or returns why it is left open.
func (t *Treasury) decide(l *look, hash uint64, requester int, w *request.Withdrawal) *request.Error {
	if why := l.open[w.ID]; why != nil { // of one id twice in a batch, the first stands
		return why
	}
	var refusal request.Code
	why := t.errMayBePaid(requester, w)
	if why == nil {
		refusal, why = t.judge(l, w)
	}
	switch {
	case why == nil:
		t.record(hash, requester, l.batch.Key, w, refusal)
	case l.open == nil:
		l.open = map[string]*request.Error{w.ID: why}
	default:
		l.open[w.ID] = why
	}
	return why
}

// judge returns why a new request is refused, or why it is left open, or else takes it under the guard. The fees come
// before the funds and the volume, so that a spell of high rates uses up no id.
func (t *Treasury) judge(l *look, w *request.Withdrawal) (request.Code, *request.Error) {
	if refusal := t.rules.Forbids(w); refusal != "" {
		return refusal, nil
	}
	b := t.newBill(w)
	if why := t.tooDear(b); why != nil { // like a lack of funds, a deposit may have cured it
		return "", cmp.Or(t.doubt(l, request.CodeInsufficientFunds, w), why)
	}
	if refusal := t.lacksForNew(w.Amount, t.room()); refusal != "" {
		return refusal, t.doubt(l, refusal, w)
	}
	g, fits := t.guardWith(b, t.market.rate, t.records.count+1)
	if !fits {
		t.backlog.timer.expire(t.charter) // or it would be left open for as long as the others gather
		return "", errAwaitsCoins
	}
	t.guard = g
	return "", nil
}

// record uses up an id.
func (t *Treasury) record(hash uint64, requester int, key [32]byte, w *request.Withdrawal, refusal request.Code) {
	content := t.records.add(requester, key, w, refusal)
	t.ids.Add(hash)
	t.transcript = append(append(t.transcript, noteRequest), content...)
	if refusal != "" {
		t.totals.Refused++
		return
	}
	t.totals.Received++
	t.records.setAllowance(t.records.count, t.newBill(w).allowance)
	t.backlog.lines[lineNew].Push(t.records.count)
	t.backlog.waiting++
	t.backlog.owed += w.Amount
}

func (r record) asks(w *request.Withdrawal) bool {
	return r.amount == w.Amount && bytes.Equal(r.script, w.Script)
}

// find returns the record of an id. The record itself settles whether it is the same id, so
// colliding hashes cost a read and nothing else.
func (t *Treasury) find(hash uint64, requester int, id string) (r record, found bool) {
	matches := func(index uint64) bool {
		r = t.records.get(index + 1)
		return r.requester == requester && string(r.id) == id
	}
	// A batch that comes again, from a client or from a liar, names consecutive records. Trying the
	// next one first makes that cost one read for a page of ids, and not two for each.
	last := t.lastFound
	if t.lastFound = 0; last != 0 && last < t.records.count && matches(last) || t.ids.Find(hash, matches) {
		t.lastFound = r.number
	}
	return r, t.lastFound != 0
}

// hashID is a cryptographic hash, so that it is expensive to choose ids that share a block of the
// index.
func hashID(requester int, id string) uint64 {
	var room [binary.MaxVarintLen64 + request.MaxID]byte
	return shortHash(sha256.Sum256(appendID(room[:0], requester, id)))
}

// hashIDs is [hashID] for a group of withdrawals.
func hashIDs(requester int, items []request.Withdrawal) (hashes [admitGroup]uint64) {
	var sums [admitGroup]shalanes.Hash
	shalanes.Sum(sums[:len(items)], func(b []byte, i int) []byte { return appendID(b, requester, items[i].ID) })
	for i := range items {
		hashes[i] = shortHash(sums[i])
	}
	return hashes
}

func appendID(dst []byte, requester int, id string) []byte {
	return append(codec.AppendInt(dst, requester), id...)
}

func shortHash(sum [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(sum[:]) }
