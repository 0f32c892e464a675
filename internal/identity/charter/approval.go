package charter

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/codec"
)

// MaxApprovalSize bounds the binary form of an approval.
const MaxApprovalSize = 128 << 10

// Approval is one member's signed consent to a change.
type Approval struct {
	Member int
	Change Change
	// Expires is judged by the treasury's agreed clock, to the millisecond.
	Expires   time.Time
	Signature [64]byte
}

// Approve signs a change as the member that holds identity.
func (c *Committee) Approve(identity ed25519.PrivateKey, ch Change, expires time.Time) (*Approval, error) {
	member, ok := c.Member(identity.Public().(ed25519.PublicKey))
	if !ok {
		return nil, errors.New("these keys belong to no member of the charter")
	}
	if err := c.Charter.CheckChange(ch); err != nil {
		return nil, err
	}
	a := &Approval{Member: member, Change: ch, Expires: time.UnixMilli(expires.UnixMilli())}
	a.Signature = [64]byte(ed25519.Sign(identity, c.Charter.statement(a)))
	return a, nil
}

// VerifyApproval checks that a member signed a for this charter, and that its change is well formed.
// Whether it has expired or names the present version is for the treasury to say.
func (c *Committee) VerifyApproval(a *Approval) error {
	if a.Member < 0 || a.Member >= len(c.members) {
		return fmt.Errorf("the charter has no member %d", a.Member)
	}
	if !a.Change.Sealed() && !a.Change.Action.OfOldWallets() { // release 0.6.0 sees only a sound envelope, so the plan checks what that holds
		if err := c.Charter.CheckChange(a.Change); err != nil {
			return err
		}
	}
	if m := c.members[a.Member]; !ed25519.Verify(m.Identity, c.Charter.statement(a), a.Signature[:]) {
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
