package bitcoin

import (
	"bytes"
	"errors"

	"quorate/internal/base/codec"
)

// witnessMarker follows the version in a transaction that has a witness (BIP 144).
var witnessMarker = []byte{0, 1}

// MaxTxBytes bounds the wire format of a transaction within [MaxVSize].
const MaxTxBytes = 4 * MaxVSize

// Tx is a parsed transaction. Its slices alias the bytes that it was parsed from.
type Tx struct {
	// The wire format doesn't say what the inputs are worth, so their amounts are zero until the
	// caller looks them up. Sequences and InputScripts are as short as they can be.
	Body
	TxID  TxID
	VSize int

	witness []byte
}

// ParseTx reads any valid transaction, with or without its witness. It allocates in proportion to the bytes
// that it is given, whatever counts they claim, so it is safe on a stranger's input.
func ParseTx(raw []byte) (*Tx, error) {
	r, tx := codec.NewReader(raw), &Tx{}
	tx.Version = readUint32(r)
	hasWitness := bytes.HasPrefix(r.Peek(), witnessMarker)
	if hasWitness {
		r.Take(len(witnessMarker))
	}
	tx.readInputs(r)
	tx.Outputs = readOutputs(r)
	discounted := 0
	if hasWitness {
		tx.witness = takeWitness(r, len(tx.Inputs))
		discounted = len(witnessMarker) + len(tx.witness)
	}
	tx.LockTime = readUint32(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	tx.TxID, tx.VSize = tx.ID(), vsize(len(raw)-discounted, discounted)
	return tx, nil
}

func (b *Body) readInputs(r *codec.Reader) {
	b.Inputs = make([]Coin, readCount(r, inputSize))
	if len(b.Inputs) == 0 {
		r.Fail("there are no inputs")
	}
	for i := range b.Inputs {
		r.Fill(b.Inputs[i].TxID[:])
		b.Inputs[i].Index = readUint32(r)
		if script := r.Take(readCount(r, 1)); len(script) > 0 {
			b.InputScripts = append(padded(b.InputScripts, i, nil), script)
		}
		if sequence := readUint32(r); sequence != finalSequence {
			b.Sequences = append(padded(b.Sequences, i, finalSequence), sequence)
		}
	}
}

func padded[T any](list []T, length int, with T) []T {
	for len(list) < length {
		list = append(list, with)
	}
	return list
}

// takeWitness returns the inputs' stacks, undecoded.
func takeWitness(r *codec.Reader, inputs int) []byte {
	start, items := r.Peek(), 0
	for range inputs {
		for range readCount(r, 1) {
			r.Take(readCount(r, 1))
			items++
		}
	}
	if items == 0 {
		r.Fail("the witness is marked, but empty")
	}
	return start[:len(start)-r.Len()]
}

func readOutputs(r *codec.Reader) []Output {
	outputs := make([]Output, readCount(r, outputSize(nil)))
	if len(outputs) == 0 {
		r.Fail("there are no outputs")
	}
	for i := range outputs {
		var b [8]byte
		r.Fill(b[:])
		amount := le.Uint64(b[:])
		if amount > uint64(MaxAmount) {
			r.Fail("the amount of output %d is out of range", i)
		}
		outputs[i] = Output{Amount: Amount(amount), Script: r.Take(readCount(r, 1))}
	}
	return outputs
}

// Witness is what unlocks the inputs of a transaction that spends from multisig addresses.
type Witness struct {
	Scripts [][]byte // of each input
	// Signatures holds the same number for each input, input after input, each in script order.
	Signatures []Signature
}

// Witness decodes the transaction's witness. It checks the form, not that the signatures are good.
func (tx *Tx) Witness() (Witness, error) {
	var w Witness
	if len(tx.witness) == 0 {
		return w, errors.New("there is no witness")
	}
	r, perInput := codec.NewReader(tx.witness), 0
	for i := 0; i < len(tx.Inputs) && r.Err() == nil; i++ {
		n := readCount(r, 1) - 2
		if n < 1 || n > MaxKeys || i > 0 && n != perInput || r.Byte() != 0 {
			r.Fail("input %d does not have the witness of a multisig", i)
			break
		}
		if i == 0 {
			perInput, w.Signatures = n, make([]Signature, n*len(tx.Inputs))
		}
		for j := range n {
			if !w.Signatures[i*n+j].parse(r.Take(readCount(r, 1))) {
				r.Fail("signature %d of input %d is not strict DER with SIGHASH_ALL", j, i)
			}
		}
		w.Scripts = append(w.Scripts, r.Take(readCount(r, 1)))
	}
	return w, r.Close()
}

func readUint32(r *codec.Reader) uint32 {
	var b [4]byte
	r.Fill(b[:])
	return le.Uint32(b[:])
}

// readCount reads the length of a list whose items take at least itemSize bytes, in its shortest
// form. Nothing that fits in a block needs the 64-bit form.
func readCount(r *codec.Reader, itemSize int) int {
	first := r.Byte()
	n, least := uint64(first), uint64(0)
	switch first {
	case 0xfd:
		n, least = uint64(r.Byte())|uint64(r.Byte())<<8, 0xfd
	case 0xfe:
		n, least = uint64(readUint32(r)), 1<<16
	}
	if first == 0xff || n < least || n*uint64(itemSize) > uint64(r.Len()) {
		r.Fail("bad length")
		return 0
	}
	return int(n)
}
