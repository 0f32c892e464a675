package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// keepDown kills signers, and has nothing restart them.
func (c *calm) keepDown(signers ...int) {
	for _, i := range signers {
		c.nodes[i].keptDown = true
		c.nodes[i].kill()
	}
}

func (c *calm) bringUp(signers ...int) {
	for _, i := range signers {
		c.nodes[i].keptDown = false
		c.nodes[i].start()
	}
}

// payFor makes a request every 20 ms, and waits until all are paid.
func (c *calm) payFor(d time.Duration) {
	c.t.Helper()
	for end := c.now + d; c.now < end; c.play(20 * time.Millisecond) {
		c.newRequest().amount = 50_000
		c.chase()
	}
	if !c.payEverything() {
		c.t.Fatalf("the load is not paid (%v):\n%s", c.Err, c.describe())
	}
}

// One member sends three pairs of twins to an idle group, which leaves four signers an epoch behind. It
// denies having history, helps with the start of a copy of the state, and then goes quiet.
func TestOneLiarCannotMakeSignersGiveUpTheirState(t *testing.T) {
	for seed := range uint64(3) {
		c := newCalm(t, seed, 70_000) // the state is a little over one chunk
		c.payFor(time.Millisecond)
		c.play(time.Second)
		const liar = 6
		c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
		denied := map[uint64]bool{}
		c.setScript(func(from *node, member int, m replica.Message) replica.Message {
			switch m := m.(type) {
			case catchup.Query:
				denied[m.ID] = member == liar && (m.Subject == catchup.Epochs || m.Subject == catchup.Segments)
			case catchup.Reply:
				if from.member == liar && denied[m.ID] {
					return catchup.Reply{ID: m.ID}
				}
			case *order.Block:
				if from.member == liar {
					return nil
				}
			}
			return m
		})
		r, honest, empty := c.report(0).Round+1, []int{0, 1, 2, 3, 4, 5}, &treasury.Payload{}
		// Round r: four see x. Round r+1: four see it supported. Round r+2: two see it certified.
		x := c.seal(liar, r, 1, c.refs(r-1, honest...), empty)
		c.show(x, 0, 1, 2, 3, liar)
		c.show(c.seal(liar, r, 2, c.refs(r-1, honest...), empty), 4, 5)
		c.play(100 * time.Millisecond)
		y := c.seal(liar, r+1, 1, append(c.refs(r, honest...), x.Ref), empty)
		c.show(y, 0, 1, 2, 3, liar)
		c.show(c.seal(liar, r+1, 2, c.refs(r, honest...), empty), 4, 5)
		c.play(100 * time.Millisecond)
		c.show(c.seal(liar, r+2, 1, append(c.refs(r+1, honest...), y.Ref), empty), 0, 1, liar)
		c.show(c.seal(liar, r+2, 2, c.refs(r+1, honest...), empty), 2, 3, 4, 5)
		c.play(100 * time.Millisecond)
		if c.report(0).Epoch <= c.report(5).Epoch {
			t.Fatalf("seed %d: nobody is left behind:\n%s", seed, c.describe())
		}
		c.play(20 * time.Second)

		c.keepDown(0, 1, 2, 3, 4, 5, liar)
		c.bringUp(honest...)
		c.play(5 * time.Minute)
		if _, ok := c.pay(); !ok {
			t.Errorf("seed %d: six honest signers are up and connected, and nothing is paid (%v):\n%s", seed, c.Err, c.describe())
		}
	}
}

// Liars stay silent, and sign their missed rounds afterwards, once the quorum needs them for a second.
// The history log is the product's own, with its limit on a record.
func TestLiarsCannotMakeAnEpochTooLargeToStore(t *testing.T) {
	for name, s := range map[string]struct{ liars, restarting []int }{
		"two liars, one honest restart": {[]int{5, 6}, []int{4}},
		"one liar, two honest restarts": {[]int{6}, []int{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 100)
			for _, n := range c.nodes {
				folder, err := store.Open(t.TempDir(), store.Options{})
				must(err)
				t.Cleanup(func() { must(folder.Close()) })
				n.kill()
				n.disk.History = folder.History
			}
			c.keepDown(s.liars...)
			for _, n := range c.nodes {
				n.start()
			}
			c.play(2 * time.Second)
			c.pay()
			from := c.report(0).Round + 1
			for c.report(0).Round < from+100 {
				c.readBalance(c.nodes[0])
				c.play(50 * time.Millisecond)
			}
			c.keepDown(s.restarting...)
			c.readBalance(c.nodes[0])
			c.play(50 * time.Millisecond)
			for _, l := range s.liars {
				c.fillRounds(l, from, 0, 1, 2, 3)
			}
			c.play(time.Second)
			c.bringUp(s.restarting...)
			c.play(10 * time.Second)
			if _, ok := c.pay(); !ok || c.Reached["order: epoch bounded"] == 0 {
				t.Errorf("paid is %v, after %d bounded epochs (%v):\n%s", ok, c.Reached["order: epoch bounded"], c.Err, c.describe())
			}
		})
	}
}

// fillRounds has a liar sign a chain of the largest blocks, from a round up to the present one.
func (c *calm) fillRounds(liar int, from uint64, to ...int) {
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	var last []order.Ref
	for r, pad := from, c.padding(); r <= c.report(0).Latest[0]; r++ {
		b := c.seal(liar, r, 1, append(c.refs(r-1, 0, 1, 2, 3, 4, 5)[:5], last...), pad)
		for _, i := range to {
			p := c.nodes[i].process
			p.handle(func(now time.Time) { p.replica.Receive(now, liar, b) })
		}
		last = []order.Ref{b.Ref}
	}
}

// Two signers miss some load. Then two others stop, a fifth loses its disk, and only two of the five
// that are connected hold the latest state.
func TestFiveConnectedSignersResumeHoweverFarBehind(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, history := range []int64{1 << 30, 1} {
			for _, powerLoss := range []bool{false, true} {
				t.Run(fmt.Sprint(disk, " disk, ", history, " bytes of history, power loss ", powerLoss), func(t *testing.T) {
					c := newCalm(t, 1, 1000)
					c.limits.HistoryBytes = history
					c.keepDown(0, 1, 2, 3, 4, 5, 6)
					c.bringUp(2, 3, 4, 5, 6, 0, 1)
					c.payFor(200 * time.Millisecond)
					c.nodes[4].backup = c.nodes[4].disk.Clone()
					c.keepDown(0, 1)
					c.payFor(4 * time.Second)
					c.keepDown(2, 3)
					map[string]func(*node){"empty": (*node).wipe, "old": (*node).restoreBackup}[disk](c.nodes[4])
					if powerLoss {
						c.nodes[5].losePower()
						c.nodes[6].losePower()
					}
					c.bringUp(0, 1, 4, 5, 6)
					began := c.now
					if _, ok := c.pay(); !ok || c.now-began > 5*time.Second {
						t.Errorf("paid is %v after %v (%v):\n%s", ok, c.now-began, c.Err, c.describe())
					}
					if copied := c.report(0).Snapshots > 0; copied != (history == 1) {
						t.Errorf("a signer that lagged copied the state: %v", copied)
					}
				})
			}
		}
	}
}

// After an idle spell the last old round is still open. A liar that skipped it fills it now, so that its
// request is ordered at the old time.
func TestABackdatedRequestDoesNotDoubleTheVolumeLimit(t *testing.T) {
	const liar, limit = 6, 500_000
	c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.VolumeWindow = limit+100_000, time.Minute })
	c.keepDown(liar)
	c.pay()
	c.play(2 * time.Minute)
	first, r := c.newRequest(), c.report(0).Round
	first.amount = limit
	backdated := &treasury.Payload{Batches: []*request.Batch{c.signBatch(c.group.Requester, []*version{first})}}
	c.show(c.seal(liar, r, 1, c.refs(r-1, 0, 1, 2, 3, 4, 5), backdated), 0, 1, 2, 3, 4, 5)
	c.readBalance(c.nodes[0])
	c.play(200 * time.Millisecond)
	second := c.newRequest()
	second.amount = limit
	if !c.payEverything() || !first.paid || second.paid {
		t.Errorf("the first is paid: %v, and the second: %v (%v)", first.paid, second.paid, c.Err)
	}
}
