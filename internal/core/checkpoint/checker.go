package checkpoint

import (
	"fmt"

	"quorate/internal/base/store"
)

// Checker compares a snapshot's segments with its manifest, each once. It is for what is derived from pages, and may
// outlast them.
type Checker struct {
	state store.Reader
	sound map[string]bool
}

// NewChecker returns a Checker for a snapshot.
func NewChecker(state store.Reader) *Checker { return &Checker{state, map[string]bool{}} }

// Check returns an error if a key's segment is listed, and is not as listed.
func (c *Checker) Check(key []byte) error {
	id, replicated := SegmentID(key)
	if !replicated || c.sound[id] {
		return nil
	}
	listed, err := Listed(c.state, id)
	harm := Unharmed
	if err == nil && listed.Size > 0 {
		harm, err = inspect(c.state, listed)
	}
	if err == nil && harm != Unharmed {
		err = fmt.Errorf("%w: segment %x", store.ErrCorrupt, id)
	}
	c.sound[id] = err == nil
	return err
}
