package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// Signers 0 and 1 misread a request alike, and others echo whatever those two foresee.
func TestEchoedForecastsShortOfAQuorumGetNoSignature(t *testing.T) {
	for _, echoes := range [][]int{{5, 6}, {4, 5, 6}} {
		c := newCalm(t, 1, 100)
		c.pay()
		c.play(time.Second)
		c.nodes[0].misreads, c.nodes[1].misreads = true, true
		c.setScript(func(from *node, to int, m replica.Message) replica.Message {
			f, ok := m.(group.Forecast)
			if ok && from.diverged && slices.Contains(echoes, to) {
				p := from.process
				p.after(c.net.hop, func(now time.Time) { p.replica.Receive(now, to, f) })
			}
			if ok && to < 2 && slices.Contains(echoes, from.member) {
				return nil
			}
			return m
		})
		v := c.newRequest()
		v.amount = 50_000
		c.submit([]*version{v}, slices.Values([]int{2})) // a signer doesn't misread its own block
		c.play(100 * time.Millisecond)
		paid := c.payEverything()
		signedWrongly := c.Err != nil && strings.Contains(c.Err.Error(), "promise")
		if enough := 2+len(echoes) >= c.quorum; signedWrongly != enough || paid == enough {
			t.Errorf("%d echoes: paid %v (%v)", len(echoes), paid, c.Err)
		}
	}
}

// A transaction can reach the ledger before any block attests its epoch. Whenever the power then fails, and
// though two disks are lost, nobody may halt on it or pay again.
func TestAPaymentSignedOnForecastsOutlastsAnyPowerLoss(t *testing.T) {
	unattested := 0
	for cut := 4 * time.Millisecond; cut < 16*time.Millisecond; cut += time.Millisecond / 2 {
		c := newCalm(t, uint64(cut), 100)
		c.pay()
		c.play(time.Second)
		backup, round, v := c.nodes[1].disk.Clone(), c.report(0).Round+1, c.newRequest()
		v.amount = 50_000
		c.submit([]*version{v}, slices.Values([]int{0}))
		c.play(cut)
		if v.signed && len(c.rounds[round+3]) < c.quorum {
			unattested++
		}
		for _, n := range c.nodes {
			n.losePower()
		}
		c.nodes[0].wipe()
		c.nodes[1].replaceDisk(backup)
		c.play(100 * time.Millisecond)
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		_, paid := c.pay()
		c.play(3 * time.Second)
		if !paid || c.Err != nil {
			t.Errorf("cut after %v (%v):\n%s", cut, c.Err, c.describe())
		}
	}
	if unattested == 0 {
		t.Error("no cut came between the signing and the attestations")
	}
}
