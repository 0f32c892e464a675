package order

import (
	"quorate/internal/base/invariant"
)

// A liar can skip hundreds of rounds and then fill them with the largest blocks, or with their twins. The
// order may need them all, so they can't be refused. It keeps only their references in memory, and has the
// caller put the rest on its disk. That begins once one author's unordered blocks take a budget's worth of
// memory, whoever's budgets they are on.

// stowage is the blocks that the caller must put on its disk, and remove from there.
//
// Invariant: an author's resident memory is the sum of its blocks'. The signer's own are never stowed.
type stowage struct {
	self     int
	resident []int  // by author: the memory that its unordered blocks take
	stows    uint64 // so far
	stowing  []Stow
	unstowed []uint64
}

func newStowage(g *Group, self int) *stowage {
	return &stowage{self: self, resident: make([]int, g.size())}
}

// Stow is a whole block, and the key under which to keep it. No key is used twice.
type Stow struct {
	Key uint64
	*Block
}

func (s *stowage) Stowing() (stowing []Stow) {
	stowing, s.stowing = s.stowing, nil
	return stowing
}

func (s *stowage) Unstowed() (keys []uint64) {
	keys, s.unstowed = s.unstowed, nil
	return keys
}

// house keeps a new block in memory, or stows it. Small ones are bounded by their number.
func (s *stowage) house(v *vertex, settled bool) {
	if v.Author != s.self && v.weight() > minCharge/8 && s.resident[v.Author]+v.weight() > budget {
		s.stow(v)
	} else if !settled || v.charge > 0 { // a place that is not closed still takes twins
		v.resident = v.weight()
		s.resident[v.Author] += v.resident
	}
}

// vacate stops counting a block that is settled or forgotten.
func (s *stowage) vacate(v *vertex) {
	s.resident[v.Author] -= v.resident
	v.resident = 0
	invariant.Assert(s.resident[v.Author] >= 0, "an author gets back only the memory that its blocks took")
	if v.gone && v.stowed() {
		s.unstowed = append(s.unstowed, v.Stowed)
	}
}

// stow leaves v with a block that weighs as much, and holds nothing.
func (s *stowage) stow(v *vertex) {
	s.stows++
	s.stowing = append(s.stowing, Stow{s.stows, v.Block})
	v.Block = &Block{
		Ref: v.Ref, Format: v.Format, Parents: v.Parents, Urgent: v.Urgent, Decoded: v.weight(), Stowed: s.stows, stowedSize: len(v.Payload),
	}
}

func (b *Block) payloadSize() int { return len(b.Payload) + b.stowedSize }

func (b *Block) stowed() bool { return b.Stowed != 0 }
