package store

// Add makes the change that op describes.
func (b *Batch) Add(op Op) {
	if op.Kind == DeleteRange {
		b.DeleteRange(op.Key, op.Value)
	} else {
		b.add(op.Kind, op.Key, op.Value)
	}
}
