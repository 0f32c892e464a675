package group

import (
	"encoding/binary"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// The blocks that the order has stowed are under these keys. None of them outlasts a start:
// the accepted ones are in the log as well.
const stowedPrefix, stowedEnd = "\x00replica/cellar/", "\x00replica/cellar0"

func stowedKey(key uint64) []byte { return binary.BigEndian.AppendUint64([]byte(stowedPrefix), key) }

// stowedBlocks keeps on the disk the blocks that the order has no memory for.
type stowedBlocks struct {
	*env
	order *order.Orderer
}

func (s *stowedBlocks) clear() bool {
	var batch store.Batch
	batch.DeleteRange([]byte(stowedPrefix), []byte(stowedEnd))
	return s.OK(s.disk.State.Write(&batch))
}

func (s *stowedBlocks) stow() {
	for _, b := range s.order.Stowing() {
		s.set(stowedKey(b.Key), b.Bytes)
	}
}

// tidy removes the blocks that the order has forgotten. The caller must hold no stowed block.
func (s *stowedBlocks) tidy() {
	s.stow()
	var batch store.Batch
	for _, key := range s.order.Unstowed() {
		batch.Delete(stowedKey(key))
	}
	if batch.Len() > 0 && s.err == nil {
		s.OK(s.disk.State.Write(&batch))
	}
}

// whole returns b with all that it holds. It reports false if the member has failed.
func (s *stowedBlocks) whole(b *order.Block) (*order.Block, bool) {
	if b.Stowed == 0 || s.err != nil {
		return b, s.err == nil
	}
	s.stow()
	whole, err := s.parser.decodeBlock(s.get(stowedKey(b.Stowed)))
	if !s.OK(corrupt("a stowed block", err)) {
		return nil, false
	}
	invariant.Assert(whole.Ref == b.Ref, "a stowed block's key is used once")
	return whole, true
}

// fillIn makes all of an epoch's blocks whole, and reports whether it could.
func (s *stowedBlocks) fillIn(e order.Epoch) bool {
	for i, b := range e.Blocks {
		e.Blocks[i], _ = s.whole(b)
	}
	return s.err == nil
}
