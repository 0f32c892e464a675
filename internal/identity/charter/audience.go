package charter

import "encoding/hex"

// firstBound is the first version of the plan whose programs know an audience other than the address.
const firstBound = 3

// Audience returns the text by which a requester's signature names the group.
//
// Charters with the same wallet keys have one address, so it has the fingerprint too: what was signed for a
// trial is then worth nothing in production. Only a group that began under an earlier version of the plan
// goes by its address alone, because any of its signers may still run a program that knows no other way.
func (c *Charter) Audience() string { return c.Audiences()[0] }

// Audiences returns all the texts that signers accept, [Charter.Audience] first. Earlier releases' clients
// sign for the address.
func (c *Charter) Audiences() []string {
	if c.PlanVersion < firstBound {
		return []string{c.address}
	}
	return []string{c.address + "/" + hex.EncodeToString(c.fingerprint[:]), c.address}
}
