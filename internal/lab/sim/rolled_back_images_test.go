package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// takeImages copies some signers' disks. putBack stops the group, and leaves those signers on the images, which can't tell.
func (c *calm) takeImages(members ...int) (putBack func()) {
	images := map[int]*memstore.Disk{}
	for _, member := range members {
		images[member] = c.nodes[member].disk.Clone()
	}
	return func() {
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.play(time.Second)
		for member, image := range images {
			c.nodes[member].disk = image
		}
		c.check = newChecker() // so that a second history runs on until a client sees it
	}
}

// rollBackThreeImages has signers 0 to 4 acknowledge a request that never reaches the ledger, and stops them. The disks of
// 0 to 2 then go back to images from before it. Every backup has all that its signer has sent.
func rollBackThreeImages(t *testing.T, lapsedInImage bool) (*calm, *withdrawal) {
	c := newBacked(t)
	mend := func() {}
	if lapsedInImage {
		mend = c.stall(c.nodes[:3], false)
	}
	c.payNew(1)
	c.play(3 * time.Second)
	putBack := c.takeImages(0, 1, 2)
	c.keepDown(5, 6)
	mend()
	c.awaitVaults()

	resumeLedger := c.stopLedger()
	v := c.newRequest()
	v.amount = 50_000
	if !c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }) {
		t.Fatalf("the request is not acknowledged (%v)", c.Err)
	}
	putBack()
	resumeLedger()
	return c, v.withdrawal
}

func (c *calm) wantRemembered(t *testing.T, r *withdrawal) {
	t.Helper()
	c.read(c.nodes[6], r)
	if c.play(time.Second); c.Err != nil {
		t.Error(c.Err)
	}
}

func TestThreeImagesWaitBesideBackupsThatAnswer(t *testing.T) {
	t.Parallel()
	for _, lapsed := range []bool{false, true} {
		c, r := rollBackThreeImages(t, lapsed)
		c.bringUp(0, 1, 2, 5, 6)
		c.play(5 * time.Second)
		c.wantRemembered(t, r)
	}
}

func TestThreeImagesFromALapseWaitForBackupsThatAreSlowAtTheStart(t *testing.T) {
	t.Parallel()
	c, r := rollBackThreeImages(t, true)
	mend := c.stall(c.nodes[:3], false)
	c.bringUp(0, 1, 2, 5, 6)
	c.play(2 * time.Second)
	mend()
	c.play(5 * time.Second)
	c.wantRemembered(t, r)
}

// Signers 3 and 4 are there for long enough to record the lapses, but not to hand over their blocks.
func TestThreeImagesDoNotLapseBeforeTheyHaveHeardTheirBackups(t *testing.T) {
	t.Parallel()
	c, r := rollBackThreeImages(t, false)
	mend := c.stall(c.nodes[:3], false)
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if _, status := m.(group.PeerStatus); !status && (from.member == 3 || from.member == 4) {
			return nil
		}
		return m
	})
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	c.keepDown(3, 4)
	c.play(time.Second)
	mend()
	c.play(5 * time.Second)
	c.wantRemembered(t, r)
}

func TestAGroupRestartsThoughThreeBackupsAreOutOfReach(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.stall(c.nodes[:3], false)
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}

// The images are of the moment at which each of the three has begun a round. The request is in signer 3's block of that round.
func TestThreeImagesThatAreOnlyThreeRoundsOldForgetNoRequest(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	c.payNew(1)
	c.play(3 * time.Second)
	resumeLedger := c.stopLedger()
	c.play(3 * time.Second)
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if from.member > 2 || to > 2 {
			return nil
		}
		return m
	})
	v := c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, slices.Values([]int{3}))
	for _, member := range []int{0, 1, 2, 5, 6} {
		c.readBalance(c.nodes[member])
	}
	c.play(20 * time.Millisecond)
	putBack := c.takeImages(0, 1, 2)
	c.keepDown(5, 6)
	c.setScript(nil)
	for end := c.now + time.Second; v.status == request.Unknown && c.now < end; {
		c.play(50 * time.Microsecond)
	}
	if v.status != request.Received {
		t.Fatalf("the request is not acknowledged (%v)", c.Err)
	}
	putBack()
	resumeLedger()
	c.bringUp(0, 1, 2, 5, 6)
	c.play(5 * time.Second)
	c.wantRemembered(t, v.withdrawal)
}
