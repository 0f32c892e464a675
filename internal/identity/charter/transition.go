package charter

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/infile"
	"quorate/internal/base/outfile"
	"quorate/internal/core/receipt"
)

// A Transition is one link in a group's *chain of eras*: the certificate of an era that began with keys changed. A
// quorum of the committee before has signed it, and an honest member signs one successor. So whoever has the charter
// can check the chain link by link, and from then on no retired identity counts with it.
//
// Eras that keep the members have no link. internal/core/receipt/README.md gives the bytes, for other languages.
type Transition struct {
	Era uint64
	// These three are for signers, who can begin the era from them.
	Previous [32]byte // the id of the era before
	Base     uint64   // its last epoch
	State    State

	// Seat is the one that has a new identity, or [NoSeat]. Oldest is then its [Committee.Oldest].
	Seat   int
	Member Member
	Oldest int
	// Keys are those of members that keep their identities, by ascending seat.
	Keys []SeatKey
	// NewWallet says that the wallet keys on all cards then make the next wallet.
	NewWallet bool
	// Closes is zero in a link that changes any key.
	Closes Closure

	// Signatures are exactly a quorum's, by ascending member, each on [Committee.Endorsement].
	Signatures []Signature
}

// SeatKey is the wallet key on a member's card from a [Transition] on, and the oldest wallet that it then holds.
type SeatKey struct {
	Seat   int
	Wallet bitcoin.PublicKey
	Oldest int
}

// State is the summary of the checkpoint with which an era begins.
type State struct {
	Digest       [32]byte
	ManifestSize uint64
}

// Signature is one member's, in a [Transition].
type Signature struct {
	Member int
	Bytes  [ed25519.SignatureSize]byte
}

const (
	// MaxChainSize bounds an encoded chain that is read.
	MaxChainSize = 40 << 10
	// chainRoom bounds one that is made, to about 60 links at 5-of-7. A data folder keeps it in a superblock of 64 KiB, in
	// which proofs and a milestone may take 24.
	chainRoom = 32 << 10

	chainHeader      = "quorate eras 1\n"
	transitionFormat = 2
)

// ErrFork is wrapped by the error for a chain that a quorum has signed, and that contradicts the known one. Only more
// liars than the group tolerates can make one, such as identities that have been retired since.
var ErrFork = errors.New("the group's members have signed two different chains of eras")

func (t *Transition) appendUnsigned(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, transitionFormat), t.Era)
	dst = binary.BigEndian.AppendUint64(append(dst, t.Previous[:]...), t.Base)
	dst = binary.BigEndian.AppendUint64(append(dst, t.State.Digest[:]...), t.State.ManifestSize)
	return t.appendChanges(dst)
}

func (t *Transition) appendChanges(dst []byte) []byte {
	dst = append(dst, byte(t.Seat))
	if t.Seat != NoSeat {
		dst = append(t.Member.append(dst), byte(t.Oldest))
	}
	dst = append(dst, byte(len(t.Keys)))
	for _, k := range t.Keys {
		dst = append(append(append(dst, byte(k.Seat)), k.Wallet[:]...), byte(k.Oldest))
	}
	return appendWallets(dst, t.NewWallet, t.Closes)
}

func (t *Transition) readChanges(r *codec.Reader) {
	t.Seat = int(int8(r.Byte()))
	if t.Seat != NoSeat {
		t.Member, t.Oldest = readMember(r), int(r.Byte())
	}
	for range r.Byte() {
		k := SeatKey{Seat: int(r.Byte())}
		r.Fill(k.Wallet[:])
		k.Oldest = int(r.Byte())
		t.Keys = append(t.Keys, k)
	}
	t.NewWallet, t.Closes = readWallets(r)
}

func (t *Transition) append(dst []byte) []byte {
	dst = t.appendUnsigned(dst)
	for _, s := range t.Signatures {
		dst = append(append(dst, byte(s.Member)), s.Bytes[:]...)
	}
	return dst
}

// size is the length of the encoding, once t is signed.
func (t *Transition) size(c *Charter) int {
	return len(t.appendUnsigned(nil)) + c.Quorum()*(1+ed25519.SignatureSize)
}

func readTransition(r *codec.Reader, c *Charter) Transition {
	if format := r.Byte(); format != transitionFormat {
		r.Fail("a link in format %d, which this program doesn't know", format)
	}
	number := func() uint64 {
		var b [8]byte
		r.Fill(b[:])
		return binary.BigEndian.Uint64(b[:])
	}
	t := Transition{Era: number(), Previous: receipt.ReadHash(r), Base: number(), State: State{receipt.ReadHash(r), number()}}
	t.readChanges(r)
	t.Signatures = make([]Signature, c.Quorum())
	for i := range t.Signatures {
		t.Signatures[i].Member = int(r.Byte())
		r.Fill(t.Signatures[i].Bytes[:])
	}
	return t
}

// Began returns the link by which the committee took its seats. The founders have none.
func (c *Committee) Began() (_ Transition, ok bool) { return c.began, c.previous != nil }

// Endorsement returns the statement, without its signature, by which a member of c agrees to a transition. Its Block is
// the ID of the next committee, which covers the charter, the committee before, and all of t but the signatures. Its heads
// are zero, so it attests nothing.
func (c *Committee) Endorsement(member int, t Transition) *receipt.Statement {
	before := slices.Concat([]byte("quorate committee 1\n"), c.Charter.fingerprint[:], c.seating.ID[:])
	return &receipt.Statement{Member: member, Block: sha256.Sum256(t.appendUnsigned(before))}
}

// CheckEndorsement checks a signature that may go into a link. Blocks are checked with the cofactor, which lets through
// signatures that OpenSSL refuses. A link is for ever, so one of those would lock out every client that uses that library.
func (c *Committee) CheckEndorsement(s *receipt.Statement) error {
	if s.Member >= len(c.members) || !ed25519.Verify(c.members[s.Member].Identity, s.Message(c.Charter.address), s.Signature[:]) {
		return fmt.Errorf("the signature of member %d is false", s.Member)
	}
	return nil
}

// unsigned is [Committee.Next] without a look at the signatures.
func (c *Committee) unsigned(t Transition) (*Committee, error) {
	if t.Era <= c.Era() {
		return nil, fmt.Errorf("it doesn't come after era %d", c.Era())
	}
	next := &Committee{Charter: c.Charter, members: c.Members(), wallet: c.wallet, oldest: slices.Clone(c.oldest), open: c.open, previous: c, began: t}
	next.seating = receipt.Seating{Era: t.Era, ID: c.Endorsement(0, t).Block}
	if t.Seat != NoSeat {
		if err := c.checkNewcomer(t.Seat, t.Member); err != nil {
			return nil, err
		}
		next.members[t.Seat] = t.Member
		if err := next.takeKey(SeatKey{t.Seat, t.Member.Wallet, t.Oldest}); err != nil {
			return nil, err
		}
	}
	for i, k := range t.Keys {
		if k.Seat == t.Seat || i > 0 && k.Seat <= t.Keys[i-1].Seat {
			return nil, errors.New("a seat has two cards, or the seats don't ascend")
		}
		if err := next.takeKey(k); err != nil {
			return nil, err
		}
	}
	if t.Closes != (Closure{}) {
		return next, next.closeWallets()
	}
	if t.NewWallet {
		return next, next.makeWallet()
	}
	return next, nil
}

// takeKey is a step of [Committee.unsigned].
func (c *Committee) takeKey(k SeatKey) error {
	before := c.previous
	if err := c.checkSeat(k.Seat); err != nil {
		return err
	}
	if err := before.checkWalletKey(k.Seat, k.Wallet); err != nil {
		return err
	}
	m := &c.members[k.Seat]
	switch {
	case k.Oldest > before.wallet.Number()+1:
		return fmt.Errorf("the group has no wallet %d", k.Oldest)
	case k.Wallet != m.Wallet && !c.began.NewWallet:
		return fmt.Errorf("the card of %s has a new wallet key, and the vote makes no new wallet", m.Name)
	}
	m.Wallet, c.oldest[k.Seat] = k.Wallet, k.Oldest
	return nil
}

// makeWallet is the last step of [Committee.unsigned]. A seat that held no wallet then holds the new one.
func (c *Committee) makeWallet() (err error) {
	keys, changed := make([]bitcoin.PublicKey, len(c.members)), false
	for seat, m := range c.members {
		keys[seat], changed = m.Wallet, changed || m.Wallet != c.wallet.Key(seat)
	}
	switch {
	case !changed:
		return errors.New("the new wallet would have the same keys as the present one; bring a card with a new wallet key")
	case c.wallet.Deriver() == nil:
		return fmt.Errorf("a group of %d members has room for only one address, so new wallet keys need a succession", len(c.members))
	case c.wallet.Number() == bitcoin.MaxWallets-1:
		return fmt.Errorf("the group has had %d wallets, which is the most; seats can still change, and new wallet keys need a succession", bitcoin.MaxWallets)
	}
	c.wallet, err = c.wallet.Next(keys)
	return err
}

// Next returns the committee after a transition, if a quorum of c has signed that.
func (c *Committee) Next(t Transition) (*Committee, error) {
	next, err := c.unsigned(t)
	if err == nil {
		err = c.checkSignatures(t)
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate of era %d: %w", t.Era, err)
	}
	return next, nil
}

func (c *Committee) checkSignatures(t Transition) error {
	if len(t.Signatures) != c.Charter.Quorum() {
		return fmt.Errorf("it has %d signatures, and needs %d", len(t.Signatures), c.Charter.Quorum())
	}
	for i, signature := range t.Signatures {
		if signature.Member < 0 || i > 0 && signature.Member <= t.Signatures[i-1].Member {
			return errors.New("its members don't ascend")
		}
		s := c.Endorsement(signature.Member, t)
		s.Signature = signature.Bytes
		if err := c.CheckEndorsement(s); err != nil {
			return err
		}
	}
	return nil
}

// Chain returns the encoded chain from the founders to c. It is the content of a file charter.eras.
func (c *Committee) Chain() []byte {
	if c.previous == nil {
		return append([]byte(chainHeader), c.Charter.fingerprint[:]...)
	}
	return c.began.append(c.previous.Chain())
}

func (c *Committee) chainSize() int { return len(c.Chain()) }

// Follow checks an encoded chain link by link, and returns its last committee. It never goes back: for a chain that
// ends at c or before, it returns c itself. It checks the signatures only of the links that c lacks.
func (c *Committee) Follow(chain []byte) (*Committee, error) {
	links, err := c.Charter.readChain(chain)
	if err != nil {
		return nil, err
	}
	last := c.At(0)
	for _, t := range links {
		if known := c.At(t.Era); known.previous == last && bytes.Equal(known.began.appendUnsigned(nil), t.appendUnsigned(nil)) {
			last = known
		} else if last, err = last.Next(t); err != nil {
			return nil, err
		}
	}
	switch {
	case c.Descends(last.seating):
		return c, nil
	case last.Descends(c.seating):
		return last, nil
	}
	return nil, fmt.Errorf("%w: one leads to era %d, and the known one to era %d", ErrFork, last.Era(), c.Era())
}

func (c *Charter) readChain(chain []byte) (links []Transition, err error) {
	rest, ok := bytes.CutPrefix(chain, []byte(chainHeader))
	if !ok || len(chain) > MaxChainSize {
		return nil, errors.New("it is no chain of eras")
	}
	if rest, ok = bytes.CutPrefix(rest, c.fingerprint[:]); !ok {
		return nil, errors.New("it is the chain of eras of another charter, so delete it if it is left over from that one")
	}
	r := codec.NewReader(rest)
	for r.Len() > 0 && r.Err() == nil {
		links = append(links, readTransition(r, c))
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("the chain of eras is damaged: %w", err)
	}
	return links, nil
}

// FollowFile is [Committee.Follow] for the chain in a file. The error for a missing one is [fs.ErrNotExist].
func (c *Committee) FollowFile(path string) (*Committee, error) {
	chain, err := infile.Read(path)
	if err != nil {
		return nil, err
	}
	if c, err = c.Follow(chain); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// SaveChain durably writes [Committee.Chain] to a file. It replaces only a chain of the same group that is no longer.
func (c *Committee) SaveChain(path string) error {
	earlier := outfile.Kind{Name: "an earlier chain of this group's eras", Is: func(file io.Reader) bool {
		chain, err := io.ReadAll(io.LimitReader(file, MaxChainSize+1))
		last, _ := c.Follow(chain)
		return err == nil && last == c
	}}
	return earlier.WriteBytes(path, c.Chain())
}
