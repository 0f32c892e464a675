package group

import (
	"fmt"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// gaps bounds what damage has taken from the logs. The key is a level that the signer had: the round of its highest
// block, or the one after its last epoch. The note is the last round in which it signed a block.
//
// Until the signer has made up for the loss, it is not intact and makes no block. After that it signs no round
// again, and testifies to no less than its own blocks and its recoveries rested on. So it is never one of the
// group's faults, and any number of signers can do this at once: they need no intact peer for it.
type gaps struct {
	store.Bounds
	integrity Integrity // what the signer was, and will be again
}

// madeUp reports whether the signer is back at its level, and has its own last block or is past that round.
func (g *gaps) madeUp(o *order.Orderer) bool {
	return o.Frontier().Level() >= g.Key && o.Abstain(g.Note)
}

// describe says what the signer still lacks.
func (g *gaps) describe(o *order.Orderer) string {
	lacks := fmt.Sprintf("its own block of round %d, or for the others to pass that round", g.Note)
	if level := o.Frontier().Level(); level < g.Key {
		lacks = fmt.Sprintf("the blocks of rounds %d to %d", level, g.Key-1)
	}
	return "fetching what its damaged logs held: it waits for " + lacks
}

// readIntegrity reads the value of factIntegrity. One with bounds counts as NotIntact.
func readIntegrity(stored []byte) (Integrity, *gaps) {
	switch len(stored) {
	case 0:
		return NotIntact, nil
	case 1:
		return Integrity(stored[0]), nil
	}
	return NotIntact, &gaps{store.DecodeBounds(stored[1:]), Integrity(stored[0])}
}

// notIntact returns the value of factIntegrity for a signer that has forgotten more than any gaps bound. Those stay:
// levelling lets it sign again only the rounds of which it knows nothing.
func notIntact(pending *gaps) []byte {
	if pending == nil {
		return []byte{byte(NotIntact)}
	}
	return pending.Append([]byte{byte(NotIntact)})
}

// reviewLosses takes over what the store has found the logs to lack.
//
// A signer that may have forgotten what it signed is not intact until it is level again, like one that has just
// copied a state. It still makes up for any gaps first.
func reviewLosses(facts store.Facts) error {
	changes := store.Changes{store.Gaps: nil, store.Forgot: nil}
	integrity, pending := readIntegrity(facts.Get(factIntegrity))
	if found := facts.Get(store.Gaps); found != nil {
		if pending == nil {
			pending = &gaps{integrity: integrity}
		}
		pending.Bounds = pending.Max(store.DecodeBounds(found)).Max(store.DecodeBounds(facts.Get(factGaps)))
		changes[factGaps], changes[factIntegrity] = pending.Append(nil), pending.Append([]byte{byte(pending.integrity)})
	}
	if facts.Get(store.Forgot) != nil {
		changes[factIntegrity] = notIntact(pending)
	}
	return facts.Put(changes)
}

// Genuine reports whether a record is a block as a peer could have sent it, for [store.Options].
func (p *Parser) Genuine(round uint64, record []byte) bool {
	if !order.IsBlock(record) {
		return false
	}
	m, err := p.Parse(record)
	return err == nil && m.(*order.Block).Round == round
}

// BlocksOf returns a test of whether a stored block is a member's own, for [store.Options].
func (p *Parser) BlocksOf(member int) func(record []byte) bool {
	return func(record []byte) bool {
		b, err := p.Group.Decode(record)
		return err == nil && b.Author == member
	}
}
