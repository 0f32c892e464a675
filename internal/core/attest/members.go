package attest

// Matched returns the greatest height at which a member has attested the signer's own head.
func (c *Chain[T]) Matched(member int) uint64 {
	if s := c.members[member].matched; s != nil {
		return c.height(s)
	}
	return 0
}
