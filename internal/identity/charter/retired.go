package charter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
)

// HasRetired reports whether any identity has lost its seat.
func (c *Committee) HasRetired() bool {
	return c.previous != nil && (c.began.Seat != NoSeat || c.previous.HasRetired())
}

// WithoutRetired returns a policy for another group, which won't know whose identities this one has retired. Each of those
// is replaced by a key that nobody has. To leave the entry out could loosen the policy: with no approver, all operators approve.
// If there is none, the result is p itself.
func (c *Committee) WithoutRetired(p *Policy) *Policy {
	next, replaced := *p, false
	void := func(key *ed25519.PublicKey) {
		if c.Retired(*key) {
			*key, replaced = nobodysKey(*key), true
		}
	}
	next.Requesters, next.Readers, next.Approvers = slices.Clone(p.Requesters), slices.Clone(p.Readers), slices.Clone(p.Approvers)
	for i := range next.Requesters {
		void(&next.Requesters[i].Key)
	}
	for i := range next.Readers {
		void(&next.Readers[i].Key)
	}
	for i := range next.Approvers {
		void(&next.Approvers[i].Key)
	}
	if !replaced {
		return p
	}
	return &next
}

// nobodysKey hashes a key until it meets a point of the curve, whose secret is then unknown.
func nobodysKey(key ed25519.PublicKey) ed25519.PublicKey {
	for {
		hash := sha256.Sum256(append([]byte("quorate retired identity 1\n"), key...))
		if key = hash[:]; checkKey(key) == nil {
			return key
		}
	}
}
