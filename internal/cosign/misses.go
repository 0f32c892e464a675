package cosign

// Misses returns for how many slices in a row this signer has been a collector, and has had no share from
// a peer that was to sign. A late share ends the run. Only explanations rest on it.
func (c *Cosigner) Misses(peer int) int { return c.misses[peer] }

// Forgive ends a peer's run of misses.
func (c *Cosigner) Forgive(peer int) { c.misses[peer] = 0 }

// countMisses takes a slice whose last entry has just been settled.
func (c *Cosigner) countMisses(s *slice, last *entry) {
	if s.opened.IsZero() || !s.collectors.Has(c.Self) {
		return
	}
	for peer := range (s.signers &^ last.have).Without(c.Self).All() {
		c.misses[peer]++
	}
}
