package receipt

import (
	"crypto/sha256"
	"encoding/binary"
)

// Hash is a SHA-256 hash.
type Hash = [sha256.Size]byte

// Chain names one of the two hash chains. The values are signed.
type Chain uint8

// The chains.
const (
	Outcomes      Chain = iota // by epoch: requests were admitted or refused
	Confirmations              // by ledger position: requests were paid
	chains
)

// The first byte of what is hashed keeps a fact from passing for a node, or for the other chain's.
const (
	leafPrefix = 0
	nodePrefix = 1
)

// Fact is what a link says of one request.
type Fact struct {
	Number        uint64
	Amount        int64
	Requester, ID string
	Script        []byte
	Refusal       string // only in Outcomes: the code, or "" if the request was admitted
	TxID          Hash   // only in Confirmations: in the order of the wire format
	Vout          uint32 // likewise: which of that transaction's outputs
}

// Leaf returns the fact's hash in a tree of the given chain.
func (f *Fact) Leaf(c Chain) Hash {
	var room [320]byte
	b := binary.BigEndian.AppendUint64(append(room[:0], leafPrefix, byte(c)), f.Number)
	b = binary.BigEndian.AppendUint64(b, uint64(f.Amount))
	b = appendText(appendText(appendText(b, f.Requester), f.ID), f.Script)
	if c == Outcomes {
		return sha256.Sum256(appendText(b, f.Refusal))
	}
	return sha256.Sum256(binary.BigEndian.AppendUint32(append(b, f.TxID[:]...), f.Vout))
}

// appendText gives the length four bytes, so that a liar's overlong field can't run into the next.
func appendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(text))), text...)
}

// Node returns the parent of two nodes. A link's digest is the parent of its tree's root and of its
// context, which stands for all else that the link covers.
func Node(left, right Hash) Hash {
	b := [1 + 2*sha256.Size]byte{nodePrefix}
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}

// Link returns a chain's hash at a height, from the hash before it and the new link's digest.
func Link(previous Hash, height uint64, digest Hash) Hash {
	var room [2*sha256.Size + 8]byte
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(append(room[:0], previous[:]...), height), digest[:]...))
}

// Head is a chain's hash at one height.
type Head struct {
	Height uint64
	Hash   Hash
}

// Next returns the head after one more link.
func (h Head) Next(digest Hash) Head { return Head{h.Height + 1, Link(h.Hash, h.Height+1, digest)} }
