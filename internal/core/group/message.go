package group

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"quorate/internal/base/codec"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// Message is what signers send each other: an *order.Block, [Fetch], [FetchSince], [Lease], order.Sounding, [Evidence],
// [Forecast], [PeerStatus], [Endorsement], [Era], catchup.Query or catchup.Reply.
type Message any

// Fetch asks for blocks by name.
type Fetch []order.Ref

// FetchSince asks for the blocks from a round on.
type FetchSince uint64

// Lease is an [order.Lease] on its way.
type Lease struct {
	Author int
	Until  uint64
}

// Evidence names the blocks from which the sender decided epochs that have no history.
type Evidence []order.Ref

// Trouble is the owner's word for what is wrong with a signer. The group only carries it.
type Trouble uint8

// PeerStatus tells a peer how far the sender has got.
type PeerStatus struct {
	Era         [32]byte // the id of the sender's, or zero in the first
	Ask         bool     // the sender wants the peer's status in return
	Question    uint64   // chosen by the signer that asks
	Incarnation uint64   // the sender's
	Integrity   Integrity
	Copied      bool // its disk is a copy: see [copying]
	Vouches     bool // its operator says that the copies lack nothing
	Backup      BackupStatus
	Trouble     Trouble
	Frontier    order.Frontier
	Yours       uint64 // the round of the peer's latest block that the sender holds
	Offers      uint64 // the sender can prove every epoch before this one
	// Statement attests a recent epoch. It certifies what no block does, in a group that stands still.
	Statement *receipt.Statement
}

// The first byte of each message. Lower ones are the formats of blocks.
const (
	tagFetch = 16 + iota
	tagFetchSince
	tagLease
	tagEvidence
	tagPeerStatus
	tagQuery
	tagReply
	tagForecast
	tagEndorsement
	tagEra
	tagSounding
)

// FirstFreeTag is the lowest first byte that the owner may give messages of its own.
const FirstFreeTag = 32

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
	case Lease:
		return binary.AppendUvarint(codec.AppendInt([]byte{tagLease}, m.Author), m.Until)
	case order.Sounding:
		return m.Append([]byte{tagSounding})
	case Forecast:
		return append(binary.AppendUvarint([]byte{tagForecast}, m.Epoch), m.Digest[:]...)
	case PeerStatus:
		out := m.Frontier.Append(codec.AppendInt(codec.AppendBool([]byte{tagPeerStatus}, m.Ask), int(m.Integrity)))
		for _, n := range []uint64{m.Question, m.Incarnation, m.Yours, m.Offers, uint64(m.Trouble)} {
			out = binary.AppendUvarint(out, n)
		}
		out = append(m.Backup.append(codec.AppendBool(codec.AppendBool(out, m.Copied), m.Vouches)), m.Era[:]...)
		if m.Statement != nil {
			out = m.Statement.Append(out)
		}
		return out
	case Endorsement:
		return (*receipt.Statement)(&m).Append([]byte{tagEndorsement})
	case Era:
		return m.append([]byte{tagEra})
	case catchup.Query:
		return m.Append([]byte{tagQuery})
	case catchup.Reply:
		return m.Append([]byte{tagReply})
	}
	panic(fmt.Sprintf("group: %T is not a message", m))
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
	Era       Era
	Committee *charter.Committee // the era's. Group and Verifier have its keys.
	Group     *order.Group
	Verifier  *receipt.Verifier
	codec     Codec
}

// NewParser returns the parser for the messages of the era with which a committee took its seats.
func NewParser(committee *charter.Committee, payloads Codec) *Parser {
	c := committee.Charter
	g := &order.Group{ID: c.Fingerprint(), Treasury: c.Address(), Quorum: c.Quorum(), Depth: c.Depth}
	return Parser{Group: g, codec: payloads}.under(committee).In(FirstEra(committee))
}

// under returns a copy of p that believes a committee, and nobody else.
func (p Parser) under(c *charter.Committee) *Parser {
	p.Committee, p.Verifier, p.Group = c, c.NewVerifier(), new(*p.Group)
	p.Group.Keys, p.Group.Seating = c.Identities(), c.Seating()
	return &p
}

// Parse decodes a message and checks every signature in it that can be checked cheaply: a block's
// own, and those in its payload. A block with one bad signature is bad as a whole,
// so whatever is ordered was checked by an honest signer, and a replay need check nothing.
func (p *Parser) Parse(data []byte) (Message, error) {
	m, err := p.Decode(data)
	switch m := m.(type) {
	case *order.Block:
		err = p.Group.Verify(m)
		if err == nil {
			err = p.codec.Verify(m, p.Committee)
		}
	case PeerStatus:
		if m.Statement != nil {
			err = p.Verifier.CheckStatement(m.Statement)
		}
	case Endorsement:
		err = p.Committee.CheckEndorsement((*receipt.Statement)(&m))
	case Era:
		checked, err := p.checkEra(m)
		if err != nil {
			return nil, err
		}
		return checked, nil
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
	case tagLease:
		m = Lease{Author: r.Int(len(p.Group.Keys) - 1), Until: order.ReadRound(r)}
	case tagSounding:
		m = p.Group.ReadSounding(r)
	case tagForecast:
		f := Forecast{Epoch: order.ReadRound(r)}
		r.Fill(f.Digest[:])
		m = f
	case tagPeerStatus:
		m = p.readPeerStatus(r)
	case tagEndorsement:
		m = Endorsement(*p.ReadStatement(r))
	case tagEra:
		m = readEra(r)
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
	return p.decodeUnless(data, func(order.Ref) bool { return false })
}

// decodeUnless only skims the payload of a block whose place is settled, if the codec can.
func (p *Parser) decodeUnless(data []byte, settled func(order.Ref) bool) (*order.Block, error) {
	b, err := p.Group.Decode(data)
	if err != nil {
		return nil, err
	}
	if b.Format == order.BlockFormat && len(b.Attested) != receipt.HeadsSize {
		return nil, fmt.Errorf("block: it attests %d bytes, not %d", len(b.Attested), receipt.HeadsSize)
	}
	if s, ok := p.codec.(Skimmer); ok && settled(b.Ref) {
		return b, s.Skim(b)
	}
	return b, p.codec.Decode(b)
}

func (p *Parser) readRefs(r *codec.Reader, limit int) []order.Ref {
	refs := make([]order.Ref, r.Count(limit, sha256.Size))
	for i := range refs {
		refs[i] = p.Group.ReadRef(r)
	}
	return refs
}

// ReadStatement reads a member's statement, and checks no signature.
func (p *Parser) ReadStatement(r *codec.Reader) *receipt.Statement {
	s := new(receipt.ReadStatement(r))
	p.Verifier.Recognize(s)
	return s
}

func (p *Parser) readPeerStatus(r *codec.Reader) PeerStatus {
	s := PeerStatus{
		Ask: r.Bool(), Integrity: Integrity(r.Int(int(Provisional))), Frontier: p.Group.ReadFrontier(r),
		Question: r.Uvarint(), Incarnation: r.Uvarint(), Yours: order.ReadRound(r), Offers: order.ReadRound(r), Trouble: Trouble(r.Int(math.MaxUint8)),
		Copied: r.Bool(), Vouches: r.Bool(), Backup: readBackupStatus(r, len(p.Group.Keys)),
	}
	if r.Fill(s.Era[:]); r.Len() > 0 {
		s.Statement = p.ReadStatement(r)
		if s.Statement.Member >= len(p.Group.Keys) {
			r.Fail("a statement by member %d", s.Statement.Member)
		}
	}
	return s
}
