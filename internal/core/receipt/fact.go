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

// pendingKind takes the chain's place in the leaf of a pending request. So no checker, however old, can take that
// leaf for an admission or a refusal.
const pendingKind = 2

// Fact is what a link says of one request.
type Fact struct {
	Number        uint64
	Amount        int64
	Requester, ID string
	Script        []byte
	Pending       bool   // only in Outcomes: it is recorded, and neither admitted nor refused
	Refusal       string // only in Outcomes: the code, or "" if the request was admitted
	TxID          Hash   // only in Confirmations: in the order of the wire format
	Vout          uint32 // likewise: which of that transaction's outputs
}

// Leaf returns the fact's hash in a tree of the given chain.
func (f *Fact) Leaf(c Chain) Hash {
	var room [320]byte
	return sha256.Sum256(f.Append(room[:0], c))
}

// Append appends what the fact's leaf is the hash of.
func (f *Fact) Append(dst []byte, c Chain) []byte {
	return f.appendAfterID(appendText(f.appendBeforeID(dst, c), f.ID), c)
}

// AppendWithID is [Fact.Append] with id in place of the fact's own, for callers that don't have it as a string.
func (f *Fact) AppendWithID(dst []byte, c Chain, id []byte) []byte {
	return f.appendAfterID(appendText(f.appendBeforeID(dst, c), id), c)
}

func (f *Fact) appendBeforeID(dst []byte, c Chain) []byte {
	kind := byte(c)
	if f.Pending {
		kind = pendingKind
	}
	b := binary.BigEndian.AppendUint64(append(dst, leafPrefix, kind), f.Number)
	return appendText(binary.BigEndian.AppendUint64(b, uint64(f.Amount)), f.Requester)
}

func (f *Fact) appendAfterID(b []byte, c Chain) []byte {
	b = appendText(b, f.Script)
	if c == Outcomes {
		return appendText(b, f.Refusal)
	}
	return binary.BigEndian.AppendUint32(append(b, f.TxID[:]...), f.Vout)
}

// appendText gives the length four bytes, so that a liar's overlong field can't run into the next.
func appendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(text))), text...)
}

// Node returns the parent of two nodes. A link's digest is the parent of its tree's root and of its
// context, which stands for all else that the link covers.
func Node(left, right Hash) Hash {
	var room [1 + 2*sha256.Size]byte
	return sha256.Sum256(appendNode(room[:0], &left, &right))
}

func appendNode(dst []byte, left, right *Hash) []byte {
	return append(append(append(dst, nodePrefix), left[:]...), right[:]...)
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
