package remote

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"quorate/internal/base/codec"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// keepSeating asks the node to take the member's committee as its vouchers, until it has or stop is called.
func (t *treasury) keepSeating(ctx context.Context) (stop func()) {
	w := t.watch
	if w.member.Era == 0 || w.seated.Load() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for refused := (refusals{w: w}); ctx.Err() == nil && !w.seated.Load(); {
			era, err := t.seat(ctx)
			if err != nil {
				refused.rest(ctx, err)
			} else if era >= w.member.Era {
				w.seated.Store(true)
			}
		}
	})
	return func() { cancel(); asking.Wait() }
}

// seat vouches for the member's committee, and returns the era of the one that the node has afterwards.
func (t *treasury) seat(ctx context.Context) (era uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.Silence)
	defer cancel()
	member := &t.watch.member
	seating := protocol.Seating{ChainCode: member.ChainCode, Era: member.Era, Identities: member.Identities}
	voucher := protocol.VouchSeated(member.Witness, member.Identity, member.Key, seating.Note(), member.Later...)
	answer, err := t.client.call(ctx, t.script, protocol.Seats, voucher.Append(seating.Append(nil)))
	if errors.Is(err, ledger.ErrNotFound) {
		return 0, fmt.Errorf("%w: the node can't follow a change of members; upgrade it", err)
	} else if err != nil {
		return 0, err
	}
	r := codec.NewReader(answer)
	era = r.Uvarint()
	return era, t.client.wrap(r.Close())
}

// refusals tells the member of each new reason for which the node refuses.
type refusals struct {
	w    *watch
	last string
}

// rest waits until a call that has failed is worth making again.
func (r *refusals) rest(ctx context.Context, err error) {
	if errors.Is(err, ledger.ErrNoAnswer) {
		sleep.For(ctx, widenRetry)
		return
	}
	if err.Error() != r.last && ctx.Err() == nil && r.w.member.Refused != nil {
		r.w.member.Refused(err)
	}
	r.last = err.Error()
	sleep.For(ctx, refusedRetry)
}
