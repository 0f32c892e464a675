package order

import (
	"slices"
	"time"
)

// A group that is restored from backups signs its rounds a second time, and one of its disks may still be running when
// the newer ones are put back. Its blocks become complete as soon as their parents' places are closed, since nobody asks
// for those. With a twin by every member in each round, they would split the order.
//
// They give themselves away by their references. Two quorums share an honest signer, so the parents of an honest block
// never differ from the signer's own blocks of that round in as many places as two quorums share. A block whose parents
// do is foreign. It counts as a twin even where it is the first in its place, and so then does all that builds on it.
//
// It can't be refused: a liar can make such references up, and a signer that lacks the round can't tell, and builds on
// the block. Like any twin it is therefore accepted as the ancestor of a block that is none.
//
// But nobody can make up the parents themselves. If the signer holds them, more members have signed twice than a sound
// group has faults, and it drops the block. So of another history only the lowest blocks get in, whose parents' places
// are closed. Those are evidence about no open slot.

// noteForeign reports whether v seems to be of another history than the signer's. That may show only once its parents have come.
func (d *dag) noteForeign(v *vertex) bool {
	if !d.strays(v, func(Ref) bool { return true }) {
		return false
	}
	if v.Round >= d.foreigners[v.Author].Round {
		d.foreigners[v.Author] = v.Ref
	}
	return true
}

// provedForeign is like noteForeign, but counts only parents that the signer holds, with their authors' signatures.
func (d *dag) provedForeign(v *vertex) bool {
	return v.sender != d.self && d.strays(v, func(ref Ref) bool { return d.blocks[ref] != nil }) && d.noteForeign(v)
}

// strays reports whether as many of v's parents count and differ as two quorums share.
func (d *dag) strays(v *vertex, counts func(Ref) bool) bool {
	row, differing := d.peek(v.Round-1), 0
	if v.stored || row.holders == nil {
		return false
	}
	d.steps += len(v.Parents)
	for _, ref := range v.Parents {
		if ref.Round == v.Round-1 && d.differs(row, ref) && counts(ref) {
			differing++
		}
	}
	return differing >= d.group.Quorum-d.group.absentees()
}

// differs reports whether ref is a twin, or another block than the first of its place.
func (d *dag) differs(row *round, ref Ref) bool {
	if first := row.holders[ref.Author]; first != nil && row.authors.Has(ref.Author) {
		return first.Ref != ref
	}
	v := d.blocks[ref]
	return v != nil && v.twin
}

// Foreign reports whether ref is its author's latest block of another history than the signer's.
func (d *dag) Foreign(ref Ref) bool { return ref.Round > 0 && d.foreigners[ref.Author] == ref }

// acceptTwin accepts a twin that is needed. A foreign one takes its place if that is still empty.
func (o *Orderer) acceptTwin(now time.Time, v *vertex) {
	if o.peek(v.Round).authors.Has(v.Author) {
		o.accept(now, v)
		return
	}
	o.steps += len(o.twinStore.spare)
	o.twinStore.spare, v.twin = slices.DeleteFunc(o.twinStore.spare, func(u *vertex) bool { return u == v }), false
	o.acceptFirst(now, v)
}
