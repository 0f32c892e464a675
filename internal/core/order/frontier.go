package order

import (
	"encoding/binary"

	"quorate/internal/base/codec"
)

// Block returns the block that ref names, or nil unless the signer holds it with its history.
func (d *dag) Block(ref Ref) *Block {
	if v := d.blocks[ref]; v != nil && v.complete {
		return v.Block
	}
	return nil
}

// Trail returns some of the history of an old block that no quorum supported, children first. Liars can have
// one honest signer build on hundreds of such blocks in a row, and its peers would fetch them one by one.
func (d *dag) Trail(ref Ref) (trail []*Block) {
	unsupported := func(v *vertex) bool { return v != nil && v.complete && v.certifiers == 0 && v.Round+usualLag < d.top }
	d.visit++
	for queue := []*vertex{d.blocks[ref]}; len(queue) > 0 && unsupported(queue[0]) && len(trail) < MaxFetch; queue = queue[1:] {
		for _, parent := range queue[0].Parents {
			if p := d.blocks[parent]; unsupported(p) && p.visit != d.visit {
				p.visit, queue, trail = d.visit, append(queue, p), append(trail, p.Block)
			}
		}
	}
	return trail
}

// Since returns the first block of each place from round from on, in whole rounds. It stops past
// maxBytes, but not before two rounds, so that a peer whose top is from always gets further.
func (d *dag) Since(from uint64, maxBytes int) []*Block {
	var blocks []*Block
	if from < d.Oldest() {
		return nil
	}
	for r := from; r <= d.top+1 && (maxBytes > 0 || r < from+2); r++ {
		for _, v := range d.peek(r).vertices {
			blocks = append(blocks, v.Block)
			maxBytes -= len(v.Bytes) + v.stowedSize
		}
	}
	return blocks
}

// Frontier sums up how far a signer has got.
type Frontier struct {
	Next    uint64 // its first undecided round
	Top     uint64 // its highest round with a quorum
	Authors [2]Set // whose blocks it holds in rounds Top and Top+1
}

// Frontier returns this signer's frontier.
func (d *dag) Frontier() Frontier {
	return Frontier{Next: d.next, Top: d.top, Authors: [2]Set{d.peek(d.top).authors, d.peek(d.top + 1).authors}}
}

// Reach returns the round from which this signer could use a peer's blocks.
func (f Frontier) Reach() uint64 { return max(f.Top, f.Next) }

// Level returns the round after the last that the signer holds a quorum of, or has decided. After a replay or a
// copy, it has got further than the blocks that it holds.
func (f Frontier) Level() uint64 { return max(f.Top+1, f.Next) }

// Lacks reports whether a peer at frontier g holds blocks that would take f further.
func (f Frontier) Lacks(g Frontier) bool {
	return g.Top > f.Top || g.Top == f.Top && (g.Authors[0]&^f.Authors[0]|g.Authors[1]&^f.Authors[1]) != 0
}

// Append appends the encoding of f.
func (f Frontier) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.Next), f.Top)
	return codec.AppendInt(codec.AppendInt(dst, int(f.Authors[0])), int(f.Authors[1]))
}

// ReadFrontier reads what [Frontier.Append] wrote.
func (g *Group) ReadFrontier(r *codec.Reader) Frontier {
	return Frontier{Next: ReadRound(r), Top: ReadRound(r), Authors: [2]Set{g.ReadSet(r), g.ReadSet(r)}}
}
