package replica

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/core/cosign"
	"quorate/internal/identity/charter"
)

// newRoster returns a roster that calls only on the members that hold the wallets which a template spends from.
func newRoster(c *charter.Committee) *cosign.Roster {
	roster := cosign.NewRoster(c.Charter.Size())
	for member := range c.Charter.Size() {
		if c.Holds(member, c.Wallet().Number()) {
			roster.Excuse(member, c.Oldest(member)-1)
		} else {
			roster.Excuse(member, bitcoin.MaxWallets-1)
		}
	}
	return roster
}

// Committee returns who holds the seats in the signer's era.
func (r *Replica) Committee() *charter.Committee { return r.parser.Committee }

// Learn takes a committee from a chain of eras that has not come from a peer. If that is later than the signer's own,
// the signer is then [Replica.Leaving], unless its disk is evidence that it must keep.
func (r *Replica) Learn(c *charter.Committee) { r.member.Learn(c) }

// NextCommittee returns who holds the seats in the era for which the signer is [Replica.Leaving]. If its identity is
// not among them, it is retired. It then begins that era only if its operator has the seat's new identity.
func (r *Replica) NextCommittee() *charter.Committee {
	era, ok := r.nextEra()
	invariant.Assert(ok, "only a signer that is leaving has a next committee")
	return r.parser.In(era).Committee
}
