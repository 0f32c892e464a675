package request

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
)

// Status is how far a request has come. It only moves forward. The values are stored.
type Status uint8

// A request is either Refused, or passes from Received to Confirmed. One that is cancelled goes from Received to Refused.
const (
	Unknown   Status = iota // there is no such request
	Received                // on a quorum's disks and admitted: it will be paid
	Committed               // a quorum has voted for its template
	Submitted               // the ledger holds its transaction
	Confirmed               // the ledger has confirmed its transaction
	Refused                 // it will never be paid
)

var statusNames = []string{"unknown", "received", "committed", "submitted", "confirmed", "refused"}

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
		return Unknown, fmt.Errorf("%.32q is not a status: use received, committed, submitted, confirmed or refused", name)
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
	TxID          bitcoin.TxID // from Committed on
	Vout          uint32       // with TxID: which output pays it
	Refusal       Code         // why it was Refused
	Waiting       string       // why it hasn't moved on, for people
	Ambiguous     *Error       // with Unknown, from a read: the id may be recorded after all
	// Proof, if a signer has one, is of the confirmation of a request that is Confirmed, and of the
	// outcome of one that is Received or Refused.
	Proof receipt.Proof
}

// Fact returns what a receipt says of the request.
func (r *Record) Fact() receipt.Fact {
	return receipt.Fact{
		Number: r.Number, Amount: int64(r.Amount), Requester: r.Requester, ID: r.ID, Script: r.Script,
		Refusal: string(r.Refusal), TxID: r.TxID, Vout: r.Vout,
	}
}

// Answer is the outcome of one item of a batch.
type Answer struct {
	Record
	Retry    bool   // the id was already known, with the same content
	Conflict bool   // the id was already known with other content; Record is that request, which stands
	Err      *Error // the item is invalid or its requester unknown; nothing was recorded
}
