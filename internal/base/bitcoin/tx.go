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
	// Template holds the inputs and outputs. The wire format doesn't say what the inputs are
	// worth, so their amounts are zero until the caller looks them up.
	Template
	TxID  TxID
	VSize int

	witness []byte
}

// ParseTx reads a transaction, with or without its witness. It accepts only the shape that a
// [Template] has: version 2, and final inputs with empty scripts.
func ParseTx(raw []byte) (*Tx, error) {
	r := codec.NewReader(raw)
	if readUint32(r) != txVersion {
		r.Fail("the version is not %d", txVersion)
	}
	hasWitness := r.Err() == nil && bytes.HasPrefix(raw[4:], witnessMarker)
	if hasWitness {
		r.Take(len(witnessMarker))
	}
	tx := &Tx{}
	tx.Inputs, tx.Outputs = readInputs(r), readOutputs(r)
	if hasWitness {
		tx.witness = r.Take(max(r.Len()-4, 0))
	}
	tx.Tag = readUint32(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	base := baseSize(len(tx.Inputs), tx.Outputs)
	tx.TxID, tx.VSize = tx.ID(), vsize(base, len(raw)-base)
	return tx, nil
}

func readInputs(r *codec.Reader) []Coin {
	inputs := make([]Coin, readCount(r, inputSize))
	if len(inputs) == 0 {
		r.Fail("there are no inputs")
	}
	for i := range inputs {
		r.Fill(inputs[i].TxID[:])
		inputs[i].Index = readUint32(r)
		if r.Byte() != 0 || readUint32(r) != finalSequence {
			r.Fail("input %d has a script, or is not final", i)
		}
	}
	return inputs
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

// Witness is what unlocks the inputs of a transaction that spends from one multisig address.
type Witness struct {
	Script []byte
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
		script := r.Take(readCount(r, 1))
		if i > 0 && !bytes.Equal(script, w.Script) {
			r.Fail("input %d has another witness script than input 0", i)
		}
		w.Script = script
	}
	return w, r.Close()
}

func readUint32(r *codec.Reader) uint32 {
	var b [4]byte
	r.Fill(b[:])
	return le.Uint32(b[:])
}

// readCount reads the length of a list whose items take at least itemSize bytes, in its shortest
// form. Nothing in a transaction of standard size needs more than 16 bits.
func readCount(r *codec.Reader, itemSize int) int {
	first := r.Byte()
	n := int(first)
	if first == 0xfd {
		n = int(r.Byte()) | int(r.Byte())<<8
	}
	if first > 0xfd || first == 0xfd && n < 0xfd || n*itemSize > r.Len() {
		r.Fail("bad length")
		return 0
	}
	return n
}
