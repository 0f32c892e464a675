package sim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// decideAlone has signer 6 sign twins in three rounds from r on, so that only signer 0 decides epoch r. It
// returns a block by signer 5 whose parent doesn't exist, in a place that this epoch settles.
func (c *calm) decideAlone(r uint64) *order.Block {
	const other, liar = 5, 6
	honest, empty := []int{0, 1, 2, 3, 4}, &treasury.Payload{}
	var last []order.Ref
	for i, shown := range []int{4, 4, 1} { // so many see its block, then its support, then its certifier
		round := r + uint64(i)
		c.playUntil(time.Second, func() bool { return round == 1 || len(c.refs(round-1, honest...)) == len(honest) })
		b := c.seal(liar, round, 1, append(c.refs(round-1, honest...), last...), empty)
		c.show(b, honest[:shown]...)
		c.show(c.seal(liar, round, 2, c.refs(round-1, honest...), empty), honest[shown:]...)
		last = []order.Ref{b.Ref}
	}
	madeUp := order.Ref{Round: r, Author: 0, Hash: [32]byte{1}}
	return c.seal(other, r+2, 1, append(c.refs(r+1, honest...), madeUp), empty)
}

// Nobody else can certify the epoch.
func TestPeersFollowASignerThatAloneDecidedAnEpoch(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	c.show(c.decideAlone(1), 0)
	for c.report(0).Epoch == 0 && c.now < time.Minute {
		c.play(10 * time.Microsecond)
	}
	if c.report(1).Epoch != 0 {
		t.Fatalf("nobody is left behind:\n%s", c.describe())
	}
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}

// The liars certify the epoch to the one signer that has decided it, outside any block. It builds on their
// block, which its peers can accept only after a replay, and loses power before they have asked for that.
func TestTheCertificateThatExcusedAParentSurvivesARestart(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.keepDown(5, 6)
	c.pay()
	c.play(time.Second)
	r := c.report(0).Round + 1
	orphan := c.decideAlone(r)
	c.play(100 * time.Millisecond)
	var heads receipt.Heads
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && from.member == 0 && s.Statement != nil {
			heads = s.Statement.Heads
		}
		return m
	})
	p := c.nodes[0].process
	p.handle(func(now time.Time) { p.replica.Connected(now, 1) })
	c.play(time.Millisecond)
	for _, liar := range []int{5, 6} {
		s := &receipt.Statement{Member: liar, Heads: heads}
		copy(s.Signature[:], ed25519.Sign(c.group.Keys[liar].Identity, s.Message(c.group.Charter.Address())))
		p.handle(func(now time.Time) { p.replica.Receive(now, liar, group.PeerStatus{Statement: s}) })
	}
	c.show(orphan, 0)
	c.show(c.seal(6, r+3, 1, c.refs(r+2, 0, 1, 2, 3, 4), &treasury.Payload{}), 0, 1, 2, 3, 4)
	c.play(50 * time.Millisecond)
	if own, peer := c.report(0), c.report(1); own.Latest[5] != r+2 || own.Latest[0] < r+3 || peer.Epoch != r-1 {
		t.Fatalf("nobody is left behind:\n%s", c.describe())
	}
	c.nodes[0].losePower()
	c.nodes[0].start()
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}

func TestPeersFollowASignerThatRestartedOnAnEpoch(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	orphan := c.decideAlone(1)
	for c.report(0).Epoch == 0 && c.now < time.Minute {
		c.play(10 * time.Microsecond)
	}
	c.nodes[0].shutDown()
	c.nodes[0].start()
	c.show(orphan, 0)
	if c.report(0).Epoch != 1 || c.report(1).Epoch != 0 {
		t.Fatalf("nobody is left behind:\n%s", c.describe())
	}
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}
