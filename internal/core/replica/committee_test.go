package replica

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// signedForSeat returns a message of each kind in which the signature of one seat is by its holder among signers.
func signedForSeat(t *testing.T, p *Parser, seat int, signers *chartertest.Group) map[string]Message {
	key := signers.Keys[seat].Identity
	block := func(author int, key ed25519.PrivateKey, approvals ...*charter.Approval) *order.Block {
		c := &Content{Payload: &treasury.Payload{Speaks: treasury.Version, Approvals: approvals}}
		b := &order.Block{Ref: order.Ref{Round: 1, Author: author}, Attested: receipt.Heads{}.Append(nil), Payload: c.Append(nil)}
		p.Group.Seal(b, key)
		return b
	}
	approval, err := signers.Committee.Approve(key, charter.Change{Action: charter.Pause}, time.Unix(2e9, 0))
	require.NoError(t, err)
	statement := p.Verifier.Sign(seat, key, receipt.Heads{receipt.Outcomes: {Height: 3}})
	return map[string]Message{
		"a block":                      block(seat, key),
		"an approval in another block": block(0, signers.Keys[0].Identity, approval),
		"an attestation in a status":   group.PeerStatus{Statement: statement},
		"a notice":                     Notice(*statement),
		"an endorsement":               group.Endorsement(*statement),
	}
}

func TestMessagesTakeTheKeysOfTheErasCommittee(t *testing.T) {
	present := seven.Replacing(6, "hal")
	first := NewParser(present.Committee)
	for _, p := range []*Parser{first, first.In(group.Era{Number: 2, Chain: present.Committee.Chain()})} {
		for kind, m := range signedForSeat(t, p, 6, present) {
			_, err := p.Parse(Encode(m))
			require.NoError(t, err, "%s by the newcomer, in era %d", kind, p.Era.Number)
		}
		for kind, m := range signedForSeat(t, p, 6, seven) {
			_, err := p.Parse(Encode(m))
			require.Error(t, err, "%s by the leaver, in era %d", kind, p.Era.Number)
		}
	}
}
