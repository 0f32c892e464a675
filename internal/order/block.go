package order

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/codec"
	"quorate/internal/edsig"
)

const (
	// BlockTag is the first byte of an encoded block, and names its format.
	BlockTag = 1
	// MaxPayload is the most that one block carries, in bytes.
	MaxPayload = 768 << 10
	// MaxRound keeps arithmetic on rounds from overflowing. At 1,000 a second it lasts 8,000 years.
	MaxRound = 1 << 48

	parentsPerSigner = 4 // bounds a block's references: one on time, and three late
	blockDomain      = "quorate block\n"
)

// Group is what the order needs to know of the charter.
type Group struct {
	ID     [32]byte // signed into every block, so that none can be replayed in another group
	Keys   []ed25519.PublicKey
	Quorum int
	Depth  uint64 // how many rounds a block may trail the slot that orders it
}

func (g *Group) size() int { return len(g.Keys) }

// Ref names a block.
type Ref struct {
	Round  uint64
	Author int
	Hash   [32]byte
}

// compareRefs puts later rounds first.
func compareRefs(a, b Ref) int {
	return cmp.Or(cmp.Compare(b.Round, a.Round), cmp.Compare(a.Author, b.Author))
}

// Append appends the reference's encoding.
func (r Ref) Append(dst []byte) []byte {
	return append(codec.AppendInt(binary.AppendUvarint(dst, r.Round), r.Author), r.Hash[:]...)
}

// ReadRound reads a round number.
func ReadRound(r *codec.Reader) uint64 { return uint64(r.Int(MaxRound)) }

// ReadRef reads what [Ref.Append] wrote.
func (g *Group) ReadRef(r *codec.Reader) Ref {
	ref := Ref{Round: ReadRound(r), Author: r.Int(g.size() - 1)}
	r.Fill(ref.Hash[:])
	return ref
}

// Block is one signer's contribution to one round. It never changes once made.
type Block struct {
	Ref
	Parents []Ref  // later rounds first; at most one for each author and round
	Urgent  bool   // the payload is worth running rounds for
	Payload []byte // opaque to this package
	Content any    // the caller's decoded Payload, carried along
	Decoded int    // about how much memory Content takes, in bytes
	Bytes   []byte // the signed encoding, as stored and sent
}

// Seal signs b, and fills in its Hash and Bytes.
func (g *Group) Seal(b *Block, key ed25519.PrivateKey) {
	out := make([]byte, 0, 96+40*len(b.Parents)+len(b.Payload))
	out = codec.AppendInt(binary.AppendUvarint(append(out, BlockTag), b.Round), b.Author)
	out = codec.AppendInt(codec.AppendBool(out, b.Urgent), len(b.Parents))
	for _, p := range b.Parents {
		out = p.Append(out)
	}
	out = codec.AppendBytes(out, b.Payload)
	b.Payload = out[len(out)-len(b.Payload) : len(out) : len(out)]
	b.Hash = sha256.Sum256(out)
	b.Bytes = append(out, ed25519.Sign(key, g.statement(b))...)
}

func (g *Group) statement(b *Block) []byte {
	return slices.Concat([]byte(blockDomain), g.ID[:], b.Hash[:])
}

// Decode reads a block and checks its shape, but not its signature. The block keeps data.
func (g *Group) Decode(data []byte) (*Block, error) {
	r := codec.NewReader(data)
	if tag := r.Byte(); tag != BlockTag {
		r.Fail("unknown block format %d", tag)
	}
	b := &Block{Ref: Ref{Round: ReadRound(r), Author: r.Int(g.size() - 1)}, Urgent: r.Bool(), Bytes: data}
	b.Parents = make([]Ref, r.Int(parentsPerSigner*g.size()))
	for i := range b.Parents {
		b.Parents[i] = g.ReadRef(r)
	}
	b.Payload = r.Bytes(MaxPayload)
	r.Take(ed25519.SignatureSize)
	if err := cmp.Or(r.Close(), g.checkParents(b)); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	b.Hash = sha256.Sum256(data[:len(data)-ed25519.SignatureSize])
	return b, nil
}

func (g *Group) checkParents(b *Block) error {
	onTime := 0
	for i, p := range b.Parents {
		if p.Round == 0 || p.Round >= b.Round || i > 0 && compareRefs(b.Parents[i-1], p) >= 0 {
			return errors.New("references are repeated, out of order or not to earlier rounds")
		}
		if p.Round == b.Round-1 {
			onTime++
		}
	}
	if b.Round != 1 && onTime < g.Quorum {
		return fmt.Errorf("round %d references %d blocks of the round before, not a quorum", b.Round, onTime)
	}
	return nil
}

// Verify checks the author's signature.
func (g *Group) Verify(b *Block) error {
	if !edsig.Verify(g.Keys[b.Author], g.statement(b), b.Bytes[len(b.Bytes)-ed25519.SignatureSize:]) {
		return fmt.Errorf("block: round %d is not signed by signer %d", b.Round, b.Author)
	}
	return nil
}
