package cosign

import (
	"slices"

	"quorate/internal/base/invariant"
)

// ownerQueue holds one owner's templates. Queues share the window and take turns at signing, so a flood
// waits only behind itself. The plan spends only what the ledger has shown, so no template waits for
// another queue's unless the mempool was lost: see [Cosigner.awaitParents].
type ownerQueue struct {
	owner     string
	unsettled int             // templates, or requests where they share one
	filling   *signingBatch   // the one that Plan is adding to
	waiting   []*signingBatch // not yet committed, or not yet in the window
	inWindow  int             // inputs
	toSign    []*entry
	toSubmit  []*entry // signed, and this signer's to send first
	toRepeat  []*entry // signed, and sent before or late from another collector
}

func (s *schedule) findQueue(owner string) *ownerQueue {
	if i := slices.IndexFunc(s.queues, func(q *ownerQueue) bool { return q.owner == owner }); i >= 0 {
		return s.queues[i]
	}
	return nil
}

// queueOf returns an owner's queue, which it adds if need be.
func (s *schedule) queueOf(owner string) *ownerQueue {
	q := s.findQueue(owner)
	if q == nil {
		q = &ownerQueue{owner: owner}
		s.queues = append(s.queues, q)
	}
	return q
}

func (s *schedule) count(q *ownerQueue, inputs int) {
	q.inWindow += inputs
	s.inWindow += inputs
	invariant.Assert(0 <= q.inWindow && q.inWindow <= s.inWindow, "the window is the sum of the queues' parts")
}

// hasRoom reports whether a queue may open a batch. Its equal share is open to it even if others have
// filled the window.
func (c *Cosigner) hasRoom(q *ownerQueue) bool {
	limit := window * min(c.Workers, windowWorkers)
	return c.inWindow < limit || q.inWindow < limit/len(c.queues)
}

// ahead returns how many inputs may be signed before the last one that a queue has in the window.
func (c *Cosigner) ahead(q *ownerQueue) int {
	return min(c.inWindow, (q.inWindow+mostJob)*len(c.queues)+c.atWork)
}

// nextToSign returns the first queue with something to sign, and moves it to the back.
func (s *schedule) nextToSign() *ownerQueue {
	i := slices.IndexFunc(s.queues, func(q *ownerQueue) bool { return len(q.toSign) > 0 })
	if i < 0 {
		return nil
	}
	q := s.queues[i]
	s.queues = append(slices.Delete(s.queues, i, i+1), q)
	return q
}
