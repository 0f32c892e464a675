package bitcoin

import (
	"slices"
	"sync"

	"quorate/internal/crypto/shalanes"
)

// SigHashes appends what the signers of each input sign (BIP 143, SIGHASH_ALL), when all inputs
// are locked by witnessScript.
func (t *Template) SigHashes(dst [][32]byte, witnessScript []byte) [][32]byte {
	return t.sigHashesUnder(dst, func(int) []byte { return witnessScript })
}

func (t *Template) sigHashesUnder(dst [][32]byte, witnessScript func(input int) []byte) [][32]byte {
	var buf [2 * scratchSize]byte
	b := t.body()
	outpoints, outputs := hash256(b.appendOutpoints(buf[:0])), hash256(appendOutputs(buf[:0], b.Outputs))
	sequences := hash256(b.appendSequences(buf[:0]))
	for i := range b.Inputs {
		dst = append(dst, hash256(b.appendPreimage(buf[:0], i, witnessScript(i), &outpoints, &sequences, &outputs)))
	}
	return dst
}

// SigHashes is [Template.SigHashes] for a template that spends from w.
func (w *Wallet) SigHashes(dst [][32]byte, t *Template) [][32]byte {
	return t.sigHashesUnder(dst, w.inputScripts(t))
}

// SigHashesOfAll is [SigHashesUnder] for templates that spend from w.
func (w *Wallet) SigHashesOfAll(templates []*Template) [][32]byte {
	return SigHashesUnder(templates, w.inputScripts(templates...))
}

// sigHashRoom is the memory that [SigHashesUnder] works in, which is six times as much as it returns.
type sigHashRoom struct {
	bodies []Body
	hashes [][32]byte
}

var sigHashRooms = sync.Pool{New: func() any { return new(sigHashRoom) }}

func (r *sigHashRoom) release() {
	clear(r.bodies)
	sigHashRooms.Put(r)
}

// SigHashesUnder returns the [Template.SigHashes] of each [Template] or [Tx], one after the other, in as little as a
// third of the time. The inputs are counted through all the transactions.
func SigHashesUnder[T interface{ body() Body }](txs []T, witnessScript func(input int) []byte) [][32]byte {
	n, inputs := len(txs), 0
	r := sigHashRooms.Get().(*sigHashRoom)
	defer r.release()
	r.bodies, r.hashes = slices.Grow(r.bodies[:0], n)[:n], slices.Grow(r.hashes[:0], 3*n)[:3*n]
	bodies := r.bodies
	for i, tx := range txs {
		bodies[i] = tx.body()
		inputs += len(bodies[i].Inputs)
	}
	outpoints, sequences, outputs, hashes := r.hashes[:n], r.hashes[n:2*n], r.hashes[2*n:], make([][32]byte, inputs)
	shalanes.SumTwice(outpoints, func(dst []byte, i int) []byte { return bodies[i].appendOutpoints(dst) })
	shalanes.SumTwice(outputs, func(dst []byte, i int) []byte { return appendOutputs(dst, bodies[i].Outputs) })
	shalanes.SumTwice(sequences, func(dst []byte, i int) []byte { return bodies[i].appendSequences(dst) })
	i, input := 0, -1
	shalanes.SumTwice(hashes, func(dst []byte, nth int) []byte {
		for input++; input == len(bodies[i].Inputs); {
			i, input = i+1, 0
		}
		return bodies[i].appendPreimage(dst, input, witnessScript(nth), &outpoints[i], &sequences[i], &outputs[i])
	})
	return hashes
}

func (b *Body) appendOutpoints(dst []byte) []byte {
	for i := range b.Inputs {
		dst = b.Inputs[i].appendWire(dst)
	}
	return dst
}

// appendPreimage appends what the signature hash of input i is the hash of.
func (b *Body) appendPreimage(dst []byte, i int, witnessScript []byte, outpoints, sequences, outputs *[32]byte) []byte {
	dst = append(append(le.AppendUint32(dst, b.Version), outpoints[:]...), sequences[:]...)
	dst = appendPrefixed(b.Inputs[i].appendWire(dst), witnessScript)
	dst = le.AppendUint32(le.AppendUint64(dst, uint64(b.Inputs[i].Amount)), b.Sequence(i))
	return le.AppendUint32(le.AppendUint32(append(dst, outputs[:]...), b.LockTime), sigHashAll)
}

func (b *Body) appendSequences(dst []byte) []byte {
	for i := range b.Inputs {
		dst = le.AppendUint32(dst, b.Sequence(i))
	}
	return dst
}
