package request

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
)

// Status is how far a request has come. It only moves forward, so statuses compare as numbers. Files have [Status.Stored].
type Status uint8

// A request is either Refused, or passes from Received to Confirmed. One that the policy reviews is Pending first.
// Until it has a template, it can go on to Refused.
const (
	Unknown   Status = iota // there is no such request
	Pending                 // on a quorum's disks, and waiting for approvals or a delay
	Received                // on a quorum's disks and admitted: it will be paid unless it is held or cancelled
	Committed               // a quorum has voted for its template
	Submitted               // the ledger holds its transaction
	Confirmed               // the ledger has confirmed its transaction
	Refused                 // it will never be paid
)

var statusNames = []string{"unknown", "pending", "received", "committed", "submitted", "confirmed", "refused"}

// storedStatuses gives each status its stored number. Add to the end only.
var storedStatuses = []Status{Unknown, Received, Committed, Submitted, Confirmed, Refused, Pending}

// Stored returns the number that files have for the status.
func (s Status) Stored() byte { return byte(slices.Index(storedStatuses, s)) }

// StatusOf undoes [Status.Stored]. It returns Unknown for any other number.
func StatusOf(stored byte) Status {
	if int(stored) >= len(storedStatuses) {
		return Unknown
	}
	return storedStatuses[stored]
}

// Final reports whether the status can no longer change.
func (s Status) Final() bool { return s == Confirmed || s == Refused }

// String returns the status's name in the API.
func (s Status) String() string {
	if int(s) >= len(statusNames) {
		return fmt.Sprintf("status %d", uint8(s))
	}
	return statusNames[s]
}

// ParseStatus undoes String.
func ParseStatus(name string) (Status, error) {
	i := slices.Index(statusNames, name)
	if i < 0 {
		return Unknown, fmt.Errorf("%.32q is not a status: use pending, received, committed, submitted, confirmed or refused", name)
	}
	return Status(i), nil
}

// MarshalText returns the status's name.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a status's name.
func (s *Status) UnmarshalText(name []byte) (err error) {
	*s, err = ParseStatus(string(name))
	return err
}

// Record is what the group knows of a request.
type Record struct {
	Number        uint64 // its place among all the group's requests
	Requester, ID string // the requester as [Qualify] names it
	Script        []byte
	Amount        bitcoin.Amount
	Status        Status
	Reviewed      bool         // it is or was Pending
	Adopted       bool         // an earlier group paid it, though its number is not among those that were handed over
	TxID          bitcoin.TxID // from Committed on
	Vout          uint32       // with TxID: which output pays it
	Refusal       Code         // why it was Refused
	Rejections    []Rejection  // that cancelled it; no receipt covers them
	Waiting       string       // why it hasn't moved on, for people
	Ambiguous     *Error       // with Unknown, from a read: the id may be recorded after all
	Figures
	Itemized bool // the Figures have all that goes with the status
	// Proof, if a signer has one, is of the confirmation of a request that is Confirmed, and of the
	// outcome of one that is Pending, Received or Refused.
	Proof receipt.Proof
}

// Barred reports whether the id was cancelled before any withdrawal used it. It then has no script and no amount.
func (r *Record) Barred() bool { return r.Status == Refused && r.Amount == 0 }

// Fact returns what a receipt says of the request.
func (r *Record) Fact() receipt.Fact {
	return receipt.Fact{
		Number: r.Number, Amount: int64(r.Amount), Requester: r.Requester, ID: r.ID, Script: r.Script,
		Pending: r.Status == Pending, Refusal: string(r.Refusal), TxID: r.TxID, Vout: r.Vout,
	}
}

// Answer is the outcome of one item of a batch.
type Answer struct {
	Record
	Retry    bool   // the id was already known, with the same content
	Conflict bool   // the id was already known with other content; Record is that request, which stands
	TooLate  *Error // a cancel or a rejection left the request as it was
	Err      *Error // the item is invalid or its requester unknown; nothing was recorded
}
