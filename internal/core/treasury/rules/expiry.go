package rules

// Expires reports whether an approval that counts at one time no longer does at a later one.
func (b *Book) Expires(from, to int64) bool {
	for _, m := range b.members {
		for _, a := range m.approvals {
			if b.counts(m, a, from) && !b.counts(m, a, to) {
				return true
			}
		}
	}
	return false
}
