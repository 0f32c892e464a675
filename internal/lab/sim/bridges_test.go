package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

func TestFiveRestartedSignersPayBeforeTheyHaveSavedTheirStates(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payFor(150 * time.Millisecond)
	c.stall(c.nodes, true)
	for range 3 {
		c.keepDown(2, 3, 4, 5, 6)
		c.bringUp(2, 3, 4, 5, 6)
		c.payFor(150 * time.Millisecond)
	}
	for _, n := range c.nodes {
		n.checkRestorable(n.vault.sent)
	}
	if c.Err != nil || c.Reached["backup: tried as a block was sent"] < c.size {
		t.Fatal(c.Err, c.Reached)
	}
}

func TestPaymentsResumeWithoutASaveOnceFailedBackupsAreBack(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payFor(100 * time.Millisecond)
	c.stall(c.nodes, true)
	for _, n := range c.nodes {
		n.vault.Err = errVault
	}
	c.newRequest().amount = 50_000
	c.chase()
	c.play(20 * time.Second)
	for _, n := range c.nodes {
		n.vault.Err = nil
	}
	repaired := c.now
	if !c.payEverything() || c.now-repaired > 2*time.Second {
		t.Fatalf("%v after the repair: %v\n%s", c.now-repaired, c.Err, c.describe())
	}
}

// The signer replays more epochs than its log of blocks reaches back, before its backup answers.
func TestABridgeLeadsThroughEpochsThatTheBackupMissed(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	n := c.nodes[2]
	c.keepDown(2)
	c.payUntil(c.report(0).Epoch + 400)
	c.stall(c.nodes[2:3], true)
	answer := c.stall(c.nodes[2:3], false)
	c.bringUp(2)
	c.play(800 * time.Millisecond)
	if r := c.report(2); r.Replayed < 300 || r.Snapshots > 0 {
		t.Fatalf("it has not caught up by a replay: %+v", r)
	}
	answer()
	c.payFor(100 * time.Millisecond)
	if n.checkRestorable(n.vault.sent); c.Err != nil || n.unbacked() {
		t.Fatal(c.Err, n.process.replica.Stalls(n.clock()))
	}
}

// Under load, five signers lose power just after one write of a backup's, and again that many writes after their start.
// Each block that its signer sends is held against a restore. With slow disks, the backup gets blocks that the disk loses.
func TestABackupIsNeverBehindThoughThePowerFailsAtAnyWrite(t *testing.T) {
	t.Parallel()
	for bucket, sync := range map[bool]time.Duration{false: 3 * time.Millisecond, true: 0} {
		c := newBacked(t)
		c.limits.BackupLogBytes = 64 << 10
		watched, sent := c.nodes[2], uint64(0)
		watched.vault.bucket = bucket
		for _, n := range c.nodes {
			n.syncing.extra = sync
		}
		c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
			if b, ok := m.(*order.Block); ok && from == watched && b.Author == from.member && b.Round > sent {
				sent = b.Round
				from.checkRestorable(b.Round)
			}
			return m
		})
		for write := range 48 {
			left, crashed := write, false
			watched.vault.Wrote = func() {
				if left--; left < 0 {
					watched.vault.Err, watched.vault.Wrote = errVault, nil
					c.after(0, func() {
						for _, n := range c.nodes[2:] {
							n.losePower()
						}
						crashed = true
					})
				}
			}
			for end := c.now + time.Minute; !crashed && c.Err == nil && c.now < end; c.play(20 * time.Millisecond) {
				c.newRequest().amount = 50_000
				c.chase()
			}
			if !crashed {
				t.Fatalf("before write %d: %v\n%s", write, c.Err, c.describe())
			}
			watched.vault.Err = nil
			c.after(60*time.Millisecond, c.stall(c.nodes[2:3], true)) // or a save would end each bridge before its first block
			c.bringUp(2, 3, 4, 5, 6)
		}
		c.payFor(100 * time.Millisecond)
		if tried := c.Reached["backup: tried as a block was sent"]; tried < 100 {
			t.Errorf("only %d restores were tried", tried)
		}
	}
}

func TestErasEndWithNoWaitForASave(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payFor(150 * time.Millisecond)
	c.keepDown(0, 1) // so that each of the others endorses every era
	c.stall(c.nodes, true)
	for range 2 {
		c.endEra()
		c.payFor(100 * time.Millisecond)
	}
	for _, n := range c.nodes[2:] {
		n.checkRestorable(n.vault.sent)
	}
	if c.Err != nil || len(c.eras) < 2 || c.Reached["backup: restored across several"] < c.quorum {
		t.Fatal(c.Err, c.Reached)
	}
}
