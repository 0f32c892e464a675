package upgrade

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/lab/bench/workload"
)

// Each script begins with seven signers of 0.1.0 under load, and ends with five or more upgraded.
// The two programs refuse each other, so payments go on only while one of them has a quorum.
var scripts = map[string]func(*cluster){
	"killed at different epochs": func(c *cluster) {
		for _, pair := range [][]int{{0}, {1}, {2, 3}} {
			c.awaitPayments()
			c.kill(pair...)
		}
		c.kill(4, 5, 6)
		c.upgrade(0, 1, 2, 3, 4, 5, 6)
	},
	"one operator at a time": func(c *cluster) {
		for signer := range 7 {
			if signer <= 2 || signer >= 5 {
				c.awaitPayments()
			}
			c.kill(signer)
			c.upgrade(signer)
		}
	},
	"the first five, of which two are far behind": func(c *cluster) {
		c.kill(0, 1)
		for range 3 {
			c.awaitPayments()
		}
		c.kill(2, 3, 4, 5, 6)
		c.upgrade(0, 1, 2, 3, 4)
	},
}

func TestEveryPaymentCompletesOnceThroughAnUpgradeFrom010(t *testing.T) {
	t.Parallel()
	old := v010.program(t)
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, setup{founder: old, signers: old, clients: slices.Repeat([]string{old}, 4)})
			c.awaitPayments()
			script(c)
			c.awaitPayments()
			c.finish()
		})
	}
}

// No later release serves under version 1, so there is nothing to be had from waiting for the last two.
// The slow links put all seven in the first round.
func TestAGroupLeaves010ThoughTwoUpgradeToAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, between := range []*release{v020, v030} {
		t.Run(between.commit, func(t *testing.T) {
			t.Parallel()
			old := v010.program(t)
			network, route := newNetwork(t)
			c := start(t, setup{founder: old, signers: old, clients: []string{old}, route: route})
			c.awaitPayments()
			c.kill(0, 1, 2, 3, 4, 5, 6)
			c.signers = between.program(t)
			network.Apply(workload.Fault{Action: workload.Delay, Signers: []int{0, 1, 2, 3, 4, 5, 6}, Delay: 100 * time.Millisecond})
			c.upgrade(0, 1, 2, 3, 4)
			c.restart(5, 6)
			c.awaitPayments()
			network.Apply(workload.Fault{Action: workload.Heal})
			for _, signer := range []int{5, 6} {
				_ = c.Signer(signer).Kill() // it may have stopped, and set its data aside
				c.upgrade(signer)
			}
			c.spared = []int{5, 6}
			c.finish()
		})
	}
}
