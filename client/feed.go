package client

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

const (
	guardEvery = 250 * time.Millisecond
	missLimit  = 2 * time.Second
	moveEvery  = 10 * time.Second // from one signer to a nearer, whose stream may keep failing
	maxEntry   = 2 << 20          // bytes in a line
)

var (
	errLagging    = errors.New("its stream of confirmations lags")
	errRoundabout = errors.New("another signer is nearer")
	errWithheld   = errors.New("its stream left out a confirmation")
	errBelated    = errors.New("its stream brought a confirmation after the position that covers it")
)

// feed follows confirmations at one signer at a time. Each comes with a receipt, so a liar can only
// keep some back, and confirm.go says how those are found.
type feed struct {
	c *Client // of the treasury that it follows, or of all
	// resume is where the next signer takes over: the anchor, or a position under a receipt. So it is
	// never one that the ledger has yet to reach.
	resume  uint64
	claimed atomic.Uint64 // how far the present signer says that it has come
	// leftAt is when it last left each signer for a nearer one. One that has yet to say how far its peers are seems near,
	// so it can take several moves to find the best.
	leftAt [charter.MaxSize]time.Time
}

// followConfirmations keeps a feed going, and anchors it afresh when its position is no good.
func (c *Client) followConfirmations() {
	for ok := true; ok; ok = sleep.For(c.ctx, defaultRest) {
		f := &feed{c: c.at(c.reach())}
		if f.anchor() {
			f.follow()
		}
	}
}

// anchor starts the feed at the present position, and reports whether it could.
func (f *feed) anchor() bool {
	c := f.c
	if c.treasury != All {
		c.learnName(c.treasury)
	}
	var err error
	if f.resume, err = c.position(c.ctx); err != nil {
		sleep.For(c.ctx, askAgain) // the key is refused, which the batches report
		return false
	}
	if c.treasury != All {
		if c.awaitNames(c.ctx, []Result{{Treasury: c.treasury, Status: Confirmed}}); c.identity.in(c.treasury) == "" {
			return false
		}
	}
	c.book.anchor()
	return true
}

// follow returns when the feed needs a new anchor.
func (f *feed) follow() {
	c := f.c
	var tried signerSet // and given up on, since the feed last ran well
	var noes objections
	for c.ctx.Err() == nil && c.treasury == c.reach() {
		signer, ok := c.router.pick(&c.router.reads, tried, lastHeard)
		if !ok {
			tried = 0
			sleep.For(c.ctx, pollEvery)
			continue
		}
		began := time.Now()
		err := f.connect(signer)
		if time.Since(began) > time.Second || errors.Is(err, errEraEnded) {
			tried, noes = 0, objections{}
		}
		tried = tried.with(signer)
		no := objection(err)
		if err == errWithheld || no != nil && noes.add(signer, no, c.charter.WeakQuorum()) != nil {
			return
		}
	}
}

func (f *feed) connect(signer int) error {
	ctx, cancel := context.WithCancelCause(f.c.ctx)
	defer cancel(nil)
	if f.c.treasury != All {
		defer context.AfterFunc(f.c.single, func() { cancel(nil) })()
	}
	f.claimed.Store(f.resume)
	go func() { cancel(f.guard(ctx, signer)) }()
	m := message{path: "confirmations", query: url.Values{"after": {strconv.FormatUint(f.resume, 10)}}}
	e := f.c.endpoint(signer)
	return listen(ctx, f.c, e, m, maxEntry, func(text []byte, p *pulse) error {
		line := new(wire.Confirmations)
		defer borrowResults(&line.Results)()
		if err := unmarshal(text, line); err != nil {
			return broken(err)
		}
		if line.Error != nil {
			return tame(line.Error)
		}
		p.stop()
		if err := f.take(e.era, line); err != nil {
			f.c.router.shun(signer)
			return broken(err)
		}
		p.beat(len(line.Results.Results) > 0)
		if time.Since(f.leftAt[signer]) > moveEvery && f.c.router.roundabout(signer) {
			f.leftAt[signer] = time.Now()
			cancel(errRoundabout)
		}
		return nil
	})
}

func (f *feed) take(in *era, line *wire.Confirmations) error {
	if len(line.Results.Results) > 0 {
		t, err := f.c.examine(in, &line.Results, nil)
		switch {
		case err != nil:
			return err
		case slices.Contains(t.covered, false), slices.ContainsFunc(t.words, func(w word) bool { return w.status != Confirmed }):
			return errUnproved
		case t.lowest <= f.claimed.Load():
			return errBelated // or it could hold them back for as long as it liked, and not seem to lag
		}
		f.c.book.confirm(t.words)
		f.resume = max(f.resume, min(line.Position, t.lowest))
	}
	f.claimed.Store(max(f.claimed.Load(), line.Position))
	return nil
}

// guard gives up on a signer whose stream is alive but behind. One other signer's word raises the
// question, and enough to include an honest one settle it. In a slow group it allows more time, and
// doesn't judge a stream by its signer's other answers, which then show only the length of a queue.
func (f *feed) guard(ctx context.Context, signer int) error {
	c := f.c
	var witnessed uint64
	vouched, began := false, time.Now()
	for sleep.For(ctx, max(guardEvery, c.router.patience())) {
		patience := c.router.patience()
		waiting, missed := c.book.watch()
		behind := f.claimed.Load() < witnessed
		switch {
		case missed.id != "" && min(time.Since(missed.at), time.Since(began)) > max(missLimit, 2*patience):
			if began.Before(missed.at) {
				c.router.shun(signer)
			}
			return errWithheld
		case behind && vouched, patience < guardEvery && c.router.slow(signer):
			return errLagging
		case behind:
			witnessed, _ = c.position(ctx)
			vouched = true
		case waiting:
			witnessed, vouched = c.rumouredPosition(ctx, signer), false
		}
	}
	return nil
}

// rumouredPosition returns the ledger position as any one other signer gives it. Asking takes no round,
// or one withdrawal that waits for a slow ledger would keep an idle group busy.
func (c *Client) rumouredPosition(ctx context.Context, except int) (position uint64) {
	need := 1
	q := asking[Health](message{path: "health", instant: true})
	q.avoid, q.need = signerSet(0).with(except), func() int { return need }
	q.heard = func(_ int, h Health) { position, need = h.Position, 0 }
	q.forget = func() {}
	_ = consult(ctx, c, q)
	return position
}
