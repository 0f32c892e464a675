package api

import (
	"regexp"

	"quorate/internal/core/request"
)

const txIDLength = 64

var txIDs = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

// discreet hides the transactions that an explanation names, where they may be another treasury's. Whatever
// holds up the whole group is explained to every caller.
func (c *call) discreet(text string) string {
	if len(text) < txIDLength || c.group == nil || c.oversees() || c.group.Keys().Treasuries() <= 1 {
		return text
	}
	return txIDs.ReplaceAllLiteralString(text, "(shown to operators)")
}

// discreetError is discreet for an error about the group. One that is final is about the call itself.
func (c *call) discreetError(e *request.Error) *request.Error {
	if e.Final() {
		return e
	}
	told := *e
	told.Message = c.discreet(e.Message)
	return &told
}
