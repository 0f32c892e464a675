package charter

import (
	"encoding/hex"

	"quorate/internal/base/bitcoin"
)

// firstBound is the first version of the plan whose programs know an audience other than the address.
const firstBound = 3

// firstStrict is the first whose groups' blocks can hold no signature for their address alone, even on regtest.
const firstStrict = 6

// Bound reports whether the audience names the charter. It does unless the group began under an earlier
// version of the plan: any of its signers and clients may then run a program that knows only the address.
// A batch for such a group names the charter by a tag in its body instead.
func (c *Charter) Bound() bool { return c.PlanVersion >= firstBound }

// Audience returns the text by which a requester's signature names the group.
//
// Charters with the same wallet keys have one address, so it has the fingerprint too: what was signed for a
// trial is then worth nothing in production. It never changes, since a block's validity depends on it.
func (c *Charter) Audience() string { return c.audience }

// Audiences returns all that are valid in a block, [Charter.Audience] first. In the regtest groups of earlier releases
// the address alone is valid too, since their logs may hold such batches.
// No signer takes a new one, and from plan 7 on they are ignored.
func (c *Charter) Audiences() []string {
	if c.Bound() && c.lenient() {
		return []string{c.audience, c.address}
	}
	return []string{c.audience}
}

func (c *Charter) lenient() bool { return c.Network == bitcoin.Regtest && c.PlanVersion < firstStrict }

func (c *Charter) makeAudience() string {
	if !c.Bound() {
		return c.address
	}
	return c.ReadAudience()
}

// NeedsTag reports whether every plan since 4 ignores a batch that doesn't name the charter by a tag. On regtest, only
// plan 7 and later do.
func (c *Charter) NeedsTag() bool { return !c.Bound() && c.Network != bitcoin.Regtest }

// ReadAudience returns the text by which a read credential names the group. No block holds a credential,
// so it has the fingerprint under any charter.
func (c *Charter) ReadAudience() string {
	return c.address + "/" + hex.EncodeToString(c.fingerprint[:])
}
