package replica

import (
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// Message is what signers send each other: a [group.Message], [Shares], [Notice], [Poll], [Index], [GivenUp], [Kept] or
// *receipt.Milestone.
type Message = group.Message

// Shares carries the sender's own signatures.
type Shares []cosign.Share

// The first byte of each message. Those from 64 on are package notary's.
const (
	tagShares = group.FirstFreeTag + iota
	tagNotice
	tagPoll
	tagIndex
	tagMilestone
	tagGivenUp
	tagKept
)

// Encode returns a message's bytes.
func Encode(m Message) []byte {
	switch m := m.(type) {
	case Shares:
		return cosign.AppendShares(append(make([]byte, 0, 16+72*len(m)), tagShares), m)
	case Notice:
		return (*receipt.Statement)(&m).Append([]byte{tagNotice})
	case *receipt.Milestone:
		return m.Append([]byte{tagMilestone})
	case GivenUp:
		return binary.AppendUvarint([]byte{tagGivenUp}, uint64(m))
	case Kept:
		return binary.AppendUvarint([]byte{tagKept}, uint64(m))
	case Poll:
		return binary.AppendUvarint([]byte{tagPoll}, uint64(m))
	case Index:
		out := binary.AppendUvarint(binary.AppendUvarint([]byte{tagIndex}, uint64(m.Poll)), m.Epoch)
		return codec.AppendBool(binary.AppendUvarint(out, m.Mark), m.Unsure)
	}
	return group.Encode(m)
}

// Parser adds the replica's messages to those of a [group.Parser].
type Parser struct{ *group.Parser }

// NewParser returns the parser for the messages of a group's first era, which has this committee.
func NewParser(c *charter.Committee) *Parser { return &Parser{group.NewParser(c, contents{c.Charter})} }

func isOwn(data []byte) bool { return len(data) > 0 && data[0] >= group.FirstFreeTag }

// Parse is like [group.Parser.Parse].
func (p *Parser) Parse(data []byte) (Message, error) {
	if !isOwn(data) {
		return p.Parser.Parse(data)
	}
	m, err := p.Decode(data)
	switch m := m.(type) {
	case Notice:
		err = p.Verifier.CheckStatement((*receipt.Statement)(&m))
	case *receipt.Milestone:
		err = p.Verifier.CheckMilestone(m)
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// Decode is Parse without the signature checks. The message keeps data.
func (p *Parser) Decode(data []byte) (Message, error) {
	if !isOwn(data) {
		return p.Parser.Decode(data)
	}
	var m Message
	r := codec.NewReader(data)
	switch tag := r.Byte(); tag {
	case tagShares:
		m = Shares(cosign.ReadShares(r))
	case tagNotice:
		m = Notice(*p.ReadStatement(r))
	case tagMilestone:
		var err error
		if m, err = receipt.DecodeMilestone(r.Take(r.Len())); err != nil {
			return nil, err
		}
	case tagGivenUp:
		m = GivenUp(r.Uvarint())
	case tagKept:
		m = Kept(r.Uvarint())
	case tagPoll:
		m = Poll(r.Uvarint())
	case tagIndex:
		m = Index{Poll: Poll(r.Uvarint()), Epoch: order.ReadRound(r), Mark: r.Uvarint(), Unsure: r.Bool()}
	default:
		r.Fail("unknown message %d", tag)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m, nil
}

// In is [group.Parser.In].
func (p *Parser) In(e group.Era) *Parser {
	in := *p
	in.Parser = p.Parser.In(e)
	return &in
}
