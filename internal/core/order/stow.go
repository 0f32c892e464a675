package order

// A liar can skip hundreds of rounds and then fill them with the largest blocks, or with their twins. The
// order may need them all, so they can't be refused. It keeps only their references in memory, and has the
// caller put the rest on its disk. That begins once one author's unordered blocks take a budget's worth of
// memory, whoever's budgets they are on.

// stowage is the blocks that the caller must put on its disk, and remove from there.
type stowage struct {
	resident []int  // by author: the memory that its unordered blocks take
	stows    uint64 // so far
	stowing  []Stow
	unstowed []uint64
}

// Stow is a whole block, and the key under which to keep it. No key is used twice.
type Stow struct {
	Key uint64
	*Block
}

// Stowing returns the blocks that were stowed since the last call.
func (o *Orderer) Stowing() (stowing []Stow) {
	stowing, o.stowing = o.stowing, nil
	return stowing
}

// Unstowed returns the keys that the orderer has forgotten since the last call. Blocks that it has
// handed out before may still have them.
func (o *Orderer) Unstowed() (keys []uint64) {
	keys, o.unstowed = o.unstowed, nil
	return keys
}

// house keeps a new block in memory, or stows it. Small ones are bounded by their number.
func (o *Orderer) house(v *vertex) {
	if v.Author != o.self && v.weight() > minCharge/8 && o.resident[v.Author]+v.weight() > budget {
		o.stow(v)
	} else if !o.Settled(v.Ref) || v.charge > 0 { // a place that is not closed still takes twins
		v.resident = v.weight()
		o.resident[v.Author] += v.resident
	}
}

// vacate stops counting a block that is settled or forgotten.
func (o *Orderer) vacate(v *vertex) {
	o.resident[v.Author] -= v.resident
	v.resident = 0
	if v.gone && v.stowed() {
		o.unstowed = append(o.unstowed, v.Stowed)
	}
}

// stow leaves v with a block that weighs as much, and holds nothing.
func (o *Orderer) stow(v *vertex) {
	o.stows++
	o.stowing = append(o.stowing, Stow{o.stows, v.Block})
	v.Block = &Block{
		Ref: v.Ref, Format: v.Format, Parents: v.Parents, Urgent: v.Urgent, Decoded: v.weight(), Stowed: o.stows, stowedSize: len(v.Payload),
	}
}

func (b *Block) payloadSize() int { return len(b.Payload) + b.stowedSize }

func (b *Block) stowed() bool { return b.Stowed != 0 }
