package treasury

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/codec"
	"quorate/internal/request"
)

// admitBatch records a batch's new requests, and returns its answers if they are wanted.
func (t *Treasury) admitBatch(b *request.Batch, answer bool) (answers []request.Answer) {
	name, known := t.rules.Policy().Requester(b.Key[:])
	requester, _ := t.rules.Number(name)
	if answer {
		answers = make([]request.Answer, 0, len(b.Items))
	}
	var stranger *request.Error
	if !known {
		stranger = request.Errorf(request.CodeUnknownRequester, "key", "the policy in force names no requester with this key")
	}
	for i := range b.Items {
		w := &b.Items[i]
		a := request.Answer{Err: stranger}
		if known {
			a.Err = w.Invalid
		}
		var r record
		if a.Err == nil {
			r, a.Retry, a.Conflict = t.admit(requester, w)
		}
		if answer {
			if a.ID = w.ID; a.Err == nil {
				a.Record = t.describe(r, w.ID)
			}
			answers = append(answers, a)
		}
	}
	return answers
}

// admit returns the record of a withdrawal's id, which it makes if the id is new.
func (t *Treasury) admit(requester int, w *request.Withdrawal) (r record, retry, conflict bool) {
	hash := hashID(requester, w.ID)
	if r, found := t.find(hash, requester, w.ID); found {
		if r.amount == w.Amount && bytes.Equal(r.script, w.Script) {
			return r, true, false
		}
		// A conflict is final for its sender, so a quorum must have seen it the same way.
		t.transcript = appendNumbers(append(t.transcript, noteConflict), r.number, uint64(w.Amount))
		t.transcript = codec.AppendBytes(t.transcript, w.Script)
		t.totals.Conflicts++
		return r, false, true
	}
	refusal := t.rules.Refuses(w, t.market.now)
	if refusal == "" && w.Amount > t.spendable() {
		refusal = request.CodeInsufficientFunds
	}
	r = t.records.add(requester, w, refusal)
	t.ids.Add(hash)
	t.transcript = append(append(t.transcript, noteRequest), r.content...)
	if refusal != "" {
		t.totals.Refused++
		return r, false, false
	}
	t.totals.Received++
	t.rules.Admit(w.Amount, t.market.now)
	t.backlog.lines[lineNew].Push(r.number)
	t.backlog.waiting++
	t.backlog.owed += w.Amount
	return r, false, false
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
	sum := sha256.Sum256(append(codec.AppendInt(room[:0], requester), id...))
	return binary.BigEndian.Uint64(sum[:])
}
