package request

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Code tells programs what went wrong. Codes are part of the API and never change.
type Code string

// After these the outcome is unknown, and the client retries the same id.
const (
	CodeOverloaded  Code = "overloaded"
	CodeNoQuorum    Code = "no_quorum"
	CodeRecovering  Code = "recovering"
	CodeHalted      Code = "halted"
	CodeTimeout     Code = "timeout"
	CodeUnavailable Code = "unavailable" // the signer can't be reached, or failed in some other way
)

// These leave an item open. Nothing is recorded, but its batch can still be ordered again and paid.
const (
	CodePaused       Code = "paused"         // the id is new, and payouts are paused
	CodeKeyNotListed Code = "key_not_listed" // the policy in force doesn't list the batch's key
	CodeClosed       Code = "closed"         // the id is new, and the treasury is retired or its group has closed
	CodeUndecided    Code = "undecided"      // it waits for news of the ledger or the time, or for earlier requests' coins
	CodeFeeLimit     Code = "fee_limit"      // the id is new, and its fees would be above the policy's bound
	CodeShortOfFunds Code = "short_of_funds" // in place of CodeInsufficientFunds, if the batch or the policy asks, or its own batch overtook it

	CodeShortOfVolume   Code = "short_of_volume"  // in place of CodeVolumeLimit, if a wait may make room
	CodeUnknownTreasury Code = "unknown_treasury" // the group has no treasury with that number yet
	CodeUnknownRequest  Code = "unknown_request"  // an approval is for a request that has not come yet
)

// CodeAmbiguous answers a read of an id that a retired name used, which may or may not have been the
// reader. It is not final: the reader sends the same withdrawal again. That settles it, or else gets this
// code too, which records nothing.
const CodeAmbiguous Code = "ambiguous"

// CodeNotBumped says why a bump made no child. It says nothing of the payment, and is not final: a copy may be judged again.
const CodeNotBumped Code = "not_bumped"

// CodeReleasing answers a release of a frozen deposit that has counted.
const CodeReleasing Code = "releasing"

// These refuse a call or an item as it was written. Nothing is recorded, and no id is used up.
const (
	CodeMalformed        Code = "malformed"
	CodeTooLarge         Code = "too_large"
	CodeInvalidID        Code = "invalid_id"
	CodeInvalidAddress   Code = "invalid_address"
	CodeInvalidAmount    Code = "invalid_amount"
	CodeInvalidApproval  Code = "invalid_approval"
	CodeBadSignature     Code = "bad_signature"
	CodeBadCredential    Code = "bad_credential"
	CodeUnknownRequester Code = "unknown_requester"
	CodeForbidden        Code = "forbidden"
	CodeNotFound         Code = "not_found"
	CodeCursorExpired    Code = "cursor_expired"
	CodeCursorAhead      Code = "cursor_ahead"
	CodeConflict         Code = "conflict"
	CodeTooLate          Code = "too_late"
)

// These are recorded with a Refused request. Its id will never be paid.
const (
	CodeInsufficientFunds Code = "insufficient_funds"
	CodeAmountLimit       Code = "amount_limit"
	CodeAmountTooSmall    Code = "amount_too_small"
	CodeVolumeLimit       Code = "volume_limit"
	CodeAddressDenied     Code = "address_denied"
	CodeCancelled         Code = "cancelled" // it can also follow Pending or Received
	CodeExpired           Code = "expired"   // it follows Pending
)

// Error is an error that a requester sees.
type Error struct {
	Code       Code
	Message    string        // for people; it may change
	Field      string        // the field at fault, if there is one
	RetryAfter time.Duration // when a retry is worth making, if the signer knows
	Treasury   uint32        // with CodeOverloaded and the field "treasury": the one that is over its share
}

// Errorf makes an Error about a field, which may be "".
func Errorf(code Code, field, format string, args ...any) *Error {
	return &Error{Code: code, Field: field, Message: fmt.Sprintf(format, args...)}
}

// Error returns the field, the message and the code.
func (e *Error) Error() string {
	if e.Field == "" {
		return fmt.Sprintf("%s (%s)", e.Message, e.Code)
	}
	return fmt.Sprintf("%s: %s (%s)", e.Field, e.Message, e.Code)
}

// Final reports whether the answer is a definite no. If it isn't, the request may still be paid,
// and only a retry under the same id is safe. A code that this version doesn't know is not final.
func (e *Error) Final() bool {
	switch e.Code {
	case CodeMalformed, CodeTooLarge, CodeInvalidID, CodeInvalidAddress, CodeInvalidAmount,
		CodeInvalidApproval, CodeBadSignature, CodeBadCredential, CodeUnknownRequester,
		CodeForbidden, CodeNotFound, CodeCursorExpired, CodeCursorAhead, CodeConflict, CodeTooLate,
		CodeInsufficientFunds, CodeAmountLimit, CodeAmountTooSmall, CodeVolumeLimit, CodeAddressDenied, CodeCancelled, CodeExpired:
		return true
	}
	return false
}

// UncountedApproval returns the error for a well-formed, signed approval or rejection that the plan passed over for a reason. It is
// never final: a copy may be ordered again, once the request has come or the policy has changed.
func UncountedApproval(reason *Error) *Error {
	switch {
	case !reason.Final():
		return reason
	case reason.Code == CodeNotFound:
		return Errorf(CodeUnknownRequest, "id", "that requester has no request with this id so far; the signed approval or rejection can still count if one comes")
	}
	return Errorf(CodeKeyNotListed, reason.Field, "%s; the signed approval or rejection may still count if the policy changes", reason.Message)
}

// Refusal explains a Refused request's code, a conflict, or a cancel that came too late.
func Refusal(code Code) *Error {
	switch code {
	case CodeInsufficientFunds:
		return Errorf(code, "amount", "the treasury can't pay this after the requests before it")
	case CodeAmountLimit:
		return Errorf(code, "amount", "the amount is above the policy's largest withdrawal")
	case CodeAmountTooSmall:
		return Errorf(code, "amount", "the amount is below the policy's smallest withdrawal")
	case CodeVolumeLimit:
		return Errorf(code, "amount", "the amount and its fees would exceed the policy's rolling volume limit")
	case CodeAddressDenied:
		return Errorf(code, "address", "the policy doesn't allow payments to this address")
	case CodeCancelled:
		return Errorf(code, "", "the request was cancelled before it had a transaction, and will never be paid")
	case CodeExpired:
		return Errorf(code, "", "the request was pending when its time ran out or its treasury was closed, and will never be paid")
	case CodeTooLate:
		return Errorf(code, "id", "the request can't be cancelled: it has its transaction, or a closed group has handed it over")
	case CodeConflict:
		return Errorf(code, "id", "the id is already used with another address or amount, and that request stands")
	}
	return Errorf(code, "", "the request was refused")
}

// Malformed explains a JSON decoder's error about a body.
func Malformed(err error) *Error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Errorf(CodeMalformed, "body", "the JSON is empty or cut short")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return Errorf(CodeMalformed, "body", "bad JSON at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	}
	if shape, ok := errors.AsType[*json.SemanticError](err); ok {
		return misshapen(shape)
	}
	return Errorf(CodeMalformed, "body", "%.200v", err)
}

// misshapen leaves out the library's own message, which names Go types that a caller can't know.
func misshapen(err *json.SemanticError) *Error {
	switch path := strings.TrimPrefix(string(err.JSONPointer), "/"); {
	case errors.Is(err.Err, json.ErrUnknownName):
		return Errorf(CodeMalformed, "body", "unknown field %.100q", path)
	case path == "":
		return Errorf(CodeMalformed, "body", "the body must be a JSON object")
	case err.Err == nil, errors.Is(err.Err, strconv.ErrSyntax), errors.Is(err.Err, strconv.ErrRange):
		return Errorf(CodeMalformed, "body", "the value of %.100q has the wrong type, or is out of range", path)
	default:
		return Errorf(CodeMalformed, "body", "the value of %.100q: %.200v", path, err.Err)
	}
}
