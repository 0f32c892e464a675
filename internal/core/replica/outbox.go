package replica

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

// Outgoing is a message for one peer.
type Outgoing struct {
	Peer int
	Bulk bool // catch-up traffic, which must not delay the rest
	Data []byte
}

// Effects is what the caller of [Replica.Advance] must do. Any of it may fail or be delayed, but
// every job and task must be handed back in the end.
type Effects struct {
	Send      []Outgoing
	Sign      []*cosign.Job   // hand back to [Replica.Signed]
	Submit    []*cosign.Job   // hand back to [Replica.Submitted]
	Check     []*cosign.Job   // hand back to [Replica.Checked]
	Serve     []*catchup.Task // hand back to [Replica.Served]
	Sync      *Sync           // disk work that would hold up a round; hand its result to [Replica.Synced]
	AskHead   uint64          // unless zero, ask the ledger for its head, and hand both to [Replica.LedgerHead]
	EndStream bool            // end the present stream of the ledger's feed, if there is one
	Rounds    int             // how many blocks the signer has made, for [Replica.SetIdleDelay]
	Silent    order.Set       // the peers whose blocks it has had to go on without, as advice for clients
	Wake      time.Time       // call Advance again by then
}

// outbox is how all parts of a replica reach the caller.
type outbox struct {
	out Effects
	err error // the first fatal one
}

// ok keeps the first error, which stops the replica, and reports whether there is none so far.
// After a failed write or sync nothing on the disk can be relied on, so nothing more may go out.
//
// The replica outlives a bad value, so that must not hide a disk that fails next. It does hide further
// signs of damage, which may only follow from the value that was missing.
func (o *outbox) ok(err error) bool {
	if o.err == nil || err != nil && store.IsBadValue(o.err) && !signOfDamage(err) {
		o.err = err
	}
	return o.err == nil
}

func signOfDamage(err error) bool {
	return store.IsBadValue(err) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, ErrDiverged)
}

// run takes the steps in turn, until there is an error. That may leave an epoch half applied, with the order,
// the plan and the chains at different points, so nothing may work on them afterwards.
func (o *outbox) run(now time.Time, steps ...func(time.Time)) {
	for _, step := range steps {
		if o.err == nil {
			step(now)
		}
	}
}

// ReadFailed returns what to tell a client whose read of the treasury returned err. If the disk is
// to blame, the replica stops, unless one bad value is: that will be mended.
func (o *outbox) ReadFailed(err error) error {
	if refusal, ok := errors.AsType[*request.Error](err); ok {
		return refusal
	}
	if store.IsBadValue(err) {
		return errDamaged
	}
	o.ok(err)
	return errStopping
}

func (o *outbox) send(peer int, m Message) {
	o.out.Send = append(o.out.Send, Outgoing{Peer: peer, Data: Encode(m)})
}

func (o *outbox) sendBulk(peer int, m Message) {
	o.out.Send = append(o.out.Send, Outgoing{Peer: peer, Bulk: true, Data: Encode(m)})
}

func (o *outbox) wake(at time.Time) { o.out.Wake = order.Earliest(o.out.Wake, at) }

// reached reports whether at has come, and otherwise asks to be woken then.
func (o *outbox) reached(now, at time.Time) bool {
	if now.Before(at) {
		o.wake(at)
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

// assert stops the program if an invariant is broken. No input can cause that.
func assert(holds bool, invariant string) {
	if !holds {
		panic("replica: broken invariant: " + invariant)
	}
}
