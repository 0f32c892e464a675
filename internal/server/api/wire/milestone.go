package wire

import (
	"encoding/base64"

	"quorate/internal/core/receipt"
)

const (
	// HeaderMilestone holds the latest [receipt.Milestone] that its sender knows, in base64, or [NoMilestone]. The answer
	// to a call that has it has the signer's.
	HeaderMilestone = "Quorate-Milestone"
	// NoMilestone only asks for the signer's.
	NoMilestone = "none"
	// maxMilestone keeps the header within what common proxies pass on.
	maxMilestone = 7 << 10
)

// FormatMilestone returns the value of [HeaderMilestone]. m may be nil.
func FormatMilestone(m *receipt.Milestone) string {
	if m == nil {
		return NoMilestone
	}
	if value := base64.StdEncoding.EncodeToString(m.Append(nil)); len(value) <= maxMilestone {
		return value
	}
	return NoMilestone
}

// ParseMilestone reads and checks the value of [HeaderMilestone]. It returns nil unless that holds.
func ParseMilestone(value string, v *receipt.Verifier) *receipt.Milestone {
	data, err := base64.StdEncoding.DecodeString(value[:min(len(value), maxMilestone)])
	if err != nil {
		return nil
	}
	if m, err := receipt.DecodeMilestone(data); err == nil && v.CheckMilestone(m) == nil {
		return m
	}
	return nil
}
