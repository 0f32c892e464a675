package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
)

// Its blocks arrive throughout, so only its link or its own word explains the run of unsigned slices.
func TestSlicesThatAPeerCouldNotSignAreNotHeldAgainstIt(t *testing.T) {
	for name, explain := range map[string]func(p *process, now time.Time, away bool){
		"unlinked": func(p *process, _ time.Time, away bool) {
			if p.replica.Unlinked(0); away {
				p.replica.Unlinked(order.Set(0).With(idler))
			}
		},
		"recovering": func(p *process, now time.Time, away bool) {
			if away {
				p.replica.Receive(now, idler, group.PeerStatus{Ask: true, Trouble: 1}) // not ready
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 100)
			tell := func(away bool) {
				for _, n := range c.nodes[:idler] {
					n.process.after(0, func(now time.Time) { explain(n.process, now, away) })
				}
				c.play(20 * time.Millisecond)
			}
			mend := silence[replica.Shares](c)
			for range 20 {
				c.sendAmounts(50_000)
				c.play(10 * time.Millisecond)
				tell(true)
			}
			mend()
			tell(false)
			c.play(10 * time.Second)
			c.wantNamed("", 0)
		})
	}
}

func TestAPeerThatReachesTheLedgerOnlyAfterItsChanceGetsAnother(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	mend := edit(c, func(b *replica.Content) { b.Payload.FeeRate, b.Payload.Reports = 0, nil })
	c.sendAmounts(50_000)
	c.play(7 * time.Second)
	c.wantNamed(replica.Reports, 6)
	mend()
	c.play(10 * time.Second)
	c.wantNamed("", 0)
}

func TestABlockFromTheFutureDoesNotStandForItsAuthor(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.pay()
	c.play(time.Second)
	far := *c.rounds[c.report(0).Latest[idler]][idler]
	content := *far.Content.(*replica.Content)
	content.Payload = new(*content.Payload)
	content.Payload.FeeRate, content.Payload.Reports = 0, nil
	far.Ref, far.Content = order.Ref{Round: 1 << 20, Author: idler}, &content
	c.show(&far, 0)
	c.pay()
	c.play(6 * time.Second)
	c.wantNamed("", 0)
}
