package replica

import (
	"errors"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
)

// Effects is what the caller of [Replica.Advance] must do. Any of it may fail or be delayed, but
// every job and task must be handed back in the end.
type Effects struct {
	group.Effects
	Sign      []*cosign.Job // hand back to [Replica.Signed]
	Hurried   bool          // rounds must not wait for those: see [traffic.hurried]
	Pressed   bool          // quiet owners' new work waits for the cores, so peers that catch up should too
	Submit    []*cosign.Job // hand back to [Replica.Submitted]
	Check     []*cosign.Job // hand back to [Replica.Checked]
	AskHead   uint64        // unless zero, ask the ledger for its head, and hand both to [Replica.LedgerHead]
	EndStream bool          // end the present stream of the ledger's feed, if there is one
	Rounds    int           // how many blocks the signer has made, for a [Load]
	Silent    order.Set     // the peers whose blocks it has had to go on without, as advice for clients
	Reach     time.Duration // likewise: see [order.Orderer.Reach]

	AskIncoming IncomingQuestion // unless zero, hand it and the ledger's answer to [Replica.LedgerIncoming]

	// These are for a [ledger.Informed], and only on Bitcoin.
	Applied    []ledger.Summary
	Recognised []bitcoin.TxID
}

// outbox is how all parts of a replica reach the caller. Messages, alarms and the fatal error are the group's.
type outbox struct {
	group.Outbox
	out Effects
}

var errDamaged = unknownOutcome(request.CodeUnavailable, "this signer is repairing the part of its disk that holds the answer")

// ReadFailed returns what to tell a client whose read of the treasury returned err. If the disk is
// to blame, the replica stops, unless one bad value is: that will be mended.
func (o *outbox) ReadFailed(err error) error {
	if refusal, ok := errors.AsType[*request.Error](err); ok {
		return refusal
	}
	if store.IsBadValue(err) {
		return errDamaged
	}
	if isAbsent(err) {
		return errNotRecalled
	}
	o.OK(err)
	return errStopping
}

func (o *outbox) send(peer int, m Message) { o.Send(peer, Encode(m)) }
