package sim

import (
	"testing"
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
)

func newCalmWithShortCheckpoints(t *testing.T, syncEvery time.Duration) *calm {
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointEpochs, c.limits.SyncEvery = 64, syncEvery
	c.refound()
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.pay()
	return c
}

// recorded returns how many epochs after the given one a signer's history has.
func (c *calm) recorded(signer int, after uint64) (epochs uint64) {
	must(c.nodes[signer].disk.History.Read(after+1, func(_ uint64, data []byte) bool {
		if catchup.IsRecord(data) {
			epochs++
		}
		return true
	}))
	return epochs
}

func TestHistoryIsNotKeptForAMemberThatIsLongGone(t *testing.T) {
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointBytes, c.limits.SyncEvery = 4<<10, time.Second
	c.refound()
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.keepDown(0, 6)
	c.payFor(10 * time.Second)
	if kept, missed := c.recorded(1, 0), c.report(1).Epoch; kept > missed/10 {
		t.Errorf("%d of %d epochs are kept", kept, missed)
	}
	c.bringUp(0, 6)
	c.payFor(time.Second)
	for _, member := range []int{0, 6} {
		if r := c.report(member); !r.Ready || r.Snapshots != 1 {
			t.Errorf("ready is %v after %d copies (%v):\n%s", r.Ready, r.Snapshots, c.Err, c.describe())
		}
	}
}

func TestHistoryIsKeptOnlyWhileAMemberIsAway(t *testing.T) {
	c := newCalmWithShortCheckpoints(t, replica.DefaultLimits().SyncEvery)
	c.payFor(7 * time.Second)
	left := c.report(1).Epoch
	if kept := c.recorded(1, 0); kept > left/4 {
		t.Errorf("with all members up, %d of %d epochs are kept", kept, left)
	}
	c.keepDown(0)
	c.payFor(7 * time.Second)
	if kept, missed := c.recorded(1, left), c.report(1).Epoch-left; kept != missed {
		t.Errorf("a member has missed %d epochs, and %d are kept", missed, kept)
	}
	c.bringUp(0)
	c.play(2 * time.Second)
	if r := c.report(0); !r.Ready || r.Replayed == 0 {
		t.Errorf("ready is %v after %d replayed epochs (%v)", r.Ready, r.Replayed, c.Err)
	}
}

// The signer's history has a gap up to a checkpoint that it has not synced. It then gets history but no block.
func TestReplayedEpochsOutlastAPowerLossAfterAGapInHistory(t *testing.T) {
	c := newCalmWithShortCheckpoints(t, time.Hour)
	c.payFor(time.Second)
	var attested uint64
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && from.member == 0 && s.Statement != nil {
			attested = s.Statement.Heads[receipt.Outcomes].Height
		}
		if _, block := m.(*order.Block); block && to == 0 {
			return nil
		}
		return m
	})
	c.payFor(time.Second)
	c.play(2 * time.Second)
	before, replayed := attested, c.report(0).Replayed
	c.keepDown(0)
	c.nodes[0].disk.Crash(loseAll{})
	c.cut(func(_, to int) bool { return to == 0 })
	c.bringUp(0)
	c.play(time.Second)
	if after := c.report(0).Epoch; replayed < 100 || after < before {
		t.Errorf("it replayed %d epochs and attested epoch %d, and is at %d after the power loss", replayed, before, after)
	}
}
