package memstore

import (
	"slices"

	"quorate/internal/base/store"
)

// LoseBlocks leaves the disk as [store.Salvage] does after damage to a run of the [Disk.BoundedBlocks].
func (d *Disk) LoseBlocks(from, to int) error {
	l := d.blocks
	d.mu.Lock()
	bounds := l.marked.Max(store.Bounds{Key: l.bounds.Key})
	l.size -= size(l.records[from:to])
	l.records, l.unsynced, l.markedRecords = slices.Concat(l.records[:from], l.records[to:]), 0, 0
	l.reopen()
	d.mu.Unlock()
	return store.RaiseGaps(d.State, bounds)
}

// BoundedBlocks returns the records of the log of blocks that its bounds hold for.
func (d *Disk) BoundedBlocks() (records [][]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.blocks.records[:d.blocks.markedRecords] {
		records = append(records, r.data)
	}
	return records
}
