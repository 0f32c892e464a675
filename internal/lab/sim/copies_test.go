package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

func TestAGroupThatIsMovedWaitsForAQuorumsWordAndLosesNothing(t *testing.T) {
	t.Parallel()
	moved := 0
	for seed := uint64(3005); seed < 3100; seed += 10 {
		w := seededWorld(seed, nil)
		w.playSeed()
		if moved += w.Reached["fault: most of the group moved"]; w.Err != nil {
			t.Errorf("seed %d: %v", seed, w.Err)
		}
	}
	if moved == 0 {
		t.Error("no group was moved")
	}
}

// startOnCopies restarts all signers, some on copies of their disks.
func (c *calm) startOnCopies(signers ...int) {
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, i := range signers {
		c.nodes[i].disk = c.nodes[i].disk.Copy()
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
}

func (c *calm) vouch(signers ...int) {
	for _, i := range signers {
		c.nodes[i].vouch()
	}
	c.play(2 * time.Second)
}

func (c *calm) wantPhase(when, phase string, signers ...int) {
	for _, i := range signers {
		if r := c.report(i); r.Phase != phase || c.Err != nil {
			c.t.Fatalf("%s, signer %d is %s (%v):\n%s", when, i, r.Phase, c.Err, c.describe())
		}
	}
}

func TestCopiesBesideFourOriginalsNeedNoWordAndNoPause(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.startOnCopies(0, 1, 2)
	c.wantPhase("beside four originals", "ready", 0, 1, 2)
	c.startOnCopies(3, 4, 5) // the first three are originals by now
	if _, paid := c.pay(); !paid || c.Err != nil {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}

func TestTwoLiarsCannotStartAGroupOfCopies(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && from.index >= 5 {
			s.Copied, s.Vouches = false, true
			return s
		}
		return m
	})
	c.startOnCopies(0, 1, 2, 3, 4, 5, 6)
	c.vouch(0, 1)
	c.wantPhase("on the word of two liars and two others", "restored", 0, 1, 2, 3, 4)
	c.vouch(2)
	c.wantPhase("on a fifth word", "ready", 0, 1, 2, 3, 4)
}

func TestNoWordCountsForALaterRestore(t *testing.T) {
	t.Parallel()
	all := []int{0, 1, 2, 3, 4, 5, 6}
	c := newCalm(t, 1, 100)
	c.startOnCopies(all...)
	c.vouch(0, 1, 2, 3)
	c.startOnCopies(all...) // copies of disks whose operators had given their word
	c.vouch(4)
	c.wantPhase("with four words in the backups", "restored", all...)

	c.vouch(0, 1, 2, 3)
	c.wantPhase("on five words", "ready", all...)
	c.keepDown(3, 4, 5, 6)
	for _, n := range c.nodes[3:] {
		n.disk = n.disk.Copy()
	}
	c.bringUp(3, 4, 5, 6)
	c.play(2 * time.Second)
	c.vouch(3, 4)
	c.wantPhase("with three words from the last time", "restored", 3, 4, 5, 6)
}

// A client presses on every signer while the fifth word is given.
func TestAGroupThatWasMovedTakesNoRequestBeforeItsPause(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := newCalm(t, seed, 100)
		c.startOnCopies([]int{0, 1, 2, 3, 4, 5, 6}[seed%4:]...)
		c.vouch(2, 3, 4, 5)
		c.nodes[6].vouch()
		v := c.newRequest()
		v.amount = 1000
		for range 1000 {
			c.submit([]*version{v}, slices.Values([]int{0, 1, 2, 3, 4, 5, 6}))
			c.play(time.Millisecond)
		}
		if c.wantPhase("on five words", "ready", 0, 6); v.status != request.Unknown || !c.rules().Paused {
			t.Errorf("seed %d: the request is %v", seed, v.status)
		}
	}
}

// The power fails at each moment of a change of rules. That can void the first votes to pause.
func TestNoSignerIsReadyBeforeThePauseThoughAChangeWasUnderWay(t *testing.T) {
	t.Parallel()
	all := []int{0, 1, 2, 3, 4, 5, 6}
	for seed := range uint64(80) {
		plan, moment := []int{6, treasury.Version}[seed/40], seed%40
		c, genesis := foundCalm(t, moment, 100, func(c *charter.Charter) { c.PlanVersion = plan })
		c.limits.Speaks = plan
		for _, member := range all {
			c.addNode(member, genesis.Clone())
		}
		c.play(2 * time.Second)
		c.changeRules(charter.SetPolicy)
		c.play(time.Duration(moment) * 500 * time.Microsecond)
		c.startOnCopies(all...)
		c.vouch(0, 1, 2, 3)
		c.nodes[4].vouch()
		for range 2000 {
			c.play(200 * time.Microsecond)
			for _, n := range c.nodes {
				if n.process.replica.Ready(n.clock()) && !n.process.paused() {
					t.Fatalf("under plan %d at moment %d, %v is ready before the pause", plan, moment, n)
				}
			}
		}
		c.wantPhase("on five words", "ready", all...)
	}
}

func TestALoneWordHoldsUpNoSignerOnceTheOriginalsAreBack(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes[:2] {
		n.disk = n.disk.Copy()
	}
	c.bringUp(0, 1, 2, 3, 4)
	c.play(2 * time.Second)
	c.vouch(0)
	c.bringUp(5, 6)
	c.play(2 * time.Second)
	c.wantPhase("beside five originals", "ready", 0, 1)
	if _, paid := c.pay(); c.nodes[0].vouchedIn == nil || !paid {
		t.Errorf("the word was not taken, or nothing is paid (%v)", c.Err)
	}
}
