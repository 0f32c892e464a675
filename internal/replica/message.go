package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/catchup"
	"quorate/internal/charter"
	"quorate/internal/codec"
	"quorate/internal/cosign"
	"quorate/internal/order"
	"quorate/internal/treasury"
)

// Message is what signers send each other: an *order.Block, [Fetch], [FetchSince], [Shares],
// [Standing], catchup.Query or catchup.Reply.
type Message any

// Fetch asks for blocks by name.
type Fetch []order.Ref

// FetchSince asks for the blocks from a round on.
type FetchSince uint64

// Shares carries the sender's own signatures.
type Shares []cosign.Share

// Standing tells a peer how far the sender has got.
type Standing struct {
	Ask      bool   // the sender wants the peer's standing in return
	Life     uint64 // of the signer that asked
	Witness  bool   // the sender's disk has not been emptied since it last recovered
	Frontier order.Frontier
	Yours    uint64 // the round of the peer's latest block that the sender holds
	Wish     uint64 // the sender wants a snapshot of the state before this epoch; 0 for none
	Pinned   uint64 // the sender keeps such a snapshot for the peer
}

const (
	tagFetch = order.BlockTag + 1 + iota
	tagFetchSince
	tagShares
	tagStanding
	tagQuery
	tagReply
)

// Encode returns a message's bytes.
func Encode(m Message) []byte {
	switch m := m.(type) {
	case *order.Block:
		return m.Bytes
	case Fetch:
		out := codec.AppendInt([]byte{tagFetch}, len(m))
		for _, ref := range m {
			out = ref.Append(out)
		}
		return out
	case FetchSince:
		return binary.AppendUvarint([]byte{tagFetchSince}, uint64(m))
	case Shares:
		return cosign.AppendShares(append(make([]byte, 0, 16+72*len(m)), tagShares), m)
	case Standing:
		out := m.Frontier.Append(codec.AppendBool(codec.AppendBool([]byte{tagStanding}, m.Ask), m.Witness))
		for _, n := range []uint64{m.Life, m.Yours, m.Wish, m.Pinned} {
			out = binary.AppendUvarint(out, n)
		}
		return out
	case catchup.Query:
		return m.Append([]byte{tagQuery})
	case catchup.Reply:
		return m.Append([]byte{tagReply})
	}
	panic(fmt.Sprintf("replica: %T is not a message", m))
}

// Content is a block's payload.
type Content struct {
	Life uint64 // the author's; it makes the block unlike any that the author made before
	Mark uint64 // the highest ledger position that the author has ever reported
	cosign.Claim
	Payload *treasury.Payload
}

// newClaim rounds as the encoding does. An author doesn't decode its own block, and if it read more
// from it than its peers can, it would pick other crews, and their slices would wait for a timeout.
func newClaim(backlog, distance time.Duration) cosign.Claim {
	return cosign.Claim{Backlog: backlog.Truncate(time.Millisecond), Distance: distance.Truncate(time.Millisecond)}
}

// Append appends the encoding of c.
func (c *Content) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, uint32(c.Life)), c.Mark)
	dst = codec.AppendInt(codec.AppendInt(dst, int(c.Backlog.Milliseconds())), int(c.Distance.Milliseconds()))
	return c.Payload.Append(dst)
}

// Parser turns bytes into messages. It keeps no state, so each link can run it in its own goroutine.
type Parser struct {
	charter *charter.Charter
	Group   *order.Group
}

// NewParser returns the parser for a group's messages.
func NewParser(c *charter.Charter) *Parser {
	g := &order.Group{ID: c.Fingerprint(), Quorum: c.Quorum(), Depth: c.Depth}
	for _, m := range c.Members {
		g.Keys = append(g.Keys, m.Identity)
	}
	return &Parser{charter: c, Group: g}
}

// Parse decodes a message and checks every signature in it that can be checked cheaply: a block's
// own, and those of its requests and approvals. A block with one bad signature is bad as a whole,
// so whatever is ordered was checked by an honest signer, and a replay need check nothing.
func (p *Parser) Parse(data []byte) (Message, error) {
	m, err := p.Decode(data)
	if b, ok := m.(*order.Block); ok {
		if err = p.Group.Verify(b); err == nil {
			err = content(b).Payload.Verify(p.charter)
		}
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// Decode is Parse without the signature checks. The message keeps data.
func (p *Parser) Decode(data []byte) (Message, error) {
	var m Message
	r := codec.NewReader(data)
	switch tag := r.Byte(); tag {
	case order.BlockTag:
		b, err := p.decodeBlock(data)
		if err != nil {
			return nil, err
		}
		return b, nil
	case tagFetch:
		refs := make(Fetch, r.Int(order.MaxFetch))
		for i := range refs {
			refs[i] = p.Group.ReadRef(r)
		}
		m = refs
	case tagFetchSince:
		m = FetchSince(order.ReadRound(r))
	case tagShares:
		m = Shares(cosign.ReadShares(r))
	case tagStanding:
		m = Standing{
			Ask: r.Bool(), Witness: r.Bool(), Frontier: p.Group.ReadFrontier(r),
			Life: r.Uvarint(), Yours: order.ReadRound(r), Wish: r.Uvarint(), Pinned: r.Uvarint(),
		}
	case tagQuery:
		m = catchup.ReadQuery(r)
	case tagReply:
		m = catchup.ReadReply(r)
	default:
		r.Fail("unknown message %d", tag)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m, nil
}

func (p *Parser) decodeBlock(data []byte) (*order.Block, error) {
	b, err := p.Group.Decode(data)
	if err != nil {
		return nil, err
	}
	return b, p.decodeContent(b)
}

func (p *Parser) decodeContent(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	var life [4]byte
	r.Fill(life[:])
	claimed := func() time.Duration {
		return time.Duration(r.Int(int(cosign.MaxClaim.Milliseconds()))) * time.Millisecond
	}
	b.Content = &Content{
		Life: uint64(binary.LittleEndian.Uint32(life[:])), Mark: r.Uvarint(),
		Claim:   cosign.Claim{Backlog: claimed(), Distance: claimed()},
		Payload: treasury.ReadPayload(r, p.charter, 1),
	}
	if err := r.Close(); err != nil {
		return err
	}
	b.Decoded = content(b).Payload.Footprint()
	return nil
}

func content(b *order.Block) *Content { return b.Content.(*Content) }
