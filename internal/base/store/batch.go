package store

import (
	"iter"
	"slices"

	"quorate/internal/base/codec"
)

// Kind says what an [Op] does.
type Kind uint8

// The kinds of change in a batch.
const (
	Set         Kind = iota // Key gets Value
	Delete                  // Key goes
	DeleteRange             // the keys in [Key, Value) go
)

// Op is one change in a batch.
type Op struct {
	Kind       Kind
	Key, Value []byte
}

// Batch is a list of changes that a [KV] applies in order, all or none. The zero value is an
// empty batch. Its methods copy their arguments.
type Batch struct {
	data  []byte
	fills bool
}

// Fills says that the batch is one of many that fill a store in about the order of their keys, and that it replaces no large
// value. That spares the store some upkeep, and changes nothing else.
func (b *Batch) Fills() { b.fills = true }

// Set gives key a value.
func (b *Batch) Set(key, value []byte) { b.add(Set, key, value) }

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.add(Delete, key, nil) }

// DeleteRange removes the keys in [from, to). Unlike in a scan, to is required.
func (b *Batch) DeleteRange(from, to []byte) {
	if len(to) == 0 {
		panic("store: DeleteRange without an end")
	}
	if string(from) < string(to) {
		b.add(DeleteRange, from, to)
	}
}

func (b *Batch) add(kind Kind, key, value []byte) {
	if size := len(b.data) + len(key) + len(value); size > cap(b.data) { // append would take five times the final size
		b.data = slices.Grow(b.data, size)
	}
	b.data = codec.AppendBytes(codec.AppendBytes(append(b.data, byte(kind)), key), value)
}

// Append adds the changes of another batch.
func (b *Batch) Append(other *Batch) { b.data = append(b.data, other.data...) }

// Len returns the size of the batch in bytes.
func (b *Batch) Len() int { return len(b.data) }

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { *b = Batch{data: b.data[:0]} }

// Ops yields the changes in order. Their slices are valid until the batch is reset.
func (b *Batch) Ops() iter.Seq[Op] {
	return func(yield func(Op) bool) {
		b.placedOps(func(_ int, op Op) bool { return yield(op) })
	}
}

// parses reports whether a damaged batch still consists of whole changes.
func (b *Batch) parses() bool {
	r := codec.NewReader(b.data)
	for r.Len() > 0 {
		skipChange(r)
	}
	return r.Close() == nil
}

func skipChange(r *codec.Reader) {
	r.Byte()
	r.Bytes(MaxBatch)
	r.Bytes(MaxBatch)
}

// placedOps yields each change with the offset of its value in the batch.
func (b *Batch) placedOps(yield func(int, Op) bool) {
	for r := codec.NewReader(b.data); r.Len() > 0; {
		op := Op{Kind(r.Byte()), r.Bytes(len(b.data)), r.Bytes(len(b.data))}
		if !yield(len(b.data)-r.Len()-len(op.Value), op) {
			return
		}
	}
}
