package order

import "slices"

// shedBefore returns the first epoch whose blocks are still kept. Keeping every block down to the floor
// would take 3 MiB even in a quiet group.
//
// A peer can replay any epoch before the horizon, and then needs no block in its places. But one that is
// only a little behind fetches blocks first, so those stay until every peer has made a later one.
func (d *dag) shedBefore() uint64 {
	horizon := d.horizon()
	near := horizon - min(horizon, keptRounds)
	return max(min(horizon, max(slices.Min(d.latest), near)), keptEpochs) - keptEpochs
}

// shed drops the blocks that were ordered long ago. Those ordered late, or never, go with their round.
func (d *dag) shed() {
	before := d.shedBefore()
	for r := max(before, usualLag) - usualLag; r >= max(d.lowest, 1); r-- {
		row := d.rounds[r]
		if row == nil {
			continue
		}
		if row.slots == nil {
			return // it and all before it are done
		}
		row.slots = nil // no decision looks this far back
		row.vertices = slices.DeleteFunc(row.vertices, func(v *vertex) bool {
			if !row.ordered.Has(v.Author) || row.orderedIn[v.Author] >= before {
				return false
			}
			d.forget(v)
			row.holders[v.Author] = nil
			return true
		})
	}
}

// dropContent leaves the decoded payloads to the epoch alone. Its blocks stay for dozens of rounds
// more, when only their bytes are of use.
func (d *dag) dropContent(e Epoch) {
	for _, b := range e.Blocks {
		if v := d.blocks[b.Ref]; v != nil {
			v.Block = new(*b)
			v.Content = nil
		}
	}
}
