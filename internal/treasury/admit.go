package treasury

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/codec"
	"quorate/internal/request"
)

// admitGroup is how many ids are looked up together.
const admitGroup = 32

// admitBatch records a batch's new requests, and returns its answers if they are wanted.
func (t *Treasury) admitBatch(b *request.Batch, answer bool) (answers []request.Answer) {
	if answer {
		answers = make([]request.Answer, 0, len(b.Items))
	}
	name, known := t.rules.Policy().Requester(b.Key[:])
	if !known {
		err := request.Errorf(request.CodeUnknownRequester, "key", "the policy in force names no requester with this key")
		for i := range cap(answers) {
			answers = append(answers, request.Answer{Record: request.Record{ID: b.Items[i].ID}, Err: err})
		}
		return answers
	}
	requester, _ := t.rules.Number(name)
	for items := range slices.Chunk(b.Items, admitGroup) {
		var hashes [admitGroup]uint64
		for i := range items {
			hashes[i] = hashID(requester, items[i].ID)
		}
		t.ids.Prefetch(hashes[:len(items)])
		for i := range items {
			w := &items[i]
			a := request.Answer{Record: request.Record{ID: w.ID}, Err: w.Invalid}
			if a.Err == nil {
				var r record
				if r, a.Retry, a.Conflict = t.admit(hashes[i], requester, w); answer {
					a.Record = t.describe(r, w.ID)
				}
			}
			if answer {
				answers = append(answers, a)
			}
		}
	}
	return answers
}

// admit returns the record of a withdrawal's id, which it makes if the id is new.
func (t *Treasury) admit(hash uint64, requester int, w *request.Withdrawal) (r record, retry, conflict bool) {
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
