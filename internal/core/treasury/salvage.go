package treasury

import (
	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// Remains is what one stopped signer knows of a group that can't close. No quorum stands behind it,
// so it says only which transaction was planned for a request, and the ledger says whether that paid.
type Remains struct{ t *Treasury }

// Remains ends a treasury's use: it must not be applied to or flushed again.
func (t *Treasury) Remains() Remains {
	if !t.charter.IsSuccessor() { // a handover's names are as rules 3 have them: see [Treasury.adoptRules]
		if t.gate.version < 2 {
			t.rules.Upgrade(t.records.count)
		}
		if t.gate.version < 3 {
			t.rules.ClosePast()
		}
	}
	return Remains{t}
}

// NoRemains stands for a signer that has lost its state. The store must be empty.
func NoRemains(empty store.KV, c *charter.Charter) Remains { return newTreasury(empty, c).Remains() }

// Charter returns the group's.
func (r Remains) Charter() *charter.Charter { return r.t.charter }

// Requests returns how many requests are recorded. They are numbered from 1.
func (r Remains) Requests() uint64 { return r.t.records.count }

// Knows reports whether a policy has ever listed the requester.
func (r Remains) Knows(requester string) bool {
	_, known := r.t.rules.Number(requester)
	return known
}

// AddRequester makes known one that the group listed after this state.
func (r Remains) AddRequester(name string) { r.t.rules.AddName(name) }

// Header returns that of a handover with the recorded requests alone.
func (r Remains) Header() (h handover.Header, err error) {
	defer paged.Catch(&err)
	h, _ = r.t.Handover()
	h.Names = r.t.rules.AppendNames(nil)
	return h, nil
}

// Request returns a recorded request, with the txid of any template that it has. Its status is Refused
// or Received, unless a predecessor confirmed it.
func (r Remains) Request(number uint64) (found request.Record, err error) {
	defer paged.Catch(&err)
	stored := r.t.records.get(number)
	found = r.t.describeAt(stored, string(stored.id), request.Received)
	if stored.refusal == "" && stored.line() == lineNone {
		if found.TxID, found.Vout = stored.txid(), stored.vout(); r.t.inherited(stored) {
			found.Status = request.Confirmed
		}
	}
	return found, nil
}

// Number returns that of a requester's id, or 0 if it is not recorded.
func (r Remains) Number(requester, id string) (uint64, error) {
	found, err := r.t.Lookup(requester, id)
	return found.Number, err
}
