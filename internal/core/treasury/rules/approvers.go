package rules

import "quorate/internal/identity/charter"

// Approvers returns the members whose approvals of a change count at a time.
func (b *Book) Approvers(change charter.Change, at int64) []int {
	return b.approvers(change.Digest(), at)
}
