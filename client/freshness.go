package client

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A receipt for Received stays sound for ever, so a liar can show it after the request has moved on.
// It is the present status only if the epoch that it names had not been committed when the call began.
//
// So while a batch is on its way, the client asks a quorum which epoch they are at, which takes no
// round of the group. A status moves past Received only after a quorum has planned the request's epoch,
// and two quorums share an honest signer. If a quorum names earlier epochs, the receipt is fresh.
// Otherwise the client reads the status. It rests on no clock, and on no memory of earlier calls.

// pollOrder is the order in which signers are asked for their epoch. One that was of no use goes last.
type pollOrder struct {
	mu      sync.Mutex
	signers []int
}

func newPollOrder(size int) *pollOrder { return &pollOrder{signers: rand.Perm(size)} }

func (o *pollOrder) current() []int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.signers)
}

func (o *pollOrder) demote(signer int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.signers = append(slices.DeleteFunc(o.signers, func(s int) bool { return s == signer }), signer)
}

// epochPoll is one such question. Only the goroutine that started it calls precedes and blame.
type epochPoll struct {
	c       *Client
	began   time.Time
	answers chan epochAnswer // with room for one from each that was asked
	heard   []epochAnswer
	end     time.Time // of the wait for answers; zero until that begins
}

type epochAnswer struct {
	signer int
	epoch  uint64 // math.MaxUint64 if it gave none
}

// pollEpochs starts a poll, which ends with ctx. A client that keeps receipts asks all signers, since
// a read may find a status that has no receipt, and a liar could force one.
func (c *Client) pollEpochs(ctx context.Context) *epochPoll {
	order, asked := c.pollOrder.current(), c.charter.Quorum()
	if c.keepReceipts {
		asked = len(order)
	}
	p := &epochPoll{c: c, began: time.Now(), answers: make(chan epochAnswer, asked)}
	spares := make(chan int, len(order))
	for _, signer := range order[asked:] {
		spares <- signer
	}
	close(spares)
	for _, signer := range order[:asked] {
		go func() { p.answers <- p.ask(ctx, signer, spares) }()
	}
	return p
}

// ask gets one answer, from the signer or else from a spare. One that is not ready may have been
// further before a restart, and doesn't count.
func (p *epochPoll) ask(ctx context.Context, signer int, spares <-chan int) epochAnswer {
	type health struct {
		Ready bool   `json:"ready"`
		Epoch uint64 `json:"epoch"`
	}
	for {
		h, err := fetch[health](ctx, p.c.signers[signer], message{path: "health"})
		if err == nil && h.Ready {
			return epochAnswer{signer, h.Epoch}
		}
		p.c.pollOrder.demote(signer)
		spare, ok := <-spares
		if !ok || ctx.Err() != nil {
			return epochAnswer{signer, math.MaxUint64}
		}
		signer = spare
	}
}

// precedes reports whether the poll shows that it began before an epoch was committed. A nil poll
// shows nothing. The last answers get as long again as the batch has taken, which is about what a
// read of the status costs.
func (p *epochPoll) precedes(epoch uint64) bool {
	if p == nil {
		return false
	}
	if p.end.IsZero() {
		p.end = time.Now().Add(min(time.Since(p.began), p.c.router.patience()))
	}
	for {
		earlier := 0
		for _, a := range p.heard {
			if a.epoch < epoch {
				earlier++
			}
		}
		missing := p.c.charter.Quorum() - earlier
		if missing <= 0 {
			return true
		}
		if missing > cap(p.answers)-len(p.heard) || !p.hear() {
			return false
		}
	}
}

// hear takes one more answer, unless there is none and the wait is over.
func (p *epochPoll) hear() bool {
	var over <-chan time.Time
	if len(p.answers) == 0 {
		over = time.After(time.Until(p.end))
	}
	select {
	case a := <-p.answers:
		p.heard = append(p.heard, a)
		return true
	case <-over:
		return false
	}
}

// blame has later polls avoid the signers that named this epoch or a later one.
func (p *epochPoll) blame(epoch uint64) {
	for _, a := range p.heard {
		if a.epoch >= epoch {
			p.c.pollOrder.demote(a.signer)
		}
	}
}

// acknowledgement is a receipt for Received whose status the caller is going to see.
type acknowledgement struct {
	call *call
	word *word
}

// mayBeOld reports whether w is such an acknowledgement of c.
func (b *batch) mayBeOld(c *call, w *word) bool {
	return w.proved && w.status == Received && c.lane == b.c.anyLane && (!c.quiet || w.conflicts(c.Withdrawal))
}

// actIfFresh acts on the acknowledgements that the poll shows to be fresh, and returns the others.
func (b *batch) actIfFresh(acks []acknowledgement) (old []acknowledgement) {
	var fresh []acknowledgement
	var latest uint64 // of the old ones
	for _, a := range acks {
		if b.poll.precedes(a.word.height) {
			fresh = append(fresh, a)
		} else {
			old, latest = append(old, a), max(latest, a.word.height)
		}
	}
	if b.poll != nil && len(old) > 0 && len(fresh) == 0 {
		b.poll.blame(latest)
	}
	b.actOnEach(fresh, nil)
	return old
}

// actOnPresent reads the statuses of acknowledged requests, and acts on those.
func (b *batch) actOnPresent(acks []acknowledgement) {
	if len(acks) == 0 {
		return
	}
	b.c.reread.Add(uint64(len(acks)))
	ids := make([]string, len(acks))
	for i, a := range acks {
		ids[i] = a.call.ID
	}
	present, err := b.c.lookUp(b.c.ctx, ids, Unknown)
	for i, a := range acks {
		if now := &present[i]; err == nil && now.status > Received && now.supports(a.word) {
			now.proved, now.retry = true, a.word.retry
			*a.word = *now
		}
	}
	b.actOnEach(acks, err)
}

// actOnEach acts on acknowledgements. If their statuses are unread, only a conflict has its answer.
func (b *batch) actOnEach(acks []acknowledgement, unread error) {
	book, now := b.c.book, time.Now()
	book.mu.Lock()
	defer book.mu.Unlock()
	for _, a := range acks {
		switch {
		case !b.holds(a.call):
		case unread == nil || a.word.conflicts(a.call.Withdrawal):
			b.act(a.call, a.word, now)
		default:
			a.call.status = Received
			book.abandon(a.call, cannotFollow(unread))
		}
	}
}
