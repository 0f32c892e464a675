package replica

import (
	"encoding/binary"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// The cellar holds the blocks that the order has stowed, under these keys. Nothing in it outlasts a start:
// the accepted ones are in the log as well.
const cellarPrefix, cellarEnd = "\x00replica/cellar/", "\x00replica/cellar0"

func cellarKey(key uint64) []byte { return binary.BigEndian.AppendUint64([]byte(cellarPrefix), key) }

func (r *Replica) emptyCellar() bool {
	var batch store.Batch
	batch.DeleteRange([]byte(cellarPrefix), []byte(cellarEnd))
	return r.ok(r.disk.State.Write(&batch))
}

func (r *Replica) stow() {
	for _, s := range r.order.Stowing() {
		r.set(cellarKey(s.Key), s.Bytes)
	}
}

// tidyCellar removes the blocks that the order has forgotten. The caller must hold no stowed block.
func (r *Replica) tidyCellar() {
	r.stow()
	var batch store.Batch
	for _, key := range r.order.Unstowed() {
		batch.Delete(cellarKey(key))
	}
	if batch.Len() > 0 && r.err == nil {
		r.ok(r.disk.State.Write(&batch))
	}
}

// whole returns b with all that it holds. It reports false if the replica has failed.
func (r *Replica) whole(b *order.Block) (*order.Block, bool) {
	if b.Stowed == 0 || r.err != nil {
		return b, r.err == nil
	}
	r.stow()
	whole, err := r.parser.decodeBlock(r.get(cellarKey(b.Stowed)))
	if !r.ok(corrupt("a stowed block", err)) {
		return nil, false
	}
	assert(whole.Ref == b.Ref, "a key of the cellar is used once")
	return whole, true
}

// fillIn makes all of an epoch's blocks whole, and reports whether it could.
func (r *Replica) fillIn(e order.Epoch) bool {
	for i, b := range e.Blocks {
		e.Blocks[i], _ = r.whole(b)
	}
	return r.err == nil
}
