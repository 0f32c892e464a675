package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/core/catchup"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// Message is what signers send each other: an *order.Block, [Fetch], [FetchSince], [Evidence], [Shares],
// [Forecast], [Notice], [Poll], [Index], [PeerStatus], catchup.Query or catchup.Reply.
type Message any

// Fetch asks for blocks by name.
type Fetch []order.Ref

// FetchSince asks for the blocks from a round on.
type FetchSince uint64

// Evidence names the blocks from which the sender decided epochs that have no history.
type Evidence []order.Ref

// Shares carries the sender's own signatures.
type Shares []cosign.Share

// PeerStatus tells a peer how far the sender has got.
type PeerStatus struct {
	Ask         bool   // the sender wants the peer's status in return
	Question    uint64 // chosen by the signer that asks
	Incarnation uint64 // the sender's
	Integrity   Integrity
	Trouble     Trouble
	Frontier    order.Frontier
	Yours       uint64 // the round of the peer's latest block that the sender holds
	Offers      uint64 // the sender can prove every epoch before this one
	// Statement attests a recent epoch. It certifies what no block does, in a group that stands still.
	Statement *receipt.Statement
}

// The first byte of each message. Lower ones are the formats of blocks, and those from 64 on are
// package notary's.
const (
	tagFetch = 16 + iota
	tagFetchSince
	tagEvidence
	tagShares
	tagPeerStatus
	tagQuery
	tagReply
	tagForecast
	tagNotice
	tagPoll
	tagIndex
)

// Encode returns a message's bytes.
func Encode(m Message) []byte {
	switch m := m.(type) {
	case *order.Block:
		return m.Bytes
	case Fetch:
		return encodeRefs(tagFetch, m)
	case Evidence:
		return encodeRefs(tagEvidence, m)
	case FetchSince:
		return binary.AppendUvarint([]byte{tagFetchSince}, uint64(m))
	case Shares:
		return cosign.AppendShares(append(make([]byte, 0, 16+72*len(m)), tagShares), m)
	case Notice:
		return (*receipt.Statement)(&m).Append([]byte{tagNotice})
	case Poll:
		return binary.AppendUvarint([]byte{tagPoll}, uint64(m))
	case Index:
		out := binary.AppendUvarint(binary.AppendUvarint([]byte{tagIndex}, uint64(m.Poll)), m.Epoch)
		return codec.AppendBool(binary.AppendUvarint(out, m.Mark), m.Unsure)
	case Forecast:
		return append(binary.AppendUvarint([]byte{tagForecast}, m.Epoch), m.Digest[:]...)
	case PeerStatus:
		out := m.Frontier.Append(codec.AppendInt(codec.AppendBool([]byte{tagPeerStatus}, m.Ask), int(m.Integrity)))
		for _, n := range []uint64{m.Question, m.Incarnation, m.Yours, m.Offers, uint64(m.Trouble)} {
			out = binary.AppendUvarint(out, n)
		}
		if m.Statement != nil {
			out = m.Statement.Append(out)
		}
		return out
	case catchup.Query:
		return m.Append([]byte{tagQuery})
	case catchup.Reply:
		return m.Append([]byte{tagReply})
	}
	panic(fmt.Sprintf("replica: %T is not a message", m))
}

func encodeRefs(tag byte, refs []order.Ref) []byte {
	out := codec.AppendInt([]byte{tag}, len(refs))
	for _, ref := range refs {
		out = ref.Append(out)
	}
	return out
}

// Parser turns bytes into messages. Each link can run it in its own goroutine.
type Parser struct {
	charter  *charter.Charter
	verifier *receipt.Verifier
	Group    *order.Group
}

// NewParser returns the parser for a group's messages.
func NewParser(c *charter.Charter) *Parser {
	g := &order.Group{ID: c.Fingerprint(), Treasury: c.Address(), Keys: c.Identities(), Quorum: c.Quorum(), Depth: c.Depth}
	return &Parser{charter: c, verifier: c.NewVerifier(), Group: g}
}

// Parse decodes a message and checks every signature in it that can be checked cheaply: a block's
// own, and those of its requests and approvals. A block with one bad signature is bad as a whole,
// so whatever is ordered was checked by an honest signer, and a replay need check nothing.
func (p *Parser) Parse(data []byte) (Message, error) {
	m, err := p.Decode(data)
	switch m := m.(type) {
	case *order.Block:
		err = p.Group.Verify(m)
		if err == nil {
			err = content(m).Payload.Verify(p.charter)
		}
	case Notice:
		err = p.verifier.CheckStatement((*receipt.Statement)(&m))
	case PeerStatus:
		if m.Statement != nil {
			err = p.verifier.CheckStatement(m.Statement)
		}
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// Decode is Parse without the signature checks. The message keeps data.
func (p *Parser) Decode(data []byte) (Message, error) {
	if order.IsBlock(data) {
		b, err := p.decodeBlock(data)
		if err != nil {
			return nil, err
		}
		return b, nil
	}
	var m Message
	r := codec.NewReader(data)
	switch tag := r.Byte(); tag {
	case tagFetch:
		m = Fetch(p.readRefs(r, order.MaxFetch))
	case tagEvidence:
		m = Evidence(p.readRefs(r, order.MaxEvidence))
	case tagFetchSince:
		m = FetchSince(order.ReadRound(r))
	case tagShares:
		m = Shares(cosign.ReadShares(r))
	case tagNotice:
		m = Notice(*p.readStatement(r))
	case tagPoll:
		m = Poll(r.Uvarint())
	case tagIndex:
		m = Index{Poll: Poll(r.Uvarint()), Epoch: order.ReadRound(r), Mark: r.Uvarint(), Unsure: r.Bool()}
	case tagForecast:
		f := Forecast{Epoch: order.ReadRound(r)}
		r.Fill(f.Digest[:])
		m = f
	case tagPeerStatus:
		m = p.readPeerStatus(r)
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

func (p *Parser) readRefs(r *codec.Reader, limit int) []order.Ref {
	refs := make([]order.Ref, r.Count(limit, sha256.Size))
	for i := range refs {
		refs[i] = p.Group.ReadRef(r)
	}
	return refs
}

func (p *Parser) readStatement(r *codec.Reader) *receipt.Statement {
	s := new(receipt.ReadStatement(r))
	p.verifier.Recognize(s)
	return s
}

func (p *Parser) readPeerStatus(r *codec.Reader) PeerStatus {
	s := PeerStatus{
		Ask: r.Bool(), Integrity: Integrity(r.Int(int(Provisional))), Frontier: p.Group.ReadFrontier(r),
		Question: r.Uvarint(), Incarnation: r.Uvarint(), Yours: order.ReadRound(r), Offers: order.ReadRound(r), Trouble: Trouble(r.Int(int(troubles - 1))),
	}
	if r.Len() > 0 {
		s.Statement = p.readStatement(r)
		if s.Statement.Member >= p.charter.Size() {
			r.Fail("a statement by member %d", s.Statement.Member)
		}
	}
	return s
}
