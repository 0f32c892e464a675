// Package oldchange holds the operators' changes and approvals as releases 0.1.0 to 0.4.0 encoded
// and signed them. The frozen plan reads them from old blocks and old states.
package oldchange

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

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
func (a Action) Needs(c *charter.Charter) int {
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
	Policy *charter.Policy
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

func (c Change) check(network bitcoin.Network) error {
	switch c = c.encoded(); {
	case c.Action < SetPolicy || c.Action > Resume:
		return fmt.Errorf("unknown %v", c.Action)
	case (c.Action == SetPolicy) != (c.Policy != nil):
		return errors.New("a change carries a policy exactly when it sets one")
	case c.Policy != nil:
		return c.Policy.Check(network)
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

// Sign signs a change as the member that holds identity.
func Sign(c *charter.Charter, identity ed25519.PrivateKey, ch Change, expires time.Time) (*Approval, error) {
	member, ok := c.Founding().Member(identity.Public().(ed25519.PublicKey))
	if !ok {
		return nil, errors.New("these keys belong to no member of the charter")
	}
	if err := ch.check(c.Network); err != nil {
		return nil, err
	}
	a := &Approval{Member: member, Change: ch, Expires: time.UnixMilli(expires.UnixMilli())}
	a.Signature = [64]byte(ed25519.Sign(identity, a.statement(c)))
	return a, nil
}

// Verify checks that a member signed a for this charter, and that its change is well formed.
// Whether it has expired or names the present version is for the treasury to say.
func (a *Approval) Verify(c *charter.Charter) error {
	if a.Member < 0 || a.Member >= c.Size() {
		return fmt.Errorf("the charter has no member %d", a.Member)
	}
	if err := a.Change.check(c.Network); err != nil {
		return err
	}
	if m := c.Members[a.Member]; !ed25519.Verify(m.Identity, a.statement(c), a.Signature[:]) {
		return fmt.Errorf("the approval was not signed by %s for this charter", m.Name)
	}
	return nil
}

// statement is what a member signs. An identity may serve many groups, so it names the charter.
func (a *Approval) statement(c *charter.Charter) []byte {
	digest, fingerprint := a.Change.Digest(), c.Fingerprint()
	b := codec.AppendBytes(nil, "quorate approval 1")
	b = append(b, fingerprint[:]...)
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
	a := &Approval{Member: r.Int(charter.MaxSize - 1), Change: ReadChange(r), Expires: time.UnixMilli(int64(r.Uvarint()))}
	r.Fill(a.Signature[:])
	return a
}

// Release 0.2.0 refuses a block with an action that it doesn't know. Were a newer program to accept
// that block, one faulty member could split a group that runs both. So Close and Sweep are encoded
// as changes that 0.2.0 decodes, verifies and then ignores: a resume, and a policy that allows only the
// successor's address, each for a version of the rules that no group reaches.
const successionBit = 1 << 62

// encoded returns the change whose binary form stands for c.
func (c Change) encoded() Change {
	switch c.Action {
	case Close:
		return Change{Action: Resume, Version: c.Version | successionBit}
	case Sweep:
		policy := &charter.Policy{Allow: []string{c.Successor}, MinFeeRate: 1, MaxFeeRate: 1}
		return Change{Action: SetPolicy, Version: c.Version | successionBit, Policy: policy}
	}
	return c
}

// decoded undoes encoded.
func (c Change) decoded() Change {
	if c.Version&successionBit == 0 {
		return c
	}
	meant := Change{Action: Close, Version: c.Version &^ successionBit}
	if c.Policy != nil && len(c.Policy.Allow) == 1 {
		meant.Action, meant.Successor = Sweep, c.Policy.Allow[0]
	}
	if !bytes.Equal(meant.Append(nil), c.Append(nil)) {
		return c
	}
	return meant
}

// ReadPolicy reads a policy that has only the fields which those releases knew. They refused a block with
// any other, so accepting one now would change their order.
func ReadPolicy(r *codec.Reader) *charter.Policy {
	p := charter.ReadPolicy(r)
	known := &charter.Policy{
		Requesters: p.Requesters, MaxAmount: p.MaxAmount, MinAmount: p.MinAmount, VolumeLimit: p.VolumeLimit, VolumeWindow: p.VolumeWindow,
		Allow: p.Allow, Deny: p.Deny, MinFeeRate: p.MinFeeRate, MaxFeeRate: p.MaxFeeRate, ShareUpTo: p.ShareUpTo, ShareWait: p.ShareWait,
	}
	if p.HasControls() || !bytes.Equal(known.Append(nil), p.Append(nil)) {
		r.Fail("the policy has a field of a later release")
	}
	return known
}
