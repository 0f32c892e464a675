package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/lab/knownbug"
)

// refuseBeyondCopies has 0, 1, 2, 5 and 6 refuse a request, which leaves no trace on the ledger. All are then down.
// It returns the request, and copies of all disks from before it.
func (c *calm) refuseBeyondCopies() (v *version, copies []*memstore.Disk) {
	c.expectPayment()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		copies = append(copies, n.disk.Copy())
	}
	return c.refuseWithout3And4(), copies
}

// refuseWithout3And4 begins and ends with all signers down.
func (c *calm) refuseWithout3And4() *version {
	c.bringUp(0, 1, 2, 5, 6)
	v := c.newRequest()
	v.amount = 2000e8
	if !c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }) {
		c.t.Fatalf("the request is not refused (%v)", c.Err)
	}
	c.keepDown(0, 1, 2, 5, 6)
	return v
}

// A copy waits for four originals, and an empty disk for four intact peers. Here there are three.
func TestFivePayThoughTwoOfThemRunOnCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and a copy says "restored" \(<nil>\)`)
	c := newCalm(t, 1, 100)
	c.expectPayment()
	c.keepDown(0, 1, 5, 6)
	for _, n := range c.nodes[:2] {
		n.disk = n.disk.Copy()
	}
	c.bringUp(0, 1)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and a copy says %q (%v)", c.report(0).Phase, c.Err)
	}
}

// A lapse takes four peers whose backups work, and here there are three.
func TestFivePayThoughTwoOfTheirBackupsFail(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and one of them says "waiting for its backup" \(<nil>\)`)
	c := newBacked(t)
	c.keepDown(5, 6)
	c.nodes[0].vault.Err, c.nodes[1].vault.Err = errVault, errVault
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and one of them says %q (%v)", c.report(0).Detail, c.Err)
	}
}

// Their lapses are on record, but neither can check its disk against its backup.
func TestFivePayThoughTwoOfThemStartWithoutTheirBackups(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and one of them says "level with 3 of the 4 witnesses needed" \(<nil>\)`)
	c := newBacked(t)
	c.stall(c.nodes[:2], false)
	c.payNew(1)
	c.keepDown(0, 1, 5, 6)
	c.bringUp(0, 1)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and one of them says %q (%v)", c.report(0).Detail, c.Err)
	}
}

// Signer 1 restarts with a block that its backup lacks, so it can't send that. Signer 0 can't get level without the block, and
// must be level to be the fourth that records the lapse.
func TestFivePayThoughOneIsEmptyAndAnotherRestartsBesideItsFullBackup(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `after a restart: true, nothing is paid, and the empty one says "level with 3 of the 4 witnesses needed" \(<nil>\)`)
	for _, restart := range []bool{false, true} {
		c := newBacked(t)
		c.keepDown(5, 6)
		c.payNew(1)
		c.nodes[1].vault.Full = errVault
		for _, n := range c.nodes[:5] { // each makes a block, so only signer 1 holds a quorum of that round
			c.readBalance(n)
		}
		c.play(500 * time.Millisecond)
		c.keepDown(0)
		if restart {
			c.keepDown(1)
			c.bringUp(1)
		}
		c.nodes[0].wipe()
		c.bringUp(0)
		if _, paid := c.pay(); !paid {
			t.Fatalf("after a restart: %v, nothing is paid, and the empty one says %q (%v)", restart, c.report(0).Detail, c.Err)
		}
	}
}

// Signer 1's lapse takes signer 0's new backup, whose first save meets the page. No scrub runs here.
func TestFivePayThoughANewBackupMeetsAWrongPageThatReadsWell(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and it says "waiting for its backup" \(<nil>\)`)
	c := newBacked(t)
	c.payUntil(uint64(2 * c.limits.CheckpointEpochs))
	c.keepDown(5, 6)
	n := c.nodes[0]
	n.shutDown()
	key := n.pages()[0]
	page := slices.Clone(n.disk.Synced(key))
	page[len(page)-1] ^= 1
	var batch store.Batch
	batch.Set(key, page)
	must(errors.Join(n.disk.State.Write(&batch), n.disk.State.Sync()))
	c.rotten, n.badPages = true, true
	clear(n.vault.Objects)
	c.nodes[1].vault.Err = errVault
	c.bringUp(0)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and it says %q (%v)", c.report(0).Detail, c.Err)
	}
}

// Signers 0 and 1 get new hosts, and 2 goes back to an image. If its backup lapsed after that was taken, none of the five knows
// of the lapse: they see just what they see if signer 2 is sound. So no backup's word lets three originals suffice.
func TestAnOldDiskBesideTwoNewHostsForgetsNoRefusal(t *testing.T) {
	t.Parallel()
	const before, after, away = "lapsed before the image", "lapsed after the image", "out of reach"
	for _, backup := range []string{"current", before, after, away} {
		t.Run("its backup is "+backup, func(t *testing.T) {
			c := newBacked(t)
			third := c.nodes[2]
			failIf := func(when string) {
				if backup == when {
					third.vault.Err = errVault
				}
			}
			failIf(before)
			c.expectPayment()
			c.play(3 * time.Second)
			c.keepDown(0, 1, 2, 3, 4, 5, 6)
			image := third.disk.Clone()
			failIf(after)
			v := c.refuseWithout3And4()

			third.replaceDisk(image)
			third.vault.Err = nil
			failIf(away)
			for _, n := range c.nodes[:2] {
				n.wipe()
				clear(n.vault.Objects)
			}
			c.bringUp(0, 1, 2, 3, 4)
			if c.play(5 * time.Second); c.Err != nil {
				t.Fatalf("the five go on without the refusal (%v)\n%s", c.Err, c.describe())
			}
			third.vault.Err = nil
			c.bringUp(5, 6)
			c.expectPayment()
			c.wantRemembered(t, v.withdrawal)
		})
	}
}

func TestFiveWaitIfThreeOfThemRunOnCopiesOrAreEmpty(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		c := newUnbacked(t)
		_, copies := c.refuseBeyondCopies()
		for i, n := range c.nodes[:3] {
			n.replaceDisk(copies[i])
		}
		if empty {
			c.nodes[2].wipe()
		}
		c.bringUp(0, 1, 2, 3, 4)
		if c.play(10 * time.Second); c.report(0).Phase != string(replica.Restored) || c.Err != nil {
			t.Errorf("with an empty disk: %v (%v)\n%s", empty, c.Err, c.describe())
		}
	}
}

// The five see just what they see if signer 2 is sound and nothing was refused. So they must wait in both cases.
func TestAnUnnoticedOldDiskBesideTwoCopiesForgetsNoRefusal(t *testing.T) {
	t.Parallel()
	c := newUnbacked(t)
	_, copies := c.refuseBeyondCopies()
	must(copies[2].Facts.Put(store.Changes{store.Copied: nil}))
	for i, n := range c.nodes[:3] {
		n.replaceDisk(copies[i])
	}
	c.bringUp(0, 1, 2, 3, 4)
	if c.play(10 * time.Second); c.report(0).Phase != string(replica.Restored) || c.Err != nil {
		t.Errorf("the five go on without the refusal (%v)\n%s", c.Err, c.describe())
	}
}
