package order

import (
	"slices"
	"time"

	"quorate/internal/base/codec"
)

// It takes distant signers about eight rounds to measure and agree on a cohort, and meanwhile most slots wait for an anchor.
// So a signer keeps the figures across a restart. Like the soundings themselves, they bear only on timing.
//
// The members' records go with them. A signer that had forgotten who is on probation would support one that its peers
// leave out, and with six up that puts a slot in dispute in every round.

// Distances returns what [Orderer.RecallDistances] takes, or nil unless the signers are far apart.
func (o *Orderer) Distances() (stored []byte) {
	if o.sounder.pick(Everyone(o.group.size()), o.group.Quorum).members == 0 {
		return nil
	}
	for _, survey := range o.sounder.surveys {
		stored = Sounding{Survey: survey}.Append(stored)
	}
	return o.pacer.cohorts.appendRecords(stored)
}

// RecallDistances comes before the first sounding. It ignores what it can't read.
func (o *Orderer) RecallDistances(stored []byte) {
	r, surveys := codec.NewReader(stored), make([]Survey, o.group.size())
	for signer := range surveys {
		surveys[signer] = o.group.ReadSounding(r).Survey
	}
	records, from := o.pacer.cohorts.readRecords(r)
	if r.Close() != nil {
		return
	}
	o.pacer.cohorts.records, o.pacer.cohorts.from = records, from
	s, own := o.sounder, surveys[o.self]
	s.surveys, s.announced, s.changes = surveys, slices.Clone(surveys), s.changes+1
	s.measured, s.write = Survey{Write: own.Write, Trips: slices.Clone(own.Trips)}, own.Write
	for peer, trip := range own.Trips {
		if trip > 0 { // it counts as a sample, since the first ones are taken by busy signers
			s.peers[peer].trips = []time.Duration{trip}
		}
	}
}
