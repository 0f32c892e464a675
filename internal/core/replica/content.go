package replica

import (
	"encoding/binary"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Content is a block's payload.
type Content struct {
	Incarnation uint64 // the author's; it makes the block unlike any that the author made before
	Mark        uint64 // the highest ledger position that the author has ever reported, if the ledger has it
	// Unsure says that the author has yet to catch up with the ledger since its start. An old or empty disk
	// may have forgotten a higher mark.
	Unsure bool
	Pledge []byte // see pledge.go
	cosign.LoadReport
	Payload *treasury.Payload
}

// newLoadReport rounds as the encoding does. An author doesn't decode its own block, and if it read more
// from it than its peers can, it would pick other signing sets, and their batches would wait for a timeout.
func newLoadReport(backlog, distance time.Duration) cosign.LoadReport {
	return cosign.LoadReport{Backlog: backlog.Truncate(time.Millisecond), Distance: distance.Truncate(time.Millisecond)}
}

// Word returns what the group reads of c.
func (c *Content) Word() group.Word {
	return group.Word{Incarnation: c.Incarnation, Mark: c.Mark, Unsure: c.Unsure}
}

// Append appends the encoding of c.
func (c *Content) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, uint32(c.Incarnation)), c.Mark)
	dst = codec.AppendBytes(codec.AppendBool(dst, c.Unsure), c.Pledge)
	dst = codec.AppendInt(codec.AppendInt(dst, int(c.Backlog.Milliseconds())), int(c.Distance.Milliseconds()))
	return c.Payload.Append(dst)
}

// contents is the [group.Codec] of a [Content].
type contents struct{ charter *charter.Charter }

func (contents) Verify(b *order.Block, c *charter.Committee) error {
	return content(b).Payload.Verify(c)
}

func (c contents) Decode(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	decoded := readPreface(r)
	decoded.Payload, b.Content = treasury.ReadPayload(r, c.charter), decoded
	if err := r.Close(); err != nil {
		return err
	}
	b.Decoded = decoded.Payload.Footprint()
	return nil
}

// Skim implements [group.Skimmer].
func (contents) Skim(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	skimmed := readPreface(r)
	skimmed.Payload, b.Content = treasury.ReadPayloadHead(r), skimmed
	return r.Err()
}

// readPreface reads all of a content that comes before its payload.
func readPreface(r *codec.Reader) *Content {
	var incarnation [4]byte
	r.Fill(incarnation[:])
	reported := func() time.Duration {
		return time.Duration(r.Int(int(cosign.MaxReported.Milliseconds()))) * time.Millisecond
	}
	return &Content{
		Incarnation: uint64(binary.LittleEndian.Uint32(incarnation[:])), Mark: r.Uvarint(), Unsure: r.Bool(), Pledge: r.Bytes(maxPledge),
		LoadReport: cosign.LoadReport{Backlog: reported(), Distance: reported()},
	}
}

func content(b *order.Block) *Content { return b.Content.(*Content) }
