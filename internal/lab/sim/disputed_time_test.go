package sim

import (
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// Clocks that disagree have the books wait for each member's vote, and signers that have just died give none.
func TestSignersThatDieWhileClocksDisagreeHoldUpNoDeposit(t *testing.T) {
	for name, group := range map[string]struct {
		fast, down []int
		hop        time.Duration
	}{
		"their clocks can't matter, on slow links": {fast: []int{0, 1, 6}, down: []int{6}, hop: 100 * time.Millisecond},
		"their clocks decide, and nobody calls":    {fast: []int{0, 1, 2}, down: []int{5, 6}, hop: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) { wantDepositAfterDeaths(t, group.fast, group.down, group.hop) })
	}
}

// The dead signers' clocks would decide, and 64 epochs take 9 s.
func TestWrongClocksAndADeathHoldUpNoReadOnSlowLinks(t *testing.T) {
	wantDepositAfterDeaths(t, []int{0, 1, 2}, []int{5, 6}, 140*time.Millisecond)
}

// The wait for the dead signers' clocks begins only once the group has got over its outage.
func TestWrongClocksAndDeathsHoldUpNoDepositAfterAnOutage(t *testing.T) {
	knownbug.Expect(t, `the deposit is not applied after 5s \(<nil>\)`)
	c := newDisputed(t, []int{0, 1, 2}, []int{5, 6}, 100*time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.losePower()
	}
	c.nodes[0].wipe()
	c.play(3 * time.Second)
	for _, n := range c.nodes[:3] {
		n.start()
	}
	wantDeposit(t, c, c.nodes[4])
}

func wantDepositAfterDeaths(t *testing.T, fast, down []int, hop time.Duration) {
	c := newDisputed(t, fast, down, hop)
	wantDeposit(t, c, c.nodes[0])
}

// newDisputed returns an idle group that has read some fast clocks, and then lost some signers.
func newDisputed(t *testing.T, fast, down []int, hop time.Duration) *calm {
	c := newUnhurried(t, 100)
	c.setDelay(hop)
	for _, member := range fast {
		c.nodes[member].skew = time.Hour
	}
	c.readBalance(c.nodes[0]) // the order reads the clocks, and has nothing to date
	c.play(5 * time.Second)
	c.keepDown(down...)
	return c
}

func wantDeposit(t *testing.T, c *calm, at *node) {
	plan := at.process.replica.Treasury()
	before := plan.Position()
	c.ledger.deposit(c.mint(1, 1e5, 1e6))
	if !c.playUntil(resumeLimit, func() bool { return plan.Position() > before }) {
		t.Errorf("the deposit is not applied after %v (%v)", resumeLimit, c.Err)
	}
}
