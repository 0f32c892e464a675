package replica

import (
	"errors"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// gapPatience is how long the order must stand still before a signer gives up on its gaps. Meanwhile any peer can
// bring what it lost, or the others can pass that round.
const gapPatience = 3 * time.Second

// keyGaps holds bounds for all the gaps that the logs have had. They outlast the repair, because a signer
// may get past a gap without the blocks that were in it, and the log's own bounds then say nothing of those.
var keyGaps = []byte("\x00replica/gaps")

// gaps bounds what damage has taken from the logs. The key is a level that the signer had: the round of its highest
// block, or the one after its last epoch. The note is the last round in which it signed a block.
//
// Until the signer has made up for the loss, it is not intact and makes no block. After that it signs no round
// again, and testifies to no less than its own blocks and its recoveries rested on. So it is none of the
// group's faults, and any number of signers can do this at once: they need no intact peer for it.
//
// If what it lost is out of reach, and the group can't go on without it, it gives up and recovers as one that has
// lost its log. It may then sign a twin of its lost block, and is a fault until it is sound.
type gaps struct {
	store.Bounds
	integrity Integrity // what the signer was, and will be again

	frontier order.Frontier // as last seen
	stuck    spell          // at that frontier, level with enough intact peers, and needed
}

// madeUp reports whether the signer is back at its level, and has its own last block or is past that round.
func (g *gaps) madeUp(o *order.Orderer) bool {
	return o.Frontier().Level() >= g.Key && o.Abstain(g.Note)
}

// hopeless reports whether the signer should give up on its gaps.
func (g *gaps) hopeless(now time.Time, rc *recovery, o *order.Orderer) bool {
	f := o.Frontier()
	g.stuck.note(now, f == g.frontier && rc.stage == levelling && rc.level(o) && rc.needed(f))
	g.frontier = f
	return g.stuck.exceeds(now, gapPatience)
}

// needed reports whether the group may be waiting for this signer: a round has begun, or too few peers can run one.
func (rc *recovery) needed(f order.Frontier) bool {
	able := 0
	for i := range rc.peerStatuses {
		if s := &rc.peerStatuses[i]; s.Integrity != NotIntact && s.Trouble != unready {
			able++
		}
	}
	return f.Authors[1] != 0 || able < rc.charter.Quorum()
}

// readIntegrity reads the value of keyIntegrity. Release 0.2.0 too takes one with bounds for NotIntact.
func readIntegrity(stored []byte) (Integrity, *gaps) {
	switch len(stored) {
	case 0:
		return NotIntact, nil
	case 1:
		return Integrity(stored[0]), nil
	}
	return NotIntact, &gaps{Bounds: store.DecodeBounds(stored[1:]), integrity: Integrity(stored[0])}
}

// reviewGaps takes over the gaps that the store has found. A signer that was not intact levels as before.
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
	if len(integrity) > 0 && Integrity(integrity[0]) != NotIntact {
		batch.Set(keyIntegrity, bounds.Append(integrity[:1]))
	}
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
