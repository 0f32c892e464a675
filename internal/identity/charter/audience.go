package charter

import (
	"encoding/hex"
	"slices"

	"quorate/internal/base/bitcoin"
)

// firstBound is the first version of the plan whose programs know an audience other than the address.
const firstBound = 3

// firstStrict is the first whose groups take no signature for their address alone, even on regtest.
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

// Audiences returns all that are valid in a block, [Charter.Audience] first. In the regtest groups of
// earlier releases the address alone will do too, which is what the oldest clients sign for.
func (c *Charter) Audiences() []string {
	if c.Bound() && c.lenient() {
		return []string{c.audience, c.address}
	}
	return []string{c.audience}
}

// Strict returns a copy under which a caller must name the charter on regtest too. It is one signer's choice, and
// changes nothing that signers must agree on.
func (c *Charter) Strict() *Charter {
	strict := *c
	strict.strict = true
	return &strict
}

// TakesAddress reports whether a caller may name the group by its address alone.
func (c *Charter) TakesAddress() bool { return c.lenient() && !c.strict }

func (c *Charter) lenient() bool { return c.Network == bitcoin.Regtest && c.PlanVersion < firstStrict }

// CallAudiences is [Charter.Audiences] for a batch that a caller brings.
func (c *Charter) CallAudiences() []string {
	if c.TakesAddress() {
		return c.Audiences()
	}
	return []string{c.audience}
}

func (c *Charter) makeAudience() string {
	if !c.Bound() {
		return c.address
	}
	return c.ReadAudience()
}

// NeedsTag reports whether a batch must name the charter by a tag.
func (c *Charter) NeedsTag() bool { return !c.Bound() && c.Network != bitcoin.Regtest }

// ReadAudience returns the text by which a read credential names the group. No block holds a credential,
// so it has the fingerprint under any charter.
func (c *Charter) ReadAudience() string {
	return c.address + "/" + hex.EncodeToString(c.fingerprint[:])
}

// ReadAudiences is [Charter.Audiences] for read credentials.
func (c *Charter) ReadAudiences() []string {
	if c.TakesAddress() {
		return []string{c.ReadAudience(), c.address}
	}
	return []string{c.ReadAudience()}
}

// ReadingAdvice returns what to add to the error for a credential's bad signature.
func (c *Charter) ReadingAdvice() string {
	if c.Bound() || c.TakesAddress() {
		return c.SigningAdvice()
	}
	return "; this group takes no credential for its address alone: upgrade a client or command line of 0.3.0 or earlier, " +
		"or sign for ADDRESS/FINGERPRINT"
}

// SigningAdvice returns what to add to the error for a requester's bad signature.
func (c *Charter) SigningAdvice() string {
	if slices.Contains(c.CallAudiences(), c.address) {
		return ""
	}
	return "; this group takes no signature for its address alone: upgrade a client of 0.2.0 or earlier, " +
		"or sign for the audience that 'quorate charter show' prints"
}
