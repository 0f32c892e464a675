package sim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
)

// The members once ran a trial under another charter, with the same keys and so the same address. A
// statement names only the address, and the liar has kept those of four members.
func TestStatementsFromAnotherCharterContradictNobody(t *testing.T) {
	const liar = 6
	c := newCalm(t, 1, 100)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.pay()
	for _, n := range c.nodes[:liar] {
		p, epoch := n.process, n.epoch()
		for member := range 4 {
			s := &receipt.Statement{Member: member, Heads: receipt.Heads{{Height: epoch, Hash: receipt.Hash{1}}}}
			copy(s.Signature[:], ed25519.Sign(c.group.Keys[member].Identity, s.Message(c.group.Charter.Address())))
			m, err := c.parser.Parse(replica.Encode(group.PeerStatus{Statement: s}))
			must(err)
			p.handle(func(now time.Time) { p.replica.Receive(now, liar, m) })
		}
	}
	if _, paid := c.pay(); !paid {
		t.Errorf("%v\n%s", c.Err, c.describe())
	}
}
