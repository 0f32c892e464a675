package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/base/codec"
)

// A receipt for an admitted request stays sound for ever, so it can't say that the request has got no
// further. But an epoch's tree also has a leaf for each batch that it ordered, after those of its facts.
// Whoever has signed a batch unlike any before, and is shown that leaf, knows that the epoch came later.

const batchPrefix = 2 // beside leafPrefix and nodePrefix

// BatchLeaf returns the leaf that stands for the batch with that signature.
func BatchLeaf(signature [64]byte) Hash {
	return sha256.Sum256(append([]byte{batchPrefix}, signature[:]...))
}

// BatchPath returns the encoded path from a batch's leaf to the root, or nil if t has no such leaf.
func (t Tree) BatchPath(signature [64]byte) []byte {
	if t == nil {
		return nil
	}
	leaf := BatchLeaf(signature)
	for index, candidate := range slices.Backward(t[0]) {
		if candidate == leaf {
			path := siblings(t.Len(), []int{index}, func(p place) Hash { return t[p.level][p.index] })
			return appendHashes(binary.BigEndian.AppendUint32(nil, uint32(index)), path)
		}
	}
	return nil
}

var errBatchPath = errors.New("receipt: the path doesn't fit the batch")

// CheckBatch returns nil if path shows that r's epoch ordered the batch with that signature. r must have
// passed [Verifier.Check].
func (v *Verifier) CheckBatch(r *Receipt, signature [64]byte, path []byte) error {
	in := codec.NewReader(path)
	index, hashes := int(readNumber(in, 4)), readHashes(in)
	if in.Close() != nil || index >= r.Leaves {
		return errBatchPath
	}
	root, ok := rebuild(r.Leaves, []int{index}, []Hash{BatchLeaf(signature)}, hashes, nil)
	if !ok {
		return errBatchPath
	}
	return v.CheckCertificate(Outcomes, r.Head(root), &r.Certificate)
}
