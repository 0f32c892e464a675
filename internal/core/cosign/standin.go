package cosign

import (
	"slices"
	"time"

	"quorate/internal/core/order"
)

// SetSilent names the peers whose blocks this signer has had to go on without. That shows a death or a
// freeze many rounds before the roster does, but also a mere hiccup, and signers may differ on it.
func (c *Cosigner) SetSilent(peers order.Set) { c.silent = peers }

// Gone returns the signers that had stand-ins at the last [Cosigner.Advance].
func (c *Cosigner) Gone() order.Set { return c.gone }

// whoIsGone returns the signers that need stand-ins. Silence counts only while this signer has time to
// spare: where all are behind, the hiccups of each would add to the others' work.
func (c *Cosigner) whoIsGone(now time.Time, roundTime time.Duration) order.Set {
	if c.Backlog(now) < roundTime {
		return c.roster.Absent() | c.silent
	}
	return c.roster.Absent()
}

// cover gives a batch the next of its signing set in place of those who are gone, and reports whether that
// added anyone. Nobody is taken off it.
func (c *Cosigner) cover(s *signingBatch) bool {
	if (s.signers|s.collectors)&c.gone == 0 || s.coveredFor == c.gone {
		return false
	}
	s.coveredFor = c.gone
	present := slices.DeleteFunc(slices.Clone(s.set), c.gone.Has)
	signers, collectors := s.signers|present.first(c.Threshold), s.collectors
	if collectors&^c.gone == 0 {
		collectors |= present.firstOutside(^c.roster.near(present.first(len(present))))
	}
	added := signers != s.signers || collectors != s.collectors
	s.signers, s.collectors, s.covered = signers, collectors, s.covered || added
	return added
}
