// Package multisha works on several SHA-256 hashes in turn, on crypto/sha256.
//
// One hash keeps the processor's SHA unit half idle, since each round waits for the last. The
// processor overlaps the blocks of different hashes, if they come one after the other and nothing
// in between waits for a result. [hash.Hash.Sum] does wait. So this package writes the padding
// itself, and reads the results from the saved states afterwards. That saves a quarter of the time.
//
// Its branches and addresses depend only on lengths.
package multisha

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// Size is the most hashes in a [Batch].
const Size = 16

// state is a hash as crypto/sha256 saves it: a tag, the chaining value, a buffer and the length.
// Go keeps that form readable from release to release.
type state [4 + sha256.Size + sha256.BlockSize + 8]byte

func (s *state) value() [sha256.Size]byte { return [sha256.Size]byte(s[4:]) }
func (s *state) length() int              { return int(binary.BigEndian.Uint64(s[len(s)-8:])) }

// Saved is the states of a batch.
type Saved [Size]state

type digest interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// Batch is several hashes under way. The zero value is ready for Reset or Restore.
type Batch struct {
	digests [Size]digest
	lengths [Size]int
	n       int
	padding [Size][sha256.BlockSize + 8]byte
	results Saved
}

func (b *Batch) resize(n int) {
	for i := range n {
		if b.digests[i] == nil {
			b.digests[i] = sha256.New().(digest)
		}
	}
	b.n = n
}

// Reset begins n new hashes.
func (b *Batch) Reset(n int) {
	b.resize(n)
	for i, d := range b.digests[:n] {
		d.Reset()
		b.lengths[i] = 0
	}
}

// Save copies the hashes' states.
func (b *Batch) Save(to *Saved) {
	for i, d := range b.digests[:b.n] {
		if saved, err := d.AppendBinary(to[i][:0]); err != nil || len(saved) != len(to[i]) {
			panic("multisha: crypto/sha256 saves its state in an unknown form")
		}
	}
}

// Restore takes up the first n saved hashes again.
func (b *Batch) Restore(n int, from *Saved) {
	b.resize(n)
	for i, d := range b.digests[:n] {
		if err := d.UnmarshalBinary(from[i][:]); err != nil {
			panic("multisha: " + err.Error())
		}
		b.lengths[i] = from[i].length()
	}
}

// WriteEach adds parts[i] to hash i.
func (b *Batch) WriteEach(parts [][32]byte) {
	for i, d := range b.digests[:b.n] {
		d.Write(parts[i][:])
		b.lengths[i] += len(parts[i])
	}
}

// WriteAll adds the same bytes to every hash.
func (b *Batch) WriteAll(part []byte) {
	for i, d := range b.digests[:b.n] {
		d.Write(part)
		b.lengths[i] += len(part)
	}
}

// Finish sets dst[i] to hash i. The batch then needs a Reset or a Restore.
func (b *Batch) Finish(dst [][32]byte) {
	// The padding is a one bit, zeros up to 8 bytes before a block's end, and the length in bits.
	var starts [Size]int
	for i, length := range b.lengths[:b.n] {
		p := &b.padding[i]
		*p = [len(p)]byte{}
		starts[i] = (length + 8) % sha256.BlockSize
		p[starts[i]] = 0x80
		binary.BigEndian.PutUint64(p[sha256.BlockSize:], uint64(length)*8)
	}
	for i, d := range b.digests[:b.n] {
		d.Write(b.padding[i][starts[i]:])
	}
	b.Save(&b.results)
	for i := range b.n {
		dst[i] = b.results[i].value()
	}
}

// Wipe overwrites what the first n hashes have left in b.
func (b *Batch) Wipe(n int) {
	b.Reset(n)
	b.Save(&b.results)
	b.Restore(n, &b.results) // unlike Reset, this overwrites the buffers
}
