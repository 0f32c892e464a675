package request

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"quorate/internal/base/bitcoin"
)

// MaxReason is how many bytes the reason for a rejection may have.
const MaxReason = 256

// Rejection is one approver's no to a pending request.
type Rejection struct {
	By     string `json:"by"`
	Reason string `json:"reason"`
}

// Rejected explains a refusal that has rejections. Its code is a cancel's, which clients of every release
// know as an end of a review.
func Rejected(all []Rejection) *Error {
	e := Errorf(CodeCancelled, "", "the request was rejected, and will never be paid")
	for _, no := range all {
		e.Message += fmt.Sprintf("; %s said %q", no.By, no.Reason)
	}
	return e
}

var (
	// ErrReviewOver answers the rejection of a request that has been admitted.
	ErrReviewOver = Errorf(CodeTooLate, "id",
		"the request is not pending, so it can't be rejected; until it has a transaction, its requester or the operators can cancel it")
	// ErrNoRejections answers a rejection under an earlier plan than 7. A copy of its batch may count later.
	ErrNoRejections = Errorf(CodeUndecided, "reject", "the group takes rejections only from plan 7 on; upgrade its signers, or cancel the request")
)

// CheckReason refuses any text that could break a line, or disguise what stands beside it. Every signer must reach
// the same verdict, so it uses no table of Unicode, which would differ between versions of Go.
func CheckReason(reason string) *Error {
	switch {
	case strings.Trim(reason, " ") == "":
		return Errorf(CodeMalformed, "reason", "a rejection needs a reason")
	case len(reason) > MaxReason:
		return Errorf(CodeMalformed, "reason", "the reason has %d bytes, and the most is %d", len(reason), MaxReason)
	case strings.ContainsFunc(reason, isUnfit):
		return Errorf(CodeMalformed, "reason", "the reason must be one line of UTF-8, with no control characters")
	}
	return nil
}

func isUnfit(r rune) bool {
	control := r < 0x20 || r >= 0x7f && r <= 0x9f
	steers := r == 0x61c || r == 0x200e || r == 0x200f || r >= 0x2028 && r <= 0x202e || r >= 0x2066 && r <= 0x2069 // lines, or their direction
	return control || steers || r == utf8.RuneError
}

// AddRejection is like [Body.AddApproval], for a reason that [CheckReason] accepts.
func (b *Body) AddRejection(requester, id, address string, amount bitcoin.Amount, reason string) {
	b.Add(id, address, amount)
	t, _ := jsontext.AppendQuote(append(b.text[:len(b.text)-1], `,"reject":"`+requester+`","reason":`...), reason) // it is sound UTF-8
	b.text = append(t, '}')
}

// WithoutRejections returns the batch as release 0.6.0 reads it, to which "reject" is an unknown field.
func (b *Batch) WithoutRejections() *Batch {
	return b.invalidating(func(w Withdrawal) bool { return w.Reason != "" }, ErrNoRejections)
}

// invalidating returns the batch as a release reads it that doesn't know a field of such items.
func (b *Batch) invalidating(such func(Withdrawal) bool, why *Error) *Batch {
	if !slices.ContainsFunc(b.Items, such) {
		return b
	}
	old := *b
	old.Items = slices.Clone(b.Items)
	for i, w := range b.Items {
		if such(w) {
			old.Items[i] = Withdrawal{Treasury: w.Treasury, ID: w.ID, Invalid: why}
		}
	}
	return &old
}
