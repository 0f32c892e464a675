package client

import (
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// Withdrawal asks for one payment.
type Withdrawal struct {
	// ID is 1 to 128 printable ASCII characters, taken exactly. An id is paid at most once, ever.
	ID      string
	Address string
	Amount  int64 // satoshis
}

type (
	// Result is what is known of a request: its id, status, address, amount, txid and vout.
	Result = wire.Result
	// Status is how far a request has come. It only moves forward.
	Status = request.Status
	// Error is an answer other than yes. Unless it is Final, the request may still be paid.
	Error = request.Error
	// Code tells programs which Error it is.
	Code = request.Code
	// Balance is the treasury's money and work at one point in the order.
	Balance = wire.Balance
	// Page is part of a list of requests.
	Page = wire.Page
	// Event is a change of status, a deposit, or a cursor to resume from.
	Event = wire.Event
	// Deposit is a coin that someone paid to the treasury.
	Deposit = wire.Deposit
	// Rules is the policy in force, and the changes that wait for approvals.
	Rules = wire.Rules
	// Policy is what every signer enforces.
	Policy = wire.Policy
	// Health is one signer's view of itself and its peers.
	Health = wire.Health
	// Charter says who the group is.
	Charter = charter.Charter
	// Committee has the name and the keys of each member.
	Committee = charter.Committee
	// Approval is one operator's signed consent to a change of rules.
	Approval = charter.Approval
)

// A request is either Refused, or passes from Received to Confirmed. One that the policy reviews is Pending first.
// Until it has a transaction, it can go on to Refused.
const (
	Unknown   = request.Unknown
	Pending   = request.Pending
	Received  = request.Received
	Committed = request.Committed
	Submitted = request.Submitted
	Confirmed = request.Confirmed
	Refused   = request.Refused
)

// The codes of errors. docs/api.md explains each.
const (
	CodeOverloaded        = request.CodeOverloaded
	CodeNoQuorum          = request.CodeNoQuorum
	CodeRecovering        = request.CodeRecovering
	CodeHalted            = request.CodeHalted
	CodeTimeout           = request.CodeTimeout
	CodeUnavailable       = request.CodeUnavailable
	CodePaused            = request.CodePaused
	CodeUndecided         = request.CodeUndecided
	CodeFeeLimit          = request.CodeFeeLimit
	CodeKeyNotListed      = request.CodeKeyNotListed
	CodeUnknownRequest    = request.CodeUnknownRequest
	CodeAmbiguous         = request.CodeAmbiguous
	CodeMalformed         = request.CodeMalformed
	CodeTooLarge          = request.CodeTooLarge
	CodeInvalidID         = request.CodeInvalidID
	CodeInvalidAddress    = request.CodeInvalidAddress
	CodeInvalidAmount     = request.CodeInvalidAmount
	CodeInvalidApproval   = request.CodeInvalidApproval
	CodeBadSignature      = request.CodeBadSignature
	CodeBadCredential     = request.CodeBadCredential
	CodeUnknownRequester  = request.CodeUnknownRequester
	CodeForbidden         = request.CodeForbidden
	CodeNotFound          = request.CodeNotFound
	CodeCursorExpired     = request.CodeCursorExpired
	CodeCursorAhead       = request.CodeCursorAhead
	CodeConflict          = request.CodeConflict
	CodeInsufficientFunds = request.CodeInsufficientFunds
	CodeAmountLimit       = request.CodeAmountLimit
	CodeAmountTooSmall    = request.CodeAmountTooSmall
	CodeVolumeLimit       = request.CodeVolumeLimit
	CodeAddressDenied     = request.CodeAddressDenied
	CodeCancelled         = request.CodeCancelled
	CodeExpired           = request.CodeExpired
	CodeNotBumped         = request.CodeNotBumped
	CodeTooLate           = request.CodeTooLate
	CodeShortOfFunds      = request.CodeShortOfFunds
	CodeShortOfVolume     = request.CodeShortOfVolume
)

// Query selects requests to list.
type Query struct {
	Requester string // whose requests: "" for the key's own, or with an operator's or a reader's key, a name or "*" for all
	Status    Status // Unknown for any
	After     uint64 // the Next of the page before; 0 at first
	Limit     int    // at most 1,000; 0 for 100

	Since  time.Time // only those that were received then or later, and those with no ReceivedAt that may have been
	Newest bool      // newest first; After then goes on with lower numbers
}

// Filter selects events.
type Filter struct {
	Requester    string   // whose requests: "" for the key's own, or with an operator's or a reader's key, a name or "*" for all
	Statuses     []Status // nil for all; empty for none
	Deposits     bool
	Transactions bool // each confirmed one, with its kind and fee
	Uncredited   bool // each payment to a closed wallet

	// For [All], the stream ends with CodeConflict while a treasury has dropped the key, since the cursor would pass
	// over its events. Without names those for which that is meant.
	Without []uint32
	// Listings replaces that check, for a caller that keeps a cursor for each treasury that has dropped the key. It is
	// what [Client.Listings] gave, and the stream ends with CodeConflict once that has changed.
	Listings *Listings
	// Treasuries is like Listings, with those that [Client.Treasuries] gave. It misses a treasury that has listed the key
	// and dropped it again in between, so prefer Listings.
	Treasuries []uint32
}
