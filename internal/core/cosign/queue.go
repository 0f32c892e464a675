package cosign

import (
	"slices"

	"quorate/internal/base/invariant"
	"quorate/internal/core/request"
)

// fewQueues is how many queues there may be before owners with few templates share one.
const fewQueues = 4

// sharedTurns is how many turns in a row such a queue has at signing.
const sharedTurns = 3

// class is the templates that have yet to reach the ledger, or those that it has had and lost. Each has its own
// queues, and only the first counts against admission. A lost mempool may hold minutes of payments, and new
// requests would otherwise wait until all of those were signed again.
type class struct {
	treasuries []owners // by number, up to the highest that has had any
	unsettled  int
	common     *ownerQueue // see [schedule.queueFor]; nil until it is needed
	backlogs   *ownerQueue // likewise, for the owners that are behind
}

// owners are those of one treasury.
type owners struct {
	first     *owner
	unsettled int
}

// owner is a requester with unsettled templates of one class.
type owner struct {
	class     *class
	next      *owner // of its treasury
	name      string
	treasury  uint32
	unsettled int
	queue     *ownerQueue // its own, or nil
	behind    bool        // see [Config.Behind]
}

// ownerQueue holds one owner's templates, or is the common queue. Queues share the window and take turns at signing, so a flood
// waits only behind itself. A template waits for another queue's only if it spends an output that the
// ledger lacks, because coins were short or the mempool was lost: see [Cosigner.awaitParents].
type ownerQueue struct {
	listed    bool            // in [schedule.queues]
	behind    bool            // its last template's owner was
	unsettled int             // templates, or requests where they share one
	filling   []*signingBatch // those that Plan is adding to
	waiting   []*signingBatch // not yet committed, or not yet in the window
	turns     int             // at signing, if it is shared
	inWindow  int             // inputs
	toSign    []*entry
	toSubmit  []*entry // signed, and this signer's to send first
	toRepeat  []*entry // signed, and sent before or late from another collector
}

func (q *ownerQueue) length() int {
	if q == nil {
		return 0
	}
	return q.unsettled
}

func (q *ownerQueue) waitsToSign() bool { return q != nil && len(q.toSign) > 0 }

// ownerNamed returns an owner, which it adds if need be.
func (c *class) ownerNamed(name string) *owner {
	treasury, _ := request.SplitRequester(name)
	if o := c.in(treasury).find(name); o != nil {
		return o
	}
	c.treasuries = append(c.treasuries, make([]owners, max(int(treasury)+1-len(c.treasuries), 0))...)
	among := &c.treasuries[treasury]
	among.first = &owner{class: c, next: among.first, name: name, treasury: treasury}
	return among.first
}

func (c *class) in(treasury uint32) owners {
	if int(treasury) >= len(c.treasuries) {
		return owners{}
	}
	return c.treasuries[treasury]
}

// find returns nil if there is no such owner.
func (os owners) find(name string) *owner {
	o := os.first
	for o != nil && o.name != name {
		o = o.next
	}
	return o
}

func (os *owners) remove(o *owner) {
	link := &os.first
	for *link != o {
		link = &(*link).next
	}
	*link = o.next
}

// queueFor returns the queue for an owner's next template.
//
// Thousands of treasuries may pay one template each. With a queue for each, every job would be of one
// signature, and every turn would visit them all. So they share the common queue until they could hold it up.
// Once it has been needed they always do. Else a few would begin queues of their own in each epoch, and each of
// those costs a job, messages and a call to the ledger. After an outage most of them are behind, and those share another.
func (s *schedule) queueFor(o *owner, heavy bool) *ownerQueue {
	q := &o.queue
	light := !heavy && o.class.in(o.treasury).unsettled < batchSize
	crowded := o.class.common != nil || o.class.backlogs != nil || len(s.queues) >= fewQueues
	switch {
	case o.queue != nil || !light || !crowded:
	case o.behind:
		q = &o.class.backlogs
	default:
		q = &o.class.common
	}
	if *q == nil {
		*q = new(ownerQueue)
	}
	(*q).behind = o.behind
	if !(*q).listed {
		(*q).listed, s.queues = true, append(s.queues, *q)
	}
	return *q
}

// weigh adds to what an entry's queue, owner, treasury and class have unsettled.
func (e *entry) weigh(weight int) {
	c := e.owner.class
	c.unsettled += weight
	e.batch.queue.unsettled += weight
	among := &c.treasuries[e.owner.treasury]
	among.unsettled += weight
	e.owner.unsettled += weight
	if e.owner.unsettled == 0 {
		among.remove(e.owner)
	}
}

// dropSettled takes the queues that have no work out of the turns.
func (s *schedule) dropSettled() {
	s.queues = slices.DeleteFunc(s.queues, func(q *ownerQueue) bool {
		if q.unsettled == 0 {
			*q = ownerQueue{}
		}
		return !q.listed
	})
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

// takesTurn counts a turn at signing, and reports whether a shared queue has it.
func (q *ownerQueue) takesTurn() bool {
	if !q.waitsToSign() {
		return false
	}
	q.turns++
	return q.turns%(sharedTurns+1) != 0
}

// oldestBehind returns the backlogs' queue, or that of an owner who is behind if it has older work. Dozens of those would
// otherwise share a few turns. Their batches would time out, and then be shared and submitted again by several signers.
func (s *schedule) oldestBehind() *ownerQueue {
	oldest := s.fresh.backlogs
	for _, q := range s.queues {
		if q.behind && q.waitsToSign() && q.toSign[0].number < oldest.toSign[0].number {
			oldest = q
		}
	}
	return oldest
}

// nextToSign returns the first queue with something to sign, and moves it to the back. The common queue stands for many owners,
// so it gets most turns, however many floods there are. While there is a backlog of many owners, most of the rest go to its oldest work.
func (s *schedule) nextToSign() *ownerQueue {
	if s.fresh.common.takesTurn() {
		return s.fresh.common
	}
	if s.fresh.backlogs.takesTurn() {
		return s.oldestBehind()
	}
	i := slices.IndexFunc(s.queues, func(q *ownerQueue) bool { return len(q.toSign) > 0 })
	if i < 0 {
		return nil
	}
	q := s.queues[i]
	s.queues = append(slices.Delete(s.queues, i, i+1), q)
	return q
}
