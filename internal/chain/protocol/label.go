package protocol

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// Place is one of a group's addresses.
type Place = bitcoin.Place

// Payer is the treasury whose transaction made a coin. It is zero for the faucet, and if that is not known.
type Payer struct {
	Group    string // the script of its charter's address
	Treasury uint32
	Hops     ledger.Hops // of that transaction
}

// Label says where a deposited coin lies, and where it came from.
type Label struct {
	Place Place
	Payer Payer
}

// Labels has one for each coin of a list. It is nil if all are zero.
type Labels []Label

// At returns the label of coin i.
func (l Labels) At(i int) (label Label) {
	if l != nil {
		label = l[i]
	}
	return label
}

// With adds the label of coin i, which is the next.
func (l Labels) With(i int, label Label) Labels {
	if l == nil && label == (Label{}) {
		return nil
	} else if l == nil {
		l = make(Labels, i, i+1)
	}
	return append(l, label)
}

// Placed reports whether any coin lies at another address than the charter's.
func (l Labels) Placed() bool {
	return slices.ContainsFunc(l, func(label Label) bool { return label.Place != Place{} })
}

// runs yields the start and the end of each run of equal labels.
func (l Labels) runs(yield func(start, end int) bool) {
	for start, end := 0, 0; start < len(l); start = end {
		for end < len(l) && l[end] == l[start] {
			end++
		}
		if !yield(start, end) {
			return
		}
	}
}

func appendLabels(dst []byte, l Labels) []byte {
	var last Payer
	for start, end := range l.runs {
		label := l[start]
		dst = codec.AppendBool(AppendPlace(codec.AppendInt(dst, end-start), label.Place), label.Payer != last)
		if label.Payer != last {
			dst, last = AppendPayer(dst, label.Payer), label.Payer
		}
	}
	return dst
}

func readLabels(r *codec.Reader, coins int) Labels {
	l := make(Labels, 0, coins)
	for label := (Label{}); len(l) < coins && r.Err() == nil; {
		count := r.Int(coins - len(l))
		if label.Place = ReadPlace(r); r.Bool() {
			label.Payer = ReadPayer(r)
		}
		for range count {
			l = append(l, label)
		}
	}
	return l[:coins]
}

// AppendPlace appends a place.
func AppendPlace(dst []byte, p Place) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(p.Treasury)), uint64(p.Index))
}

// ReadPlace reads what AppendPlace wrote.
func ReadPlace(r *codec.Reader) Place { return Place{Treasury: readUint32(r), Index: readUint32(r)} }

// AppendPayer appends a payer.
func AppendPayer(dst []byte, p Payer) []byte {
	return append(codec.AppendUvarint(codec.AppendBytes(dst, p.Group), uint64(p.Treasury)), byte(p.Hops))
}

// ReadPayer reads what AppendPayer wrote.
func ReadPayer(r *codec.Reader) Payer {
	return Payer{string(r.Bytes(ScriptSize)), readUint32(r), ledger.Hops(r.Int(int(ledger.MaxHops)))}
}

func readUint32(r *codec.Reader) uint32 { return uint32(r.Int(math.MaxUint32)) }
