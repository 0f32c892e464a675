package treasury

import (
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// findRenamed returns the record that a requester's id got under another name, from rules 1.
//
// A retired name may have been another requester's, with the same ids. So its record counts only once
// the requester has sent that very withdrawal. From then on the id is the requester's like any other:
// reads find it, and other content is a conflict. A read passes the id alone, and so claims nothing.
func (t *Treasury) findRenamed(past *rules.Past, w *request.Withdrawal) (same record, found bool) {
	for _, name := range past.Names {
		r, ok := t.find(hashID(name.Number, w.ID), name.Number, w.ID)
		switch {
		case !ok || r.number > past.Last:
		case name.Certain || t.rules.Claimed(past.Requester, r.number):
			return r, true
		case !found && r.asks(w):
			same, found = r, true
		}
	}
	if t.rules.Closed() { // the handover is final, so the claim is for the successor to make
		return record{}, false
	}
	if found && t.gate.version >= 3 {
		t.rules.Claim(past.Requester, same.number)
		t.transcript = appendNumbers(append(t.transcript, noteClaim), same.number, uint64(past.Requester))
	}
	return same, found
}
