package receipt

import (
	"cmp"
	"errors"
)

// A Milestone proves that the group has had an epoch which recorded a request or changed its rules. It says nothing
// of either, so anyone may keep one, and show it to a group that may have gone back in time.
type Milestone struct {
	Seal
	Root Hash // of the epoch's tree
}

var errNoMilestone = errors.New("receipt: it is no milestone")

// RulesLeaf is the only leaf of an epoch that changed rules and recorded no request. It is the hash of nothing known.
var RulesLeaf = Hash{'r', 'u', 'l', 'e', 's'}

// Milestone returns the milestone of r's epoch, or nil if it has none. The facts must have passed [Verifier.Check].
func (r *Receipt) Milestone(facts []Fact) *Milestone {
	if !r.ofEpoch() {
		return nil
	}
	root, _ := r.rebuild(facts, nil)
	return &Milestone{r.Seal, root}
}

func (r *Receipt) ofEpoch() bool {
	return r.Format == Bound && r.Chain == Outcomes && r.Height != OnDemand
}

// Append appends the encoding of m, which is that of a receipt with no facts, and with the root as its only sibling.
func (m *Milestone) Append(dst []byte) []byte {
	return (&Receipt{Format: Bound, Seal: m.Seal, Siblings: []Hash{m.Root}}).Append(dst)
}

// DecodeMilestone undoes [Milestone.Append]. It checks no proof.
func DecodeMilestone(data []byte) (*Milestone, error) {
	r, err := Decode(data)
	if err != nil {
		return nil, err
	}
	if !r.ofEpoch() || r.Leaves+len(r.Indexes) > 0 || len(r.Siblings) != 1 || r.Siblings[0] == (Hash{}) {
		return nil, errNoMilestone
	}
	return &Milestone{r.Seal, r.Siblings[0]}, nil
}

// CheckMilestone returns nil if members that include an honest one have signed m, under v's charter.
func (v *Verifier) CheckMilestone(m *Milestone) error {
	if err := cmp.Or(v.checkCharter(m.Statements), v.checkSeating(&m.Certificate)); err != nil {
		return err
	}
	return v.CheckCertificate(Outcomes, m.Head(m.Root), &m.Certificate)
}
