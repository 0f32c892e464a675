package charter

// An [Amend] ends the group's era. It names no lineup, so the next era has the same members.
//
// Release 0.6.0 refuses a block with a kind of change that it doesn't know, so a liar could use a new kind to split a
// group that is half upgraded. An Amend is therefore written as a [Resume] of the whole group, with amendBit in its
// version. Every program accepts that, and to plan 6 it is a version that never comes. An Amend that names a lineup can
// have a kind of its own, provided that blocks may hold it only in an era which plan 7 has begun.
const amendBit = 1 << 63

// disguised returns the change that stands for c in the binary form.
func (c Change) disguised() Change {
	if c.Action == Amend {
		c.Action, c.Version = Resume, c.Version|amendBit
	}
	return c
}

// undisguised undoes [Change.disguised].
func (c Change) undisguised() Change {
	if c.Action == Resume && c.Treasury == Group && c.Version&amendBit != 0 {
		c.Action, c.Version = Amend, c.Version&^amendBit
	}
	return c
}
