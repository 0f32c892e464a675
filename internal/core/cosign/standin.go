package cosign

import (
	"cmp"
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

// cover adds signers and collectors to a batch for those who are gone or cut off, and reports whether there were any.
// Nobody is taken off it.
func (c *Cosigner) cover(s *signingBatch) bool {
	signers, collectors := s.signers, s.collectors
	c.replaceGone(s)
	c.backUpCollector(s)
	added := signers != s.signers || collectors != s.collectors
	s.covered = s.covered || added
	return added
}

// replaceGone takes the next of the signing set in place of those who are gone.
func (c *Cosigner) replaceGone(s *signingBatch) {
	if (s.signers|s.collectors)&c.gone == 0 || s.coveredFor == c.gone {
		return
	}
	s.coveredFor = c.gone
	present := slices.DeleteFunc(slices.Clone(s.set), c.gone.Has)
	s.signers |= present.first(c.Threshold)
	if s.collectors&^c.gone == 0 {
		s.collectors |= present.firstOutside(^c.roster.near(present.first(len(present))))
	}
}

// backUpCollector has all sign a batch whose collectors are cut off. It adds the few signers that are nearest to the
// ledger, and one that is not cut off.
func (c *Cosigner) backUpCollector(s *signingBatch) {
	if s.collectors&^(c.cutOff|c.gone) != 0 {
		return
	}
	present := slices.DeleteFunc(slices.Clone(s.set), c.gone.Has)
	slices.SortStableFunc(present, func(a, b int) int { return cmp.Compare(c.roster.reports[a].Distance, c.roster.reports[b].Distance) })
	s.signers = s.holders
	s.collectors |= present.first(c.Size-c.Threshold+1) | present.firstOutside(c.cutOff)
}
