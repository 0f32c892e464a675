package audit

import (
	"sync"

	"quorate/internal/core/request"
)

// Watch checks that the status of a request never goes back, whichever
// signers are asked. Its zero value is ready, and safe for concurrent use.
//
// Calls that overlap in time may answer in either order. So a read is held
// only to the answers that had arrived before it began, and no clock is used.
type Watch struct {
	mu     sync.Mutex
	report Report
}

// Sighting is one answer about a request.
type Sighting struct {
	Status request.Status
	TxID   string // empty before Committed
	Vout   uint32
	Source string // who said so, for messages
	// Cancelled marks the one refusal that can follow Received.
	Cancelled bool
}

// excludes reports whether s is a refusal that no request can have beside the other answer, in either order.
func (s Sighting) excludes(other Sighting) bool {
	admitted := other.Status > request.Pending && other.Status != request.Refused
	return s.Status == request.Refused && admitted && (!s.Cancelled || other.Status != request.Received)
}

// Trail is the furthest that one request has been seen to come.
type Trail struct {
	Name string // for messages
	best Sighting
}

// Begin must be called before a read is sent. Give its result to End.
func (w *Watch) Begin(t *Trail) (floor Sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return t.best
}

// End checks the answer of a read. For an answer that need not be fresh, such
// as an acknowledgement or an event, give a zero floor.
func (w *Watch) End(t *Trail, floor, seen Sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.report.StatusReads++
	best := t.best
	switch {
	case best.excludes(seen) || seen.excludes(best):
		w.report.Fail(Contradiction, "%s is %v to %s, and %v to %s", t.Name, best.Status, best.Source, seen.Status, seen.Source)
	case seen.Status < floor.Status:
		w.report.Fail(StatusWentBack, "%s was %v to %s, and later %v to %s", t.Name, floor.Status, floor.Source, seen.Status, seen.Source)
	case best.TxID != "" && seen.TxID != "" && (best.TxID != seen.TxID || best.Vout != seen.Vout):
		w.report.Fail(DoublePayment, "%s has output %s:%d to %s, and %s:%d to %s", t.Name, best.TxID, best.Vout, best.Source, seen.TxID, seen.Vout, seen.Source)
	case seen.Status > best.Status:
		t.best = seen
	}
}

// Report returns what has been found so far.
func (w *Watch) Report() (r Report) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.Add(w.report)
	return r
}
