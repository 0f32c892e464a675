package bitcoin

import (
	"bytes"

	"quorate/internal/crypto/shalanes"
)

// SigHashes appends what the signers of each input sign (BIP 143, SIGHASH_ALL), when all inputs
// are locked by witnessScript.
func (t *Template) SigHashes(dst [][32]byte, witnessScript []byte) [][32]byte {
	var buf [2 * scratchSize]byte
	outpoints, outputs := hash256(t.appendOutpoints(buf[:0])), hash256(appendOutputs(buf[:0], t.Outputs))
	sequences := hashSequences(len(t.Inputs))
	for i := range t.Inputs {
		dst = append(dst, hash256(t.appendPreimage(buf[:0], &t.Inputs[i], witnessScript, &outpoints, &sequences, &outputs)))
	}
	return dst
}

// SigHashes is [Template.SigHashes] for a template that spends from w.
func (w *Wallet) SigHashes(dst [][32]byte, t *Template) [][32]byte {
	return t.SigHashes(dst, w.witnessScript)
}

// SigHashesOfAll is the function [SigHashesOfAll] for templates that spend from w.
func (w *Wallet) SigHashesOfAll(templates []*Template) [][32]byte {
	return SigHashesOfAll(templates, w.witnessScript)
}

// SigHashesOfAll returns the [Template.SigHashes] of each template, one after the other, in as little as a
// third of the time.
func SigHashesOfAll(templates []*Template, witnessScript []byte) [][32]byte {
	n, inputs := len(templates), 0
	for _, t := range templates {
		inputs += len(t.Inputs)
	}
	room := make([][32]byte, 2*n+inputs)
	outpoints, outputs, hashes := room[:n], room[n:2*n], room[2*n:]
	shalanes.SumTwice(outpoints, func(b []byte, i int) []byte { return templates[i].appendOutpoints(b) })
	shalanes.SumTwice(outputs, func(b []byte, i int) []byte { return appendOutputs(b, templates[i].Outputs) })
	var sequences [32]byte
	i, left := -1, []Coin(nil)
	shalanes.SumTwice(hashes, func(b []byte, _ int) []byte {
		for len(left) == 0 {
			i++
			left, sequences = templates[i].Inputs, hashSequences(len(templates[i].Inputs))
		}
		in := &left[0]
		left = left[1:]
		return templates[i].appendPreimage(b, in, witnessScript, &outpoints[i], &sequences, &outputs[i])
	})
	return hashes
}

func (t *Template) appendOutpoints(dst []byte) []byte {
	for i := range t.Inputs {
		dst = t.Inputs[i].appendWire(dst)
	}
	return dst
}

// appendPreimage appends what an input's signature hash is the hash of.
func (t *Template) appendPreimage(b []byte, in *Coin, witnessScript []byte, outpoints, sequences, outputs *[32]byte) []byte {
	b = append(append(le.AppendUint32(b, txVersion), outpoints[:]...), sequences[:]...)
	b = appendPrefixed(in.appendWire(b), witnessScript)
	b = le.AppendUint32(le.AppendUint64(b, uint64(in.Amount)), finalSequence)
	return le.AppendUint32(le.AppendUint32(append(b, outputs[:]...), t.Tag), sigHashAll)
}

var (
	sequence    = le.AppendUint32(nil, finalSequence)
	oneSequence = hash256(sequence)
)

func hashSequences(inputs int) [32]byte {
	if inputs == 1 {
		return oneSequence
	}
	return hash256(bytes.Repeat(sequence, inputs))
}
