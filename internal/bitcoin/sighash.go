package bitcoin

import (
	"bytes"
	"slices"
	"sync"

	"quorate/internal/multisha"
)

// SigHashes appends what the signers of each input sign (BIP 143, SIGHASH_ALL), when all inputs
// are locked by witnessScript.
func (t *Template) SigHashes(dst [][32]byte, witnessScript []byte) [][32]byte {
	var buf [2 * scratchSize]byte
	outpoints, outputs := hash256(t.appendOutpoints(buf[:0])), hash256(appendOutputs(buf[:0], t.Outputs))
	sequences := hashSequences(len(t.Inputs))
	for i := range t.Inputs {
		dst = append(dst, hash256(appendPreimage(buf[:0], &t.Inputs[i], witnessScript, &outpoints, &sequences, &outputs)))
	}
	return dst
}

// SigHashesOfAll returns the [Template.SigHashes] of each template, one after the other. From a few
// templates on, it takes a quarter less time.
func (w *Wallet) SigHashesOfAll(templates []*Template) [][32]byte {
	q := hashQueues.Get().(*hashQueue)
	defer hashQueues.Put(q)
	inputs := 0
	for _, t := range templates {
		q.add(t.appendOutpoints(q.buffer()))
		inputs += len(t.Inputs)
	}
	for _, t := range templates {
		q.add(appendOutputs(q.buffer(), t.Outputs))
	}
	parts := q.finish(make([][32]byte, 0, 2*len(templates)+inputs))
	for i, t := range templates {
		sequences := hashSequences(len(t.Inputs))
		for j := range t.Inputs {
			q.add(appendPreimage(q.buffer(), &t.Inputs[j], w.witnessScript, &parts[i], &sequences, &parts[len(templates)+i]))
		}
	}
	return q.finish(parts[len(parts):])
}

func (t *Template) appendOutpoints(dst []byte) []byte {
	for i := range t.Inputs {
		dst = t.Inputs[i].appendWire(dst)
	}
	return dst
}

// appendPreimage appends what an input's signature hash is the hash of.
func appendPreimage(b []byte, in *Coin, witnessScript []byte, outpoints, sequences, outputs *[32]byte) []byte {
	b = append(append(le.AppendUint32(b, txVersion), outpoints[:]...), sequences[:]...)
	b = appendPrefixed(in.appendWire(b), witnessScript)
	b = le.AppendUint32(le.AppendUint64(b, uint64(in.Amount)), finalSequence)
	return le.AppendUint32(le.AppendUint32(append(b, outputs[:]...), lockTime), sigHashAll)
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

// hashQueue takes the hash256 of messages, several at a time.
type hashQueue struct {
	sha      multisha.Batch
	messages [multisha.Size][]byte
	waiting  int
	hashes   [][32]byte
}

var hashQueues = sync.Pool{New: func() any { return new(hashQueue) }}

// buffer returns room for the next message.
func (q *hashQueue) buffer() []byte { return q.messages[q.waiting][:0] }

func (q *hashQueue) add(message []byte) {
	q.messages[q.waiting] = message
	if q.waiting++; q.waiting == len(q.messages) {
		q.hashWaiting()
	}
}

func (q *hashQueue) hashWaiting() {
	done := len(q.hashes)
	q.hashes = slices.Grow(q.hashes, q.waiting)[:done+q.waiting]
	fresh := q.hashes[done:]
	q.sha.Reset(q.waiting)
	q.sha.Write(q.messages[:])
	q.sha.Finish(fresh)
	q.sha.Reset(q.waiting)
	q.sha.WriteEach(fresh)
	q.sha.Finish(fresh)
	q.waiting = 0
}

// finish appends the hash of every message added since it was last called.
func (q *hashQueue) finish(dst [][32]byte) [][32]byte {
	q.hashWaiting()
	dst, q.hashes = append(dst, q.hashes...), q.hashes[:0]
	return dst
}
