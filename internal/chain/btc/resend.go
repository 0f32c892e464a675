package btc

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/chain/btc/index"
)

// The group's templates are sent to the node again, which takes no other signer. Any other spend may be a thief's.
//
// One that the node has lost goes at once. One that it holds goes every few blocks, since the miners may have lost it:
// Core announces a transaction that is in none of its wallets only when it is sent that.

const (
	// The pause before a lost template is sent again doubles with each failure, between these.
	firstResend, lastResend = time.Second, time.Minute
	// announceEvery is how many blocks may pass a template over, before the node is made to announce it again.
	announceEvery = feeTarget + 1
)

// offers is when a template was last sent again, or else first seen.
type offers struct {
	height int64
	next   time.Time // it is sent no sooner
	pause  time.Duration
}

// resent is the outcome of sending templates again.
type resent struct {
	offered []*candidate
	taken   []*wire.MsgTx
	failed  bool // some got no verdict
}

// resend offers the node the templates that are due. It is offered none unless a signer follows it: one that has halted
// would get in the way of its operators' rescue.
func (p *poller) resend(followed bool) error {
	p.takeResent(0)
	if _, err := p.unburied.pending(); err != nil || !followed || !p.resender.idle() {
		return err
	}
	due := p.unburied.due(time.Now())
	if len(due) == 0 {
		return nil
	}
	p.resender.begin(p.Node, func() resent {
		raw := make([][]byte, len(due))
		for i, c := range due {
			raw[i] = index.Serialize(c.tx)
		}
		_, taken, err := p.sender.send(p.ctx, raw)
		return resent{due, taken, err != nil}
	})
	p.takeResent(patience)
	return nil
}

// due returns the templates to send, parents first.
func (u *unburied) due(now time.Time) (due []*candidate) {
	for _, c := range u.unmined {
		if lost := u.held[c.id] == nil; (lost || u.tip.Height >= c.height+announceEvery) && !now.Before(c.next) {
			due = append(due, c)
		}
	}
	slices.SortFunc(due, func(a, b *candidate) int { return cmp.Compare(a.depth, b.depth) })
	return due
}

func (p *poller) takeResent(within time.Duration) {
	r, ok := p.resender.take(within)
	if !ok {
		return
	}
	for _, c := range r.offered {
		c.pause = min(max(2*c.pause, firstResend), lastResend)
		c.next = time.Now().Add(c.pause)
		if !r.failed {
			c.height = p.tip.Height
		}
	}
	for _, c := range p.unburied.accept(r.taken) {
		c.offers = offers{height: p.tip.Height}
	}
}
