package cut

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
	"quorate/internal/past/plan"
)

const (
	unsureBit   = 1 << 62 // in an encoded mark
	maxReported = 10_000  // milliseconds of backlog, or of distance from the ledger
)

// Content is the payload of a block of the old order.
type Content struct {
	Incarnation, Mark uint64
	// Payload is nil in a block of the cut. That ends after the incarnation, where every old release reads on and fails.
	Payload *plan.Payload
}

// Word calls every author unsure. No signer reads the ledger during the cut, so none gives up its history for another's.
func (c *Content) Word() group.Word {
	return group.Word{Incarnation: c.Incarnation, Mark: c.Mark, Unsure: true}
}

// Append appends the encoding of c.
func (c *Content) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(c.Incarnation))
	if c.Payload == nil {
		return dst
	}
	return c.Payload.Append(append(binary.AppendUvarint(dst, c.Mark), 0, 0))
}

func content(b *order.Block) *Content { return b.Content.(*Content) }

// NewParser returns the parser for the messages of the old order. That is a first era, so its members are the founders.
func NewParser(c *charter.Charter) *group.Parser {
	p := group.NewParser(c.Founding(), contents{c})
	p.Group.Earlier = format1{}
	return p
}

// format1 is how release 0.1.0 signed its blocks.
type format1 struct{}

func (format1) Hash(unsigned []byte) [32]byte { return sha256.Sum256(unsigned) }

func (format1) Message(group, block [32]byte) []byte {
	return slices.Concat([]byte("quorate block\n"), group[:], block[:])
}

// contents is the [group.Codec] of a [Content].
type contents struct{ charter *charter.Charter }

func (cs contents) Decode(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	var incarnation [4]byte
	r.Fill(incarnation[:])
	c := &Content{Incarnation: uint64(binary.LittleEndian.Uint32(incarnation[:]))}
	if r.Len() > 0 {
		c.Mark = r.Uvarint() &^ unsureBit
		r.Int(maxReported)
		r.Int(maxReported)
		c.Payload = plan.ReadPayload(r, cs.charter, b.Format)
	}
	if err := r.Close(); err != nil {
		return err
	}
	if b.Content = c; c.Payload != nil {
		b.Decoded = c.Payload.Footprint()
	}
	return nil
}

func (cs contents) Verify(b *order.Block, _ *charter.Committee) error {
	if p := content(b).Payload; p != nil {
		return p.Verify(cs.charter)
	}
	return nil
}
