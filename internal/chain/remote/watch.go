package remote

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// How long a signer waits to ask again, after no answer and after a refusal.
const widenRetry, refusedRetry = 100 * time.Millisecond, protocol.Heartbeat

// watch is the plan's list of ranges, and how much of it the node has. The node takes a range once enough members have
// asked for it. After a start, one call that names the whole list finds out whether there is anything to send.
type watch struct {
	member ledger.Member
	stale  atomic.Bool // the node may have been put back to an older state
	seated atomic.Bool // the node has the member's committee, or a later one

	mu                 sync.Mutex
	ranges             []ledger.Range
	grown              chan struct{} // closed when there are more, or another wallet is expected
	wallets            []int         // the places of those that begin one, or close some
	expected, prepared string        // see wallets.go

	turn    chan struct{} // holds a token while a call is under way, and guards the rest
	watched int           // how many of the ranges the node has
	link    protocol.Link // of those
}

func newWatch() *watch { return &watch{grown: make(chan struct{}), turn: make(chan struct{}, 1)} }

// list returns the ranges that the member vouches for.
func (w *watch) list() []ledger.Range {
	w.mu.Lock()
	defer w.mu.Unlock()
	begun := 0
	for _, place := range w.wallets {
		r := w.ranges[place]
		if r.Wallet != "" {
			begun++
		}
		if begun > w.member.Wallets || r.Closes > w.member.Open {
			return w.ranges[:place]
		}
	}
	return w.ranges
}

// VouchAs implements [ledger.Vouching].
func (t *treasury) VouchAs(member ledger.Member) { t.watch.member = member }

// Ordered implements [ledger.Paced].
func (t *treasury) Ordered(_ uint64, ranges func(from int) []ledger.Range) {
	w := t.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if fresh := ranges(len(w.ranges)); len(fresh) > 0 {
		for _, r := range fresh {
			if changesWallets(r) {
				w.wallets = append(w.wallets, len(w.ranges))
			}
			w.ranges = append(w.ranges, r)
		}
		w.announce()
	}
}

// announce needs the lock.
func (w *watch) announce() {
	close(w.grown)
	w.grown = make(chan struct{})
}

// keepWatching sends the node each new range until stop is called. If the node refuses one, the feed
// goes on without it, and Settle fails: the addresses that are watched stay of use, and no request is refused for funds.
// It goes on asking, since a refusal can end, as when the node's directory comes to list the group.
func (t *treasury) keepWatching(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	w := t.watch
	w.stale.Store(true)
	w.seated.Store(false)
	stopSeating := t.keepSeating(ctx)
	var sending sync.WaitGroup
	sending.Go(func() {
		for refused := (refusals{w: w}); ctx.Err() == nil; {
			w.mu.Lock()
			grown := w.grown
			w.mu.Unlock()
			err := t.widen(ctx)
			if err == nil {
				err = t.prepare(ctx)
			}
			if err != nil {
				refused.rest(ctx, err)
				continue
			}
			refused.last = ""
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); stopSeating(); sending.Wait() }
}

// widen returns once the node watches all the ranges that had been ordered before the call.
func (t *treasury) widen(ctx context.Context) error {
	w := t.watch
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return t.client.wrap(context.Cause(ctx))
	}
	if w.stale.Swap(false) && w.watched > 0 {
		if _, known, err := t.ask(ctx, w.link, nil); err != nil {
			w.stale.Store(true)
			return err
		} else if !known {
			w.watched, w.link = 0, protocol.Link{}
		}
	}
	ranges := w.list()
	for back := 1; w.watched < len(ranges); {
		from := w.watched
		if from == 0 { // nothing is known, and the node has most likely all
			from = max(len(ranges)-back, 0)
		}
		after := t.linkOn(w.link, ranges[w.watched:from])
		taken, known, err := t.ask(ctx, after, nextCall(ranges[from:]))
		switch {
		case err != nil:
			return err
		case known:
			w.watched, w.link = from+taken, t.linkOn(after, ranges[from:from+taken])
		default:
			w.watched, w.link, back = 0, protocol.Link{}, min(back*protocol.MaxRanges, len(ranges))
		}
	}
	return nil
}

func (t *treasury) linkOn(link protocol.Link, ranges []ledger.Range) protocol.Link {
	for _, r := range ranges {
		link = link.Next(t.script, t.watch.member.ChainCode, r)
	}
	return link
}

// ask vouches for ranges. It returns how many of them the node watches by its answer, if it knows those before.
func (t *treasury) ask(ctx context.Context, after protocol.Link, ranges []ledger.Range) (taken int, known bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.Silence)
	defer cancel()
	member := &t.watch.member
	widening := protocol.Widening{ChainCode: member.ChainCode, After: after, Ranges: ranges}
	call, body := protocol.Watch, widening.Append(nil)
	if member.Era == 0 {
		body = new(protocol.Vouch(member.Witness, member.Key, widening.Note())).Append(body)
	} else {
		call, body = protocol.SeatedWatch, new(protocol.VouchSeated(member.Witness, member.Identity, member.Key, widening.Note(), member.Later...)).Append(body)
	}
	answer, err := t.client.call(ctx, t.script, call, body)
	if errors.Is(err, ledger.ErrNotFound) {
		err = fmt.Errorf("%w: the node can't watch further addresses; upgrade it", err)
	}
	if err != nil {
		return 0, false, err
	}
	r := codec.NewReader(answer)
	known, taken = r.Bool(), r.Int(len(ranges))
	return taken, known, t.client.wrap(r.Close())
}
