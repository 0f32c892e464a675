package bitcoin

import (
	"crypto/sha256"
	"encoding/binary"
)

// MaxVSize is the largest transaction that nodes relay, in vbytes.
const MaxVSize = 100_000

// Every transaction has these fields. The final sequence says that it will not be replaced.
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
	// Tag goes in the place of the lock time, and so into the id. It locks nothing, since every input is final.
	Tag uint32
}

// ID returns the id that the transaction will have, whoever signs it.
func (t *Template) ID() TxID {
	var buf [scratchSize]byte
	return hash256(t.AppendUnsigned(buf[:0]))
}

// AppendUnsigned appends the transaction in wire format, without a witness.
func (t *Template) AppendUnsigned(dst []byte) []byte {
	return le.AppendUint32(t.appendBody(le.AppendUint32(dst, txVersion)), t.Tag)
}

func (t *Template) appendBody(dst []byte) []byte {
	dst = appendCompactSize(dst, len(t.Inputs))
	for i := range t.Inputs {
		dst = le.AppendUint32(append(t.Inputs[i].appendWire(dst), 0), finalSequence)
	}
	return appendOutputs(appendCompactSize(dst, len(t.Outputs)), t.Outputs)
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
