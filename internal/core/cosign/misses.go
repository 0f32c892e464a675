package cosign

// Misses returns for how many batches in a row this signer has been the first collector, and has had no share from
// a peer that was to sign. A late share ends the run, and so does an empty list of them, by which
// a peer says that it owes none. Only explanations rest on it.
func (c *Cosigner) Misses(peer int) int { return c.misses[peer] }

// Forgive ends a peer's run of misses.
func (c *Cosigner) Forgive(peer int) { c.misses[peer] = 0 }

// countMisses takes a batch whose last entry has just been settled. Any further collector may have been
// added by this signer alone, which its peers can't know.
func (c *Cosigner) countMisses(s *signingBatch, last *entry) {
	if s.opened.IsZero() || s.set[0] != c.Self {
		return
	}
	for peer := range (s.signers &^ last.have).Without(c.Self).All() {
		c.misses[peer]++
	}
}
