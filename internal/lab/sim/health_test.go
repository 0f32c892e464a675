package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
)

// wantWell fails unless every signer is ready, and gives no stall.
func (c *calm) wantWell(when string) {
	c.t.Helper()
	for i := range c.nodes {
		if r := c.report(i); !r.Ready || r.Stalls != nil || c.Err != nil {
			c.t.Fatalf("%s, signer %d is %s with %v (error: %v)", when, i, r.Phase, r.Stalls, c.Err)
		}
	}
}

func (c *calm) wantCause(cause replica.Cause) {
	c.t.Helper()
	for i := range c.nodes {
		if r := c.report(i); len(r.Stalls) != 1 || r.Stalls[0].Cause != cause {
			c.t.Fatalf("signer %d gives %v, and not %s (error: %v)", i, r.Stalls, cause, c.Err)
		}
	}
}

// sendAmounts has signer 0 take a new request for each amount.
func (c *calm) sendAmounts(amounts ...bitcoin.Amount) {
	var batch []*version
	for _, amount := range amounts {
		v := c.newRequest()
		v.amount, batch = amount, append(batch, v)
	}
	c.submit(batch, slices.Values([]int{0}))
}

func TestALostWordOfRecoveryLeavesNoStall(t *testing.T) {
	for _, load := range []time.Duration{0, 500 * time.Millisecond} {
		c := newCalm(t, 1, 100)
		c.setScript(func(from *node, to int, m replica.Message) replica.Message {
			if s, ok := m.(group.PeerStatus); ok && to == 0 && from.member >= 4 && s.Trouble == 0 {
				return nil
			}
			return m
		})
		for _, n := range c.nodes[4:] {
			n.kill()
			n.start()
			c.play(500 * time.Millisecond)
		}
		c.setScript(nil)
		if load > 0 {
			c.payFor(load)
		} else {
			c.play(2100 * time.Millisecond)
		}
		c.wantWell("after three signers' last words were lost")
	}
}

func TestALostWordOfTroubleIsRepeated(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.setScript(func(*node, int, replica.Message) replica.Message { return nil })
	c.stopLedger()
	c.play(1500 * time.Millisecond)
	c.setScript(nil)
	c.play(2100 * time.Millisecond)
	c.wantCause(replica.NoLedger)
}

// Signing takes so long that every transaction is seconds late, but they keep coming.
func TestOverloadIsNoStall(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 4000)
	c.signTime = 4 * time.Millisecond
	for range 6 {
		c.sendAmounts(slices.Repeat([]bitcoin.Amount{50_000}, 500)...)
		c.play(50 * time.Millisecond)
	}
	for end := c.now + 7*time.Second; c.now < end; c.play(5 * time.Millisecond) {
		c.wantWell("under overload")
	}
	if r := c.report(0); r.Widened == 0 || r.Unsigned == 0 || r.Unsigned > 2500 {
		t.Errorf("that was no overload: %+v", r)
	}
}

// The cut-off signer then gets all that it missed, in order, and only a little faster than it was sent.
func TestASignerThatWorksThroughOldMessagesIsNotReady(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 300)
	const late = 6
	p, began := c.nodes[late].process, c.now
	healed := began + 3*time.Second
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		due := healed + (c.now-began)/4
		switch {
		case from.member == late && c.now < healed:
		case to == late && due > c.now:
			p.after(due-c.now+c.net.hop, func(now time.Time) { p.replica.Receive(now, from.member, m) })
		default:
			return m
		}
		return nil
	})
	p.after(0, func(now time.Time) {
		p.replica.Approve(now, c.approve(0, charter.Change{Action: charter.Pause}), func(error) {})
	})
	most := uint64(0)
	for c.now < healed+1500*time.Millisecond {
		c.sendAmounts(50_000)
		c.play(20 * time.Millisecond)
		r := c.report(late)
		if behind := max(c.report(0).Epoch, r.Epoch) - r.Epoch; c.now > healed {
			if most = max(most, behind); r.Ready && behind > 64 {
				t.Fatalf("it is %s, %d epochs behind", r.Phase, behind)
			}
		}
	}
	if c.wantWell("once it has read them all"); most < 140 {
		t.Errorf("it was only %d epochs behind", most)
	}
}

func TestASignerThatWakesFromAFreezeIsNotReady(t *testing.T) {
	t.Parallel()
	for _, rest := range []time.Duration{0, time.Second} { // at work, and idle
		c := newCalm(t, 1, 1000)
		const frozen = 6
		c.trickle(200 * time.Millisecond)
		c.play(rest)
		p := c.nodes[frozen].process
		p.pause()
		c.trickle(3 * time.Second)
		const first = 20 // of the events that wait: enough for an epoch, so that its order seems to move
		later := p.backlog[first:]
		p.backlog = p.backlog[:first]
		p.resume()
		p.advance(p.clock())
		if r := c.report(frozen); r.Ready || r.Phase == "ready" || p.replica.InStep(p.clock()) {
			t.Errorf("it is %s at epoch %d of %d", r.Phase, r.Epoch, c.report(0).Epoch)
		}
		for _, event := range later {
			p.handle(event)
		}
		c.play(2 * time.Second)
		c.wantWell("once it has caught up")
	}
}

// Only a poll tells a signer of so short a freeze.
func TestASignerThatWakesFromAShortFreezeIsNotReady(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	const frozen = 6
	c.trickle(200 * time.Millisecond)
	p := c.nodes[frozen].process
	p.pause()
	c.trickle(replica.AwayAfter * 3 / 4)
	later := p.backlog[20:]
	p.backlog = p.backlog[:20] // it has yet to read the rest
	p.resume()
	p.advance(p.clock())
	front, level := c.report(0).Epoch, false
	if epoch := c.report(frozen).Epoch; epoch+64 >= front {
		t.Fatalf("it is only %d epochs behind", front-epoch)
	}
	c.nodes[frozen].call(func(p *process, now time.Time) {
		p.replica.CheckLevel(now, func(err error) {
			if r := p.replica.Report(p.clock()); err == nil && r.Epoch < front {
				t.Errorf("it is ready, %d epochs behind", front-r.Epoch)
			}
			level = err == nil
		})
	})
	for _, event := range later {
		p.handle(event)
	}
	if c.play(time.Second); !level {
		t.Errorf("it is not level a second later (%v)", c.Err)
	}
}

// The cut ends before the signer would give up on its quorum, and what it missed then comes slowly.
func TestASignerThatWasCutOffWhileIdleIsNotReady(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		cutOffWhileIdle(t, length)
	}
}

// cutOff silently parts an idle signer from all its peers.
func cutOff(t *testing.T, away int) (c *calm, repair func()) {
	c = newCalm(t, 1, 1000)
	c.pay()
	c.play(time.Second)
	return c, c.cut(func(from, to int) bool { return from == away || to == away })
}

func TestASignerIsNotReadyWhileItIsCutOff(t *testing.T) {
	const away = 6
	c, repair := cutOff(t, away)
	c.play(500 * time.Millisecond)
	round, level := c.report(0).Round, map[int]bool{}
	for _, member := range []int{0, away} {
		c.nodes[member].call(func(p *process, now time.Time) {
			p.replica.CheckLevel(now, func(err error) { level[member] = err == nil })
		})
	}
	if c.play(500 * time.Millisecond); level[away] || !level[0] || c.report(0).Round != round {
		t.Errorf("during the cut, level: %v, after %d rounds (%v)", level, c.report(0).Round-round, c.Err)
	}
	repair()
	if c.play(time.Second); !level[away] {
		t.Errorf("it is not level a second after the cut (%v)", c.Err)
	}
}

func TestASignerThatHearsNobodyIsNotReady(t *testing.T) {
	const away = 6
	c, repair := cutOff(t, away)
	c.unlink(away, order.Everyone(away))
	c.play(time.Millisecond)
	if r := c.report(away); r.Ready || r.Phase != "no-quorum" || len(r.Stalls) != 1 || r.Stalls[0].Cause != replica.NoQuorum {
		t.Errorf("it is %s, with %v", r.Phase, r.Stalls)
	}
	repair()
	c.unlink(away, 0)
	c.play(500 * time.Millisecond)
	c.wantWell("once its links are back")
}

// At a start, a signer can get level before it is told that its links are up.
func TestASignerThatGetsMessagesDoesNotSayThatItHearsNobody(t *testing.T) {
	const signer = 6
	c := newCalm(t, 1, 1000)
	c.unlink(signer, order.Everyone(signer))
	c.pay()
	if r := c.report(signer); r.Phase == "no-quorum" {
		t.Errorf("it is %s: %s", r.Phase, r.Detail)
	}
}

func cutOffWhileIdle(t *testing.T, length time.Duration) {
	c := newCalm(t, 1, 1000)
	const late = 6
	c.pay()
	c.play(time.Second)
	p, began := c.nodes[late].process, c.now
	healed := began + length
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		due := healed + (c.now-began)/2
		switch {
		case from.member == late && c.now < healed:
		case to == late && due > c.now:
			p.after(due-c.now+c.net.hop, func(now time.Time) { p.replica.Receive(now, from.member, m) })
		default:
			return m
		}
		return nil
	})
	c.trickle(800 * time.Millisecond)
	c.unlink(late, order.Everyone(late))
	c.trickle(healed - c.now)
	c.unlink(late, 0)
	if length < 800*time.Millisecond+replica.AwayAfter { // until the links are back, it hopes for relays
		c.play(time.Microsecond)
	}
	for c.now < healed+2500*time.Millisecond {
		if r, front := c.report(late), c.report(0).Epoch; r.Ready && r.Epoch+64 < front {
			t.Fatalf("after a cut of %v, it is %s at epoch %d of %d", length, r.Phase, r.Epoch, front)
		}
		c.trickle(20 * time.Millisecond)
	}
	c.wantWell("once it has read them all")
}

func TestATreasuryThatRefusesEverythingIsStalled(t *testing.T) {
	c := newCalm(t, 1, 1)
	c.sendAmounts(2e8)
	c.play(time.Second)
	c.wantWell("after one request that was too large")
	c.sendAmounts(slices.Repeat([]bitcoin.Amount{2e8}, 9)...)
	c.play(time.Second)
	c.wantCause("no-funds")
	c.nodes[1].kill()
	c.nodes[1].start()
	c.play(time.Second)
	c.wantCause("no-funds")
	c.ledger.deposit(c.mint(1, 2e8, 2e8))
	c.play(time.Second)
	c.wantWell("after a deposit")

	c.sendAmounts(c.nodes[0].process.replica.Treasury().Summary().Spendable)
	c.play(time.Second)
	c.wantCause("no-funds")
}

func TestAVolumeLimitThatRefusesEverythingIsAStallUntilItsWindowMovesOn(t *testing.T) {
	for _, first := range []bitcoin.Amount{98_500, 60_000} {
		c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.VolumeWindow = 100_000, 30*time.Second })
		c.sendAmounts(first)
		c.play(time.Second)
		c.sendAmounts(slices.Repeat([]bitcoin.Amount{50_000}, 10)...)
		c.play(5 * time.Second)
		c.wantCause("no-funds")
		round := c.report(0).Round
		c.play(30 * time.Second) // no reading of the clocks is due yet
		if c.wantWell("once the window has moved on"); c.report(0).Round != round {
			t.Error("the group was not idle")
		}
	}
}

func TestALedgerThatConfirmsNothingIsAStall(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.ledger.interval = time.Hour
	c.sendAmounts(50_000)
	c.play(time.Minute)
	c.wantWell("after a minute")
	c.play(time.Minute)
	c.wantCause("no-ledger")
	c.ledger.mine()
	c.play(time.Second)
	c.wantWell("once it has confirmed")
}

func TestAnIdleGroupFollowsTheFeeRate(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	for _, rate := range []bitcoin.Amount{40, 3} {
		c.play(5 * time.Second)
		c.ledger.advise(rate)
		c.play(5 * time.Second)
		round := c.report(0).Round
		c.play(5 * time.Second)
		if has := c.nodes[0].process.replica.Treasury().Summary().FeeRate; has != rate || c.report(0).Round != round {
			t.Errorf("the rate is %d, not %d, and %d more rounds ran", has, rate, c.report(0).Round-round)
		}
	}
}
