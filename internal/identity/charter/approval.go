package charter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/codec"
)

// MaxApprovalSize bounds the binary form of an approval.
const MaxApprovalSize = 128 << 10

// Action is what a change does.
type Action uint8

// The actions. Their values are stored and signed.
const (
	SetPolicy Action = iota + 1
	Pause
	Resume
	// These two end a group, and have the binary form of others: see [Change.encoded].
	Close // admit no more requests, for good
	Sweep // send a closed group's funds to its successor
)

func (a Action) String() string {
	switch a {
	case SetPolicy:
		return "set-policy"
	case Pause:
		return "pause"
	case Resume:
		return "resume"
	case Close:
		return "close"
	case Sweep:
		return "sweep"
	}
	return fmt.Sprintf("action %d", uint8(a))
}

// Needs returns how many members must approve an action. Stopping payouts takes only enough to
// include one honest operator. Anything that lets money move takes a quorum.
func (c *Charter) Needs(a Action) int {
	if a == Pause {
		return c.WeakQuorum()
	}
	return c.Quorum()
}

// Change is one step in the history of a treasury's rules.
type Change struct {
	Action Action
	// Version is the version of the rules that the change applies to. Every change that takes
	// effect raises it, which is why an old approval can't be replayed.
	Version uint64
	// Policy is the whole new policy for SetPolicy, and nil otherwise.
	Policy *Policy
	// Successor is the address that Sweep sends the funds to, and empty otherwise.
	Successor string
}

// Digest identifies the change. Approvals count together when their digests are equal.
func (c Change) Digest() [32]byte {
	return sha256.Sum256(c.Append(codec.AppendBytes(nil, "quorate change 1")))
}

// Append appends the change's binary form.
func (c Change) Append(dst []byte) []byte {
	c = c.encoded()
	dst = binary.AppendUvarint(append(dst, byte(c.Action)), c.Version)
	if c.Action == SetPolicy {
		dst = c.Policy.Append(dst)
	}
	return dst
}

// ReadChange reads what Append wrote.
func ReadChange(r *codec.Reader) Change {
	c := Change{Action: Action(r.Byte()), Version: r.Uvarint()}
	switch c.Action {
	case SetPolicy:
		c.Policy = ReadPolicy(r)
	case Pause, Resume:
	default:
		r.Fail("unknown %v", c.Action)
	}
	return c.decoded()
}

func (c *Charter) checkChange(ch Change) error {
	switch ch = ch.encoded(); {
	case ch.Action < SetPolicy || ch.Action > Resume:
		return fmt.Errorf("unknown %v", ch.Action)
	case (ch.Action == SetPolicy) != (ch.Policy != nil):
		return errors.New("a change carries a policy exactly when it sets one")
	case ch.Policy != nil:
		return ch.Policy.Check(c.Network)
	}
	return nil
}

// Approval is one member's signed consent to a change.
type Approval struct {
	Member int
	Change Change
	// Expires is judged by the treasury's agreed clock, to the millisecond.
	Expires   time.Time
	Signature [64]byte
}

// Approve signs a change as the member that holds identity.
func (c *Charter) Approve(identity ed25519.PrivateKey, ch Change, expires time.Time) (*Approval, error) {
	member, ok := c.Member(identity.Public().(ed25519.PublicKey))
	if !ok {
		return nil, errors.New("these keys belong to no member of the charter")
	}
	if err := c.checkChange(ch); err != nil {
		return nil, err
	}
	a := &Approval{Member: member, Change: ch, Expires: time.UnixMilli(expires.UnixMilli())}
	a.Signature = [64]byte(ed25519.Sign(identity, c.statement(a)))
	return a, nil
}

// VerifyApproval checks that a member signed a for this charter, and that its change is well formed.
// Whether it has expired or names the present version is for the treasury to say.
func (c *Charter) VerifyApproval(a *Approval) error {
	if a.Member < 0 || a.Member >= c.Size() {
		return fmt.Errorf("the charter has no member %d", a.Member)
	}
	if err := c.checkChange(a.Change); err != nil {
		return err
	}
	if m := c.Members[a.Member]; !ed25519.Verify(m.Identity, c.statement(a), a.Signature[:]) {
		return fmt.Errorf("the approval was not signed by %s for this charter", m.Name)
	}
	return nil
}

// statement is what a member signs. An identity may serve many groups, so it names the charter.
func (c *Charter) statement(a *Approval) []byte {
	digest := a.Change.Digest()
	b := codec.AppendBytes(nil, "quorate approval 1")
	b = append(b, c.fingerprint[:]...)
	b = append(b, digest[:]...)
	return binary.AppendUvarint(b, uint64(a.Expires.UnixMilli()))
}

// Append appends the approval's binary form.
func (a *Approval) Append(dst []byte) []byte {
	dst = codec.AppendInt(dst, a.Member)
	dst = a.Change.Append(dst)
	dst = binary.AppendUvarint(dst, uint64(a.Expires.UnixMilli()))
	return append(dst, a.Signature[:]...)
}

// ReadApproval reads what Append wrote. It does not check the signature.
func ReadApproval(r *codec.Reader) *Approval {
	a := &Approval{Member: r.Int(MaxSize - 1), Change: ReadChange(r), Expires: time.UnixMilli(int64(r.Uvarint()))}
	r.Fill(a.Signature[:])
	return a
}
