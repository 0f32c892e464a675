package charter

import (
	"encoding/hex"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/identity/requestid"
)

// An [Amend] ends the group's era, and may replace one member and any wallet keys. A [Repeal] calls that off.
//
// Release 0.6.0 refuses a block with a kind of change that it doesn't know, so a liar could use a new kind to split a
// group that is half upgraded. Both are therefore written inside an *envelope*: a [Cancel] with amendBit in its version,
// whose ids spell their content. Every program accepts that, and to plan 6 it is a version that never comes.
//
// Invariant: every program accepts the same blocks. So an envelope that holds anything else stays a Cancel, and only the
// plan objects to an amendment's content.
const (
	amendBit  = 1 << 63
	addressee = "amend"             // in place of a requester's name
	idBytes   = requestid.Max/2 - 1 // in each id, after the byte that keeps the ids ascending
	maxIDs    = 256                 // which that byte can number
)

// Enveloped reports whether an action travels in that envelope. All such are for the whole group.
func (a Action) Enveloped() bool { return a == Amend || a == Repeal || a.OfOldWallets() }

// OfOldWallets reports whether an action moves old coins. To close their wallet is an [Amend].
func (a Action) OfOldWallets() bool { return a == Move }

// Envelope returns the change that stands for c in the binary form, and so what plan 6 takes it for.
func (c Change) Envelope() Change {
	if c.Sealed() {
		return c.seal()
	}
	if !c.Action.Enveloped() {
		return c
	}
	content := []byte{byte(c.Action)}
	switch {
	case c.Replaces != nil:
		content = c.Replaces.Append(content)
	case c.Action == Move:
		content = c.Moves.Append(content)
	}
	s := &Selection{Requester: addressee}
	for part := range slices.Chunk(content, idBytes) {
		s.IDs = append(s.IDs, fmt.Sprintf("%02x%x", len(s.IDs), part))
	}
	return Change{Action: Cancel, Version: c.Version | amendBit, Cancels: s}
}

// opened undoes [Change.Envelope], and returns any other change as it is.
func (c Change) opened() Change {
	if c.Action != Cancel || c.Treasury != 0 || c.Version&amendBit == 0 || c.Cancels == nil || c.Cancels.Requester != addressee {
		return c.unsealed()
	}
	var content []byte
	for _, id := range c.Cancels.IDs {
		part, _ := hex.DecodeString(id) // what fails here fails the comparison below
		content = append(content, part[min(1, len(part)):]...)
	}
	r := codec.NewReader(content)
	inner := Change{Action: Action(r.Byte()), Treasury: Group, Version: c.Version &^ amendBit}
	switch {
	case inner.Action == Amend && r.Len() > 0:
		inner.Replaces = ReadReplacement(r)
	case inner.Action == Move:
		inner.Moves = ReadMoveBudget(r)
	}
	if sealed := inner.Envelope().Cancels; r.Close() != nil || sealed == nil || !slices.Equal(sealed.IDs, c.Cancels.IDs) {
		return c
	}
	return inner
}

func sameSeat(a, b SeatCard) bool { return a.Seat == b.Seat }

// checkEnvelope refuses a change that would be read back as another. An author doesn't decode its own blocks.
func (c Change) checkEnvelope() error {
	switch back := c.Envelope().opened(); {
	case c.Action == Amend && len(c.Envelope().Cancels.IDs) > maxIDs: // they would not ascend, so release 0.6.0 refuses them too
		return fmt.Errorf("the cards take more than %d bytes; change the wallet keys of fewer members at once", maxIDs*idBytes)
	case back.Version != c.Version && (back.Action == c.Action || c.Action == Cancel):
		return fmt.Errorf("the rules have no version %d", c.Version)
	case back.Action != c.Action, c.Replaces != nil && back.Replaces != nil && !slices.EqualFunc(back.Replaces.Cards(), c.Replaces.Cards(), sameSeat):
		return fmt.Errorf("the seat or the card of this %v is malformed", c.Action)
	}
	return nil
}
