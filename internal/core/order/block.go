package order

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/receipt"
	"quorate/internal/crypto/edsig"
)

const (
	// BlockFormat is the first byte of an encoded block.
	BlockFormat = 2
	// MaxPayload is the most that one block carries, in bytes.
	MaxPayload = 768 << 10
	// MaxRound keeps arithmetic on rounds from overflowing. At 1,000 a second it lasts 8,000 years.
	MaxRound = 1 << 48

	parentsPerSigner = 4 // bounds a block's references: one on time, and three late
	maxAttested      = 128
)

// Group is what the order needs to know of the charter and of the era.
type Group struct {
	ID       [32]byte // hashed into every block, so that none can be replayed in another group or era
	Treasury string   // its address, by which clients know the group
	Keys     []ed25519.PublicKey
	Quorum   int
	Depth    uint64 // how many rounds a block may trail the slot that orders it

	// These are zero in a group's first era, whose ID is the charter's fingerprint.
	Charter [32]byte        // that fingerprint
	Seating receipt.Seating // whose the keys are
	Base    uint64          // the last epoch before the era

	Earlier EarlierFormat // nil refuses such blocks
}

// EarlierFormat says how blocks were signed before [BlockFormat], when they attested nothing.
type EarlierFormat interface {
	// Hash returns the hash of a block's encoding without its signature.
	Hash(unsigned []byte) [32]byte
	// Message returns what the author signed.
	Message(group, block [32]byte) []byte
}

func (g *Group) size() int { return len(g.Keys) }

// absentees returns how many signers a quorum can do without.
func (g *Group) absentees() int { return g.size() - g.Quorum }

// nobody is the place after the last signer's, in tables of what is held for no one signer's sake.
func (g *Group) nobody() int { return g.size() }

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
	Format  int
	Parents []Ref // later rounds first; at most one for each author and round
	Urgent  bool  // the payload is worth running rounds for
	// Attested is signed beside the block's hash, so a client can check it without the block.
	Attested    []byte
	Payload     []byte // opaque to this package, like Attested
	PayloadHash [32]byte
	Content     any    // the caller's decoded Payload, carried along until the block is decided
	Decoded     int    // about how much memory Content takes, in bytes
	Bytes       []byte // the signed encoding, as stored and sent
	// Stowed is zero unless the block has only its references here. The rest is under this key: see [Stow].
	Stowed     uint64
	stowedSize int // of that payload
}

// IsBlock reports whether data begins as an encoded block does.
func IsBlock(data []byte) bool { return len(data) > 0 && data[0] >= 1 && data[0] <= BlockFormat }

// Signature returns the author's signature.
func (b *Block) Signature() []byte { return b.Bytes[len(b.Bytes)-ed25519.SignatureSize:] }

// Seal signs b, and fills in its Format, hashes and Bytes.
func (g *Group) Seal(b *Block, key ed25519.PrivateKey) {
	out := make([]byte, 0, 96+40*len(b.Parents)+len(b.Attested)+len(b.Payload))
	out = codec.AppendInt(binary.AppendUvarint(append(out, BlockFormat), b.Round), b.Author)
	out = codec.AppendInt(codec.AppendBool(out, b.Urgent), len(b.Parents))
	for _, p := range b.Parents {
		out = p.Append(out)
	}
	out = codec.AppendBytes(out, b.Attested)
	b.Attested = slices.Clip(out[len(out)-len(b.Attested):])
	out = codec.AppendBytes(out, b.Payload)
	b.Format, b.Payload = BlockFormat, slices.Clip(out[len(out)-len(b.Payload):])
	g.hash(b, out)
	b.Bytes = append(out, ed25519.Sign(key, g.statement(b))...)
}

// hash fills in b's hashes from its encoding without the signature. The payload has a hash of its
// own, because the history of epochs keeps payloads and not blocks.
func (g *Group) hash(b *Block, unsigned []byte) {
	b.PayloadHash = sha256.Sum256(b.Payload)
	if b.Format != BlockFormat {
		b.Hash = g.Earlier.Hash(unsigned)
		return
	}
	b.Hash = sha256.Sum256(g.preimage(b, unsigned))
}

// Preimage returns what the hash of a whole block, of [BlockFormat], is the hash of. It begins with the
// charter's fingerprint in every era, since clients look for that in a receipt.
func (g *Group) Preimage(b *Block) []byte {
	return g.preimage(b, b.Bytes[:len(b.Bytes)-ed25519.SignatureSize])
}

func (g *Group) preimage(b *Block, unsigned []byte) []byte {
	header := unsigned[:len(unsigned)-len(b.Payload)]
	if g.Charter == [32]byte{} {
		return slices.Concat(g.ID[:], header, b.PayloadHash[:])
	}
	// No header begins with a zero, so this is never the preimage of a block of the first era.
	return slices.Concat(g.Seating.Prefix(g.Charter), []byte{0}, g.ID[:], header, b.PayloadHash[:])
}

func (g *Group) statement(b *Block) []byte {
	if b.Format != BlockFormat {
		return g.Earlier.Message(g.ID, b.Hash)
	}
	return receipt.Message(g.Treasury, b.Hash, b.Attested)
}

// Decode reads a block and checks its shape, but not its signature. The block keeps data.
func (g *Group) Decode(data []byte) (*Block, error) {
	r := codec.NewReader(data)
	format := int(r.Byte())
	if !IsBlock(data) || format != BlockFormat && g.Earlier == nil {
		r.Fail("unknown block format %d", format)
	}
	b := &Block{Ref: Ref{Round: ReadRound(r), Author: r.Int(g.size() - 1)}, Format: format, Urgent: r.Bool(), Bytes: data}
	b.Parents = make([]Ref, r.Int(parentsPerSigner*g.size()))
	for i := range b.Parents {
		b.Parents[i] = g.ReadRef(r)
	}
	if format == BlockFormat {
		b.Attested = r.Bytes(maxAttested)
	}
	b.Payload = r.Bytes(MaxPayload)
	r.Take(ed25519.SignatureSize)
	if err := cmp.Or(r.Close(), g.checkParents(b)); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	g.hash(b, data[:len(data)-ed25519.SignatureSize])
	return b, nil
}

func (g *Group) checkParents(b *Block) error {
	onTime := 0
	for i, p := range b.Parents {
		if p.Round <= g.Base || p.Round >= b.Round || i > 0 && compareRefs(b.Parents[i-1], p) >= 0 {
			return errors.New("references are repeated, out of order or not to earlier rounds")
		}
		if p.Round == b.Round-1 {
			onTime++
		}
	}
	if b.Round != g.Base+1 && onTime < g.Quorum {
		return fmt.Errorf("round %d references %d blocks of the round before, not a quorum", b.Round, onTime)
	}
	return nil
}

// Verify checks the author's signature.
func (g *Group) Verify(b *Block) error {
	if !edsig.VerifyMember(g.Keys[b.Author], g.statement(b), b.Signature()) {
		return fmt.Errorf("block: round %d is not signed by signer %d", b.Round, b.Author)
	}
	return nil
}
