package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/base/codec"
)

const (
	// HeadsSize is the length of [Heads] in bytes.
	HeadsSize = int(chains) * (8 + sha256.Size)

	statementSize = 1 + sha256.Size + HeadsSize + ed25519.SignatureSize
	maxStatements = 32
	maxPreimage   = 4096 // a block of the largest group, with every reference that it may have, needs 3,400
)

// Heads is how far one signer has followed both chains.
type Heads [chains]Head

// Append appends the encoding of h.
func (h Heads) Append(dst []byte) []byte {
	for _, head := range h {
		dst = append(binary.BigEndian.AppendUint64(dst, head.Height), head.Hash[:]...)
	}
	return dst
}

// ReadHeads reads what [Heads.Append] wrote.
func ReadHeads(r *codec.Reader) (h Heads) {
	for i := range h {
		h[i] = Head{readNumber(r, 8), ReadHash(r)}
	}
	return h
}

// Message returns what a signer signs for a block of the treasury with the given address. heads is
// the encoding of its [Heads].
func Message(treasury string, block Hash, heads []byte) []byte {
	m := append(append(make([]byte, 0, 256), "quorate block 2\n"...), treasury...)
	return append(append(append(m, '\n'), block[:]...), heads...)
}

// Statement is one member's signature on its heads.
type Statement struct {
	Member    int
	Block     Hash // of the block that it came with, but see [Verifier.Sign]
	Heads     Heads
	Signature [ed25519.SignatureSize]byte
	// Preimage is what Block is the hash of, or "" if that isn't known. It begins with the fingerprint of
	// the charter under which the member signed, and its [Seating]. Peers don't send it: they have the block.
	Preimage string
}

// Sign returns a member's statement of heads outside any block. Its Block stands for the charter and the committee alone.
func (v *Verifier) Sign(member int, key ed25519.PrivateKey, heads Heads) *Statement {
	s := v.Alone(member, heads)
	copy(s.Signature[:], ed25519.Sign(key, s.Message(v.Treasury)))
	return s
}

// Alone is [Verifier.Sign] without the signature.
func (v *Verifier) Alone(member int, heads Heads) *Statement {
	prefix := v.Seating.Prefix(v.Charter)
	return &Statement{Member: member, Block: sha256.Sum256(prefix), Heads: heads, Preimage: string(prefix)}
}

// Recognize fills in the Preimage of a peer's statement that [Verifier.Sign] made.
func (v *Verifier) Recognize(s *Statement) {
	if alone := v.Alone(s.Member, s.Heads); alone.Block == s.Block {
		s.Preimage = alone.Preimage
	}
}

// Message returns what the statement's signature covers.
func (s *Statement) Message(treasury string) []byte {
	return Message(treasury, s.Block, s.Heads.Append(make([]byte, 0, HeadsSize)))
}

// Append appends the encoding of s.
func (s *Statement) Append(dst []byte) []byte {
	return append(s.Heads.Append(append(append(dst, byte(s.Member)), s.Block[:]...)), s.Signature[:]...)
}

// ReadStatement reads what [Statement.Append] wrote.
func ReadStatement(r *codec.Reader) Statement {
	s := Statement{Member: int(r.Byte()), Block: ReadHash(r), Heads: ReadHeads(r)}
	r.Fill(s.Signature[:])
	return s
}

// Certificate shows that several members had a head in their chain. Each signed that head or a later
// one.
type Certificate struct {
	Links      []Hash // the digests of the links after the head, as far as any member signed
	Statements []Statement
}

// Bound reports whether c can show under which charter each of its statements was signed.
func (c *Certificate) Bound() bool {
	return !slices.ContainsFunc(c.Statements, func(s Statement) bool { return s.Preimage == "" })
}

// Append appends the encoding of c.
func (c *Certificate) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(appendHashes(dst, c.Links), uint32(len(c.Statements)))
	for i := range c.Statements {
		dst = c.Statements[i].Append(dst)
	}
	return dst
}

// ReadCertificate reads what [Certificate.Append] wrote.
func ReadCertificate(r *codec.Reader) Certificate {
	c := Certificate{Links: readHashes(r)}
	for range readCount(r, maxStatements, statementSize) {
		c.Statements = append(c.Statements, ReadStatement(r))
	}
	return c
}

// ReadHash reads a hash.
func ReadHash(r *codec.Reader) (h Hash) {
	r.Fill(h[:])
	return h
}

func appendHashes(dst []byte, hashes []Hash) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(hashes)))
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}

func readHashes(r *codec.Reader) (hashes []Hash) {
	for range readCount(r, math.MaxInt32, sha256.Size) {
		hashes = append(hashes, ReadHash(r))
	}
	return hashes
}

// readNumber reads a big-endian number. Receipts have no varints, so that any language reads them.
func readNumber(r *codec.Reader, size int) (n uint64) {
	for _, b := range r.Take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func readCount(r *codec.Reader, limit, itemSize int) int {
	n := readNumber(r, 4)
	if n > uint64(min(limit, r.Len()/itemSize)) {
		r.Fail("a list of %d is too long", n)
		return 0
	}
	return int(n)
}
