package wire

import (
	"encoding/base64"
	"net/http"

	"quorate/internal/core/receipt"
)

const (
	// HeaderMilestone holds the latest [receipt.Milestone] that its sender knows, in base64, or [NoMilestone]. The answer
	// to a call that has it has the signer's.
	HeaderMilestone = "Quorate-Milestone"
	// NoMilestone only asks for the signer's.
	NoMilestone = "none"
	// HeaderLongMilestone is "true" in a call whose answer may spread a milestone over several headers, as a call may.
	HeaderLongMilestone = "Quorate-Long-Milestone"

	// By default nginx passes on four lines of 8 KB in a call, and 4 KB of headers in all in an answer.
	maxShownPart, maxAnswered = 7 << 10, 3300
)

// milestoneParts are the headers over which a call spreads a long milestone.
var milestoneParts = [...]string{HeaderMilestone, HeaderMilestone + "-2", HeaderMilestone + "-3", HeaderMilestone + "-4"}

// ShowMilestone puts m, which may be nil, in a call's header.
func ShowMilestone(h http.Header, m *receipt.Milestone) {
	for i, rest := 0, formatMilestone(m, len(milestoneParts)*maxShownPart); rest != ""; i++ {
		size := min(len(rest), maxShownPart)
		h.Set(milestoneParts[i], rest[:size])
		rest = rest[size:]
	}
}

// AnswerMilestone puts m, which may be nil, in the header of a call's answer.
func AnswerMilestone(answer, call http.Header, m *receipt.Milestone) {
	if call.Get(HeaderLongMilestone) == "true" {
		ShowMilestone(answer, m)
	} else {
		answer.Set(HeaderMilestone, formatMilestone(m, maxAnswered))
	}
}

func formatMilestone(m *receipt.Milestone, limit int) string {
	if m == nil {
		return NoMilestone
	}
	if value := base64.StdEncoding.EncodeToString(m.Append(nil)); len(value) <= limit {
		return value
	}
	return NoMilestone
}

// ReadMilestone returns a header's milestone if that holds, and otherwise nil.
func ReadMilestone(h http.Header, v *receipt.Verifier) *receipt.Milestone {
	var value []byte
	for _, name := range milestoneParts {
		part := h.Get(name)
		value = append(value, part[:min(len(part), maxShownPart)]...)
	}
	data, err := base64.StdEncoding.AppendDecode(nil, value)
	if err != nil {
		return nil
	}
	if m, err := receipt.DecodeMilestone(data); err == nil && v.CheckMilestone(m) == nil {
		return m
	}
	return nil
}
