package receipt

import (
	"encoding/binary"
	"fmt"
)

// A Seating names one committee of a group. The founders' is zero.
//
// Every statement's preimage names the committee in which its member signed, and a certificate holds only if all
// name the same. A quorum from before a change of members and one from after it may share only liars, so a mixed
// certificate could show what no later read does. Eras that keep the members share a seating.
type Seating struct {
	Era uint64 // the one with which the committee took its seats
	ID  Hash
}

// seatingTag follows the fingerprint in the preimages of every committee but the founders'. Theirs have a block's
// format there, or a zero, or nothing.
const seatingTag = 0xff

// Prefix returns how the committee's preimages begin, in the group with that fingerprint.
func (s Seating) Prefix(charter Hash) []byte {
	if s == (Seating{}) {
		return charter[:]
	}
	return append(binary.BigEndian.AppendUint64(append(charter[:], seatingTag), s.Era), s.ID[:]...)
}

// Seating returns the committee that the statement's preimage names. It checks nothing.
func (s *Statement) Seating() (named Seating) {
	const era, id = len(Hash{}) + 1, len(Hash{}) + 1 + 8
	if p := s.Preimage; len(p) >= id+len(named.ID) && p[era-1] == seatingTag {
		named.Era = binary.BigEndian.Uint64([]byte(p[era:id]))
		copy(named.ID[:], p[id:])
	}
	return named
}

// Seating returns the committee that the first statement names. It checks nothing.
func (c *Certificate) Seating() Seating {
	if len(c.Statements) == 0 {
		return Seating{}
	}
	return c.Statements[0].Seating()
}

// A SeatingError says that a receipt or milestone names another committee than the verifier's. No signature has
// been checked, so it may be a forgery as well.
type SeatingError struct{ Named, Own Seating }

func (e *SeatingError) Error() string {
	if e.Named.Era == e.Own.Era {
		return fmt.Sprintf("receipt: it names other members for era %d", e.Own.Era)
	}
	return fmt.Sprintf("receipt: it names the members since era %d, and not those since era %d", e.Named.Era, e.Own.Era)
}

func (v *Verifier) checkSeating(c *Certificate) error {
	named := c.Seating()
	for i := range c.Statements {
		if s := &c.Statements[i]; s.Seating() != named {
			return fmt.Errorf("receipt: member %d signed it in another committee than the others", s.Member)
		}
	}
	if len(c.Statements) > 0 && named != v.Seating {
		return &SeatingError{named, v.Seating}
	}
	return nil
}
