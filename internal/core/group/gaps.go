package group

import (
	"errors"
	"fmt"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// keyGaps holds bounds for all the gaps that the logs have had. They outlast the repair, because a signer
// may get past a gap without the blocks that were in it, and the log's own bounds then say nothing of those.
var keyGaps = []byte("\x00replica/gaps")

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

// readIntegrity reads the value of keyIntegrity. One with bounds counts as NotIntact.
func readIntegrity(stored []byte) (Integrity, *gaps) {
	switch len(stored) {
	case 0:
		return NotIntact, nil
	case 1:
		return Integrity(stored[0]), nil
	}
	return NotIntact, &gaps{store.DecodeBounds(stored[1:]), Integrity(stored[0])}
}

// notIntact returns the value of keyIntegrity for a signer that has forgotten more than any gaps bound. Those stay:
// levelling lets it sign again only the rounds of which it knows nothing.
func notIntact(pending *gaps) []byte {
	if pending == nil {
		return []byte{byte(NotIntact)}
	}
	return pending.Append([]byte{byte(NotIntact)})
}

// loseIntegrity adds that to a batch.
func loseIntegrity(disk store.Reader, batch *store.Batch) error {
	stored, err := disk.Get(keyIntegrity)
	_, pending := readIntegrity(stored)
	batch.Set(keyIntegrity, notIntact(pending))
	return err
}

// reviewGaps takes over the gaps that the store has found. A signer that was not intact makes up for them too, and then levels.
func reviewGaps(disk store.KV) error {
	found, err := disk.Get([]byte(store.KeyGaps))
	if err != nil || found == nil {
		return err
	}
	earlier, earlierErr := disk.Get(keyGaps)
	integrity, err := disk.Get(keyIntegrity)
	if err := errors.Join(earlierErr, err); err != nil {
		return err
	}
	var batch store.Batch
	bounds := store.DecodeBounds(found).Max(store.DecodeBounds(earlier))
	if _, pending := readIntegrity(integrity); pending != nil { // a damaged index may have lost the other key
		bounds = bounds.Max(pending.Bounds)
	}
	batch.Set(keyGaps, bounds.Append(nil))
	if len(integrity) == 0 {
		integrity = notIntact(nil)
	}
	batch.Set(keyIntegrity, bounds.Append(integrity[:1]))
	batch.Delete([]byte(store.KeyGaps))
	return disk.Write(&batch)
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
