package order

import (
	"encoding/binary"

	"quorate/internal/base/codec"
)

// Progress is the state of the order between two epochs. It is the same at every signer.
type Progress struct {
	Next    uint64 // the first undecided round
	Ordered []Set  // the authors ordered in each round just before Next, down to the floor
}

// Genesis is the progress of a new group.
func Genesis() Progress { return Progress{Next: 1} }

// Oldest returns the lowest round whose blocks a signer needs on its disk, to start from p.
func (p Progress) Oldest() uint64 {
	floor := p.Next - uint64(len(p.Ordered))
	return max(floor, keptRounds+1) - keptRounds
}

// Append appends the encoding of p.
func (p Progress) Append(dst []byte) []byte {
	dst = codec.AppendInt(binary.AppendUvarint(dst, p.Next), len(p.Ordered))
	for _, s := range p.Ordered {
		dst = codec.AppendInt(dst, int(s))
	}
	return dst
}

// ReadSet reads a set that was written with codec.AppendInt.
func (g *Group) ReadSet(r *codec.Reader) Set { return Set(r.Int(int(Everyone(g.size())))) }

// ReadProgress reads what [Progress.Append] wrote.
func (g *Group) ReadProgress(r *codec.Reader) Progress {
	p := Progress{Next: ReadRound(r)}
	p.Ordered = make([]Set, r.Count(int(min(g.Depth, p.Next)), 1))
	for i := range p.Ordered {
		p.Ordered[i] = g.ReadSet(r)
	}
	return p
}

// Progress returns where the order stands.
func (d *dag) Progress() Progress {
	p := Progress{Next: d.next}
	for r := d.Floor(); r < d.next; r++ {
		p.Ordered = append(p.Ordered, d.peek(r).ordered)
	}
	return p
}
