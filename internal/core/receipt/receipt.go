package receipt

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/crypto/shalanes"
)

// Format is a receipt's first byte.
type Format byte

// The formats.
const (
	// Unbound names only the treasury's address, which any charter with the same keys has too. It is only read.
	Unbound Format = 1
	// Bound adds each statement's preimage, and with it the charter's fingerprint.
	Bound Format = 2
)

// OnDemand is the height of a link that is in no chain. Signers make one when they are asked for a
// receipt that they no longer hold, over facts that their ordered state has.
const OnDemand = 0

// Seal places a link in its chain, and certifies it.
type Seal struct {
	Chain    Chain
	Height   uint64
	Previous Hash // the chain's hash before the link
	Context  Hash
	Certificate
}

// Head returns the chain's head after the link, if its tree has the given root.
func (s *Seal) Head(root Hash) Head {
	return Head{s.Height, Link(s.Previous, s.Height, Node(root, s.Context))}
}

// Receipt proves some of one link's facts. It doesn't hold them.
type Receipt struct {
	Format Format
	Seal
	Leaves   int   // in the link's tree
	Indexes  []int // of the facts, ascending
	Siblings []Hash
}

// Append appends the encoding of r.
func (r *Receipt) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, byte(r.Format), byte(r.Chain)), r.Height)
	dst = binary.BigEndian.AppendUint32(append(append(dst, r.Previous[:]...), r.Context[:]...), uint32(r.Leaves))
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(r.Indexes)))
	for _, index := range r.Indexes {
		dst = binary.BigEndian.AppendUint32(dst, uint32(index))
	}
	dst = r.Certificate.Append(appendHashes(dst, r.Siblings))
	for i := 0; i < len(r.Statements) && r.Format == Bound; i++ {
		dst = appendText(dst, r.Statements[i].Preimage)
	}
	return dst
}

// Decode undoes [Receipt.Append]. It checks no proof.
func Decode(data []byte) (*Receipt, error) {
	in := codec.NewReader(data)
	format := Format(in.Byte())
	if format != Unbound && format != Bound {
		in.Fail("format %d is unknown", format)
	}
	r := &Receipt{Format: format, Seal: Seal{Chain: Chain(in.Byte()), Height: readNumber(in, 8), Previous: ReadHash(in), Context: ReadHash(in)}}
	r.Leaves = int(readNumber(in, 4))
	for range readCount(in, math.MaxInt32, 4) {
		r.Indexes = append(r.Indexes, int(readNumber(in, 4)))
	}
	r.Siblings, r.Certificate = readHashes(in), ReadCertificate(in)
	for i := 0; i < len(r.Statements) && format == Bound; i++ {
		r.Statements[i].Preimage = string(in.Take(readCount(in, maxPreimage, 1)))
	}
	if r.Chain >= chains {
		in.Fail("chain %d is unknown", r.Chain)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	return r, nil
}

var errPath = errors.New("receipt: its path doesn't fit the facts")

// rebuild returns the root that follows from the facts, which are in the order of Indexes.
func (r *Receipt) rebuild(facts []Fact, learn func(place, Hash)) (root Hash, err error) {
	if len(facts) == 0 || len(facts) != len(r.Indexes) {
		return root, errPath
	}
	for i, index := range r.Indexes {
		if index >= r.Leaves || i > 0 && index <= r.Indexes[i-1] {
			return root, errPath
		}
	}
	shown := make([]Hash, len(facts))
	shalanes.Sum(shown, func(b []byte, i int) []byte { return facts[i].Append(b, r.Chain) })
	root, ok := rebuild(r.Leaves, r.Indexes, shown, r.Siblings, learn)
	if !ok {
		return root, errPath
	}
	return root, nil
}

// Split returns a receipt for each of r's facts alone. The facts must have passed [Verifier.Check].
func (r *Receipt) Split(facts []Fact) []*Receipt {
	nodes := make(map[place]Hash, 2*len(facts)+2*len(r.Siblings))
	if _, err := r.rebuild(facts, func(p place, node Hash) { nodes[p] = node }); err != nil {
		panic(err)
	}
	list := make([]*Receipt, len(facts))
	for i := range list {
		one := &Receipt{Format: r.Format, Seal: r.Seal, Leaves: r.Leaves, Indexes: r.Indexes[i : i+1]}
		one.Siblings = siblings(r.Leaves, one.Indexes, func(p place) Hash { return nodes[p] })
		list[i] = one
	}
	return list
}

// Source is a certified link with its whole tree, from which a signer makes receipts. It never
// changes, so any goroutine may use it.
type Source struct {
	Seal
	Tree Tree
}

// Proof says where a fact stands. The zero value proves nothing.
type Proof struct {
	Source *Source
	Index  int
}

// Complete reports whether p makes a receipt. Statements that came in a stored certificate lack their preimages.
func (p Proof) Complete() bool { return p.Source != nil && p.Source.Bound() }

// Covered is a receipt, and which items of a list it proves, in the order of its facts.
type Covered struct {
	Receipt *Receipt
	Items   []int
}

// Cover returns a receipt for each source among the complete proofs. An item that repeats an earlier one's
// fact is left out.
func Cover(proofs []Proof) []Covered {
	var sources []*Source
	items := map[*Source][]int{}
	for from, to := 0, 0; from < len(proofs); from = to { // neighbours mostly share a source
		s := proofs[from].Source
		for to < len(proofs) && proofs[to].Source == s {
			to++
		}
		if !proofs[from].Complete() {
			continue
		}
		if items[s] == nil {
			sources = append(sources, s)
		}
		list := slices.Grow(items[s], to-from)
		for i := from; i < to; i++ {
			list = append(list, i)
		}
		items[s] = list
	}
	list := make([]Covered, len(sources))
	for i, s := range sources {
		slices.SortStableFunc(items[s], func(a, b int) int { return cmp.Compare(proofs[a].Index, proofs[b].Index) })
		shown := slices.CompactFunc(items[s], func(a, b int) bool { return proofs[a].Index == proofs[b].Index })
		r := &Receipt{Format: Bound, Seal: s.Seal, Leaves: s.Tree.Len(), Indexes: make([]int, len(shown))}
		for j, item := range shown {
			r.Indexes[j] = proofs[item].Index
		}
		r.Siblings = siblings(r.Leaves, r.Indexes, func(p place) Hash { return s.Tree[p.level][p.index] })
		list[i] = Covered{r, shown}
	}
	return list
}
