package group

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

// Outgoing is a message for one peer.
type Outgoing struct {
	Peer int
	Bulk bool // catch-up traffic, which must not delay the rest
	Data []byte
}

// Effects is what the caller of [Member.Finish] must do. Any of it may fail or be delayed, but
// every task must be handed back in the end.
type Effects struct {
	Send   []Outgoing
	Serve  []*catchup.Task // hand back to [Member.Served]
	Sync   []*Sync         // hand back to [Member.Synced]
	Backup []*backup.Job   // hand back to [Member.BackedUp]
	Wake   time.Time       // take another turn by then
}

// Outbox is how all parts of a member reach the caller. The owner shares it, so that an error on either side
// stops the messages of both.
type Outbox struct {
	out Effects
	err error // the first fatal one

	recalls *archivist // see [Outbox.Recall]
}

// OK keeps the first error, which stops the member, and reports whether there is none so far.
// After a failed write or sync nothing on the disk can be relied on, so nothing more may go out.
//
// The member outlives a bad value, so that must not hide a disk that fails next. It does hide further
// signs of damage, which may only follow from the value that was missing.
func (o *Outbox) OK(err error) bool {
	if o.err == nil || err != nil && store.IsBadValue(o.err) && !signOfDamage(err) {
		o.err = err
	}
	return o.err == nil
}

func signOfDamage(err error) bool {
	return store.IsBadValue(err) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, ErrDiverged)
}

// Run takes the steps in turn, until there is an error. That may leave an epoch half applied, with the order,
// the machine and the chains at different points, so nothing may work on them afterwards.
func (o *Outbox) Run(now time.Time, steps ...func(time.Time)) {
	for _, step := range steps {
		if o.err == nil {
			step(now)
		}
	}
}

// Err returns the error that has stopped the member, if any.
func (o *Outbox) Err() error { return o.err }

// Send queues an encoded message for a peer.
func (o *Outbox) Send(peer int, data []byte) {
	o.out.Send = append(o.out.Send, Outgoing{Peer: peer, Data: data})
}

// Broadcast is Send for several peers.
func (o *Outbox) Broadcast(peers order.Set, data []byte) {
	for peer := range peers.All() {
		o.Send(peer, data)
	}
}

func (o *Outbox) send(peer int, m Message) { o.Send(peer, Encode(m)) }

func (o *Outbox) sendBulk(peer int, m Message) {
	o.out.Send = append(o.out.Send, Outgoing{Peer: peer, Bulk: true, Data: Encode(m)})
}

// Wake asks for another turn by a time, unless that is zero.
func (o *Outbox) Wake(at time.Time) { o.out.Wake = order.Earliest(o.out.Wake, at) }

// Reached reports whether at has come, and otherwise asks to be woken then.
func (o *Outbox) Reached(now, at time.Time) bool {
	if now.Before(at) {
		o.Wake(at)
		return false
	}
	return true
}

func corrupt(what string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", store.ErrCorrupt, what, err)
}

func (o *Outbox) ask(asks []catchup.Ask) {
	for _, ask := range asks {
		o.sendBulk(ask.Peer, ask.Query)
	}
}
