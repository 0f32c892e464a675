package bitcoin

import (
	"crypto/sha256"
	"encoding/binary"
)

// MaxVSize is the largest transaction that nodes relay, in vbytes.
const MaxVSize = 100_000

// Every template has these fields. All inputs but the first have the final sequence.
const (
	txVersion     = 2
	finalSequence = 0xffffffff
	sigHashAll    = 1

	inputSize = 32 + 4 + 1 + 4 // outpoint, empty script, sequence
)

// scratchSize is a stack buffer's size. It holds the encodings of the usual small transaction.
const scratchSize = 512

var le = binary.LittleEndian

// Template is an unsigned transaction. It must not change once it is made.
type Template struct {
	Inputs  []Coin
	Outputs []Output
	// Sequence is that of the first input, or 0 if that is final like the others.
	Sequence uint32
	LockTime uint32
	// Treasury is the one whose coins it spends.
	Treasury uint32
}

// body spells out the fields that a template leaves unsaid.
func (t *Template) body() Body {
	b := Body{Version: txVersion, Inputs: t.Inputs, Outputs: t.Outputs, LockTime: t.LockTime}
	if t.Sequence != 0 {
		b.Sequences = []uint32{t.Sequence}
	}
	return b
}

// ID returns the id that the transaction will have, whoever signs it.
func (t *Template) ID() TxID {
	b := t.body()
	return b.ID()
}

// AppendUnsigned appends the transaction in wire format, without a witness.
func (t *Template) AppendUnsigned(dst []byte) []byte {
	b := t.body()
	return b.AppendUnsigned(dst)
}

// Body is all of a transaction but its witness, which is what its id covers.
type Body struct {
	Version uint32
	Inputs  []Coin
	// Sequences and InputScripts belong to the first inputs. Any further ones are final, and have no script.
	Sequences    []uint32
	InputScripts [][]byte
	Outputs      []Output
	LockTime     uint32
}

func (b *Body) body() Body { return *b }

// Sequence returns the sequence of input i.
func (b *Body) Sequence(i int) uint32 {
	if i < len(b.Sequences) {
		return b.Sequences[i]
	}
	return finalSequence
}

// ID returns the transaction's id.
func (b *Body) ID() TxID {
	var buf [scratchSize]byte
	return hash256(b.AppendUnsigned(buf[:0]))
}

// AppendUnsigned appends the transaction in wire format, without a witness.
func (b *Body) AppendUnsigned(dst []byte) []byte {
	return le.AppendUint32(b.appendLists(le.AppendUint32(dst, b.Version)), b.LockTime)
}

// appendLists appends the inputs and the outputs.
func (b *Body) appendLists(dst []byte) []byte {
	dst = appendCompactSize(dst, len(b.Inputs))
	for i := range b.Inputs {
		var script []byte
		if i < len(b.InputScripts) {
			script = b.InputScripts[i]
		}
		dst = le.AppendUint32(appendPrefixed(b.Inputs[i].appendWire(dst), script), b.Sequence(i))
	}
	return appendOutputs(appendCompactSize(dst, len(b.Outputs)), b.Outputs)
}

func (o *Outpoint) appendWire(dst []byte) []byte {
	return le.AppendUint32(append(dst, o.TxID[:]...), o.Index)
}

func appendOutputs(dst []byte, outputs []Output) []byte {
	for _, o := range outputs {
		dst = appendPrefixed(le.AppendUint64(dst, uint64(o.Amount)), o.Script)
	}
	return dst
}

func appendPrefixed(dst, b []byte) []byte { return append(appendCompactSize(dst, len(b)), b...) }

func appendCompactSize(dst []byte, n int) []byte {
	switch {
	case n < 0xfd:
		return append(dst, byte(n))
	case n <= 0xffff:
		return le.AppendUint16(append(dst, 0xfd), uint16(n))
	default:
		return le.AppendUint32(append(dst, 0xfe), uint32(n))
	}
}

// CompactSize returns how many bytes a count takes in a transaction.
func CompactSize(n int) int {
	var buf [5]byte
	return len(appendCompactSize(buf[:0], n))
}

func outputSize(script []byte) int { return 8 + CompactSize(len(script)) + len(script) }

// baseSize returns the size of a transaction without its witness.
func baseSize(inputs int, outputs []Output) int {
	size := 4 + CompactSize(inputs) + inputs*inputSize + CompactSize(len(outputs)) + 4
	for _, o := range outputs {
		size += outputSize(o.Script)
	}
	return size
}

// vsize counts a byte of witness as a quarter, and rounds up (BIP 141).
func vsize(base, witness int) int { return base + (witness+3)/4 }

func hash256(b []byte) [32]byte {
	h := sha256.Sum256(b)
	return sha256.Sum256(h[:])
}
