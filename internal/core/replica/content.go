package replica

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

// Content is a block's payload.
type Content struct {
	Incarnation uint64 // the author's; it makes the block unlike any that the author made before
	Mark        uint64 // the highest ledger position that the author has ever reported, if the ledger has it
	// Unsure says that the author has yet to catch up with the ledger since its start. An old or empty disk
	// may have forgotten a higher mark.
	Unsure bool
	cosign.LoadReport
	Payload *treasury.Payload
}

// unsureBit is set in the encoded mark. No ledger gets that far.
const unsureBit = 1 << 62

// newLoadReport rounds as the encoding does. An author doesn't decode its own block, and if it read more
// from it than its peers can, it would pick other signing sets, and their batches would wait for a timeout.
func newLoadReport(backlog, distance time.Duration) cosign.LoadReport {
	return cosign.LoadReport{Backlog: backlog.Truncate(time.Millisecond), Distance: distance.Truncate(time.Millisecond)}
}

// Append appends the encoding of c.
func (c *Content) Append(dst []byte) []byte {
	mark := c.Mark
	if c.Unsure {
		mark |= unsureBit
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, uint32(c.Incarnation)), mark)
	dst = codec.AppendInt(codec.AppendInt(dst, int(c.Backlog.Milliseconds())), int(c.Distance.Milliseconds()))
	return c.Payload.Append(dst)
}

func (p *Parser) decodeBlock(data []byte) (*order.Block, error) {
	b, err := p.Group.Decode(data)
	if err != nil {
		return nil, err
	}
	if b.Format > 1 && len(b.Attested) != receipt.HeadsSize {
		return nil, fmt.Errorf("block: it attests %d bytes, not %d", len(b.Attested), receipt.HeadsSize)
	}
	return b, p.decodeContent(b)
}

// statementOf returns what a block attests, or nil if its format has no room for that.
func statementOf(g *order.Group, b *order.Block) *receipt.Statement {
	if b.Format == 1 {
		return nil
	}
	return &receipt.Statement{
		Member: b.Author, Block: b.Hash, Heads: receipt.ReadHeads(codec.NewReader(b.Attested)),
		Signature: [ed25519.SignatureSize]byte(b.Signature()), Preimage: string(g.Preimage(b)),
	}
}

func (p *Parser) decodeContent(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	var incarnation [4]byte
	r.Fill(incarnation[:])
	reported := func() time.Duration {
		return time.Duration(r.Int(int(cosign.MaxReported.Milliseconds()))) * time.Millisecond
	}
	mark := r.Uvarint()
	b.Content = &Content{
		Incarnation: uint64(binary.LittleEndian.Uint32(incarnation[:])), Mark: mark &^ unsureBit, Unsure: mark&unsureBit != 0,
		LoadReport: cosign.LoadReport{Backlog: reported(), Distance: reported()},
		Payload:    treasury.ReadPayload(r, p.charter),
	}
	if err := r.Close(); err != nil {
		return err
	}
	b.Decoded = content(b).Payload.Footprint()
	return nil
}

func content(b *order.Block) *Content { return b.Content.(*Content) }
