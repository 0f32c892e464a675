package sim

import (
	"strings"
	"testing"
	"time"
)

func TestThePowerFailsBeforeAndAfterEachKindOfSync(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := uint64(firstSlowDisks); seed < firstSlowDisks+10; seed++ {
		r := Run(seed, nil)
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
		for path, n := range r.Reached {
			reached[path] += n
		}
	}
	for _, when := range []string{"before", "after"} {
		for _, part := range []string{"logs", "facts"} {
			if path := "disk: power lost " + when + " a sync of the " + part; reached[path] == 0 {
				t.Errorf("no seed reaches %q", path)
			}
		}
	}
}

func TestAGroupUpgradesAndClosesOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, first := range []uint64{firstUpgraded, firstClosing} {
		if r := Run(first+seedsInRange/2, nil); r.Err != nil {
			t.Errorf("seed %d: %v", r.Seed, r.Err)
		}
	}
}

func TestASignerNamesItsSlowDiskAndItsHungOne(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.keepDown(5, 6)
	disk := &c.nodes[0].syncing
	disk.extra = 100 * time.Millisecond
	for range 3 {
		if _, paid := c.pay(); !paid {
			t.Fatalf("nothing is paid (%v):\n%s", c.Err, c.describe())
		}
	}
	if slow, quick := c.report(0), c.report(1); !slow.Ready || !strings.Contains(slow.Syncs.Warning(), "slow") || quick.Syncs.Warning() != "" {
		t.Errorf("the slow one reports %+v, and a quick one %+v", slow, quick.Syncs)
	}
	c.bringUp(5, 6)
	c.play(2 * time.Second)
	disk.extra = time.Hour
	before := c.report(0).Epoch
	if _, paid := c.pay(); !paid {
		t.Fatalf("six signers pay nothing (%v):\n%s", c.Err, c.describe())
	}
	c.play(time.Second)
	if r := c.report(0); r.Ready || r.Phase != "unresponsive" || !strings.Contains(r.Detail, "disk hangs") || r.Epoch == before {
		t.Errorf("the hung one reports %+v, and was at epoch %d", r, before)
	}
}

// An operator who reads of a damaged log may replace the disk, which a bare quorum can't spare.
func TestABlockThatWaitsForItsSyncIsNotTakenForDamage(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.keepDown(5, 6)
	c.pay()
	for _, n := range c.nodes {
		n.syncing.extra = 3 * time.Second
		n.losePower()
		n.start()
	}
	waited := false
	c.playUntil(10*time.Second, func() bool {
		for member := range 5 {
			r := c.report(member)
			if waited = waited || r.Phase == "no-quorum" && r.Syncs.Present > 0; strings.Contains(r.Detail, "damaged") {
				t.Fatalf("signer %d reports: %s", member, r.Detail)
			}
		}
		return false
	})
	if !waited || c.Err != nil {
		t.Errorf("no signer was without a quorum during a sync (%v):\n%s", c.Err, c.describe())
	}
}
