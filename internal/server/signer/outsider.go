package signer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/keys"
)

// The phases of a signer without a seat.
const (
	Waiting = "waiting" // a newcomer, before the vote has taken effect
	Retired = "retired" // a leaver
)

// outsider is a life of a signer that has no seat. It opens no disk and has no links. It only tells who the members
// are, and ends when it learns of others or gets keys that have a seat.
type outsider struct {
	*Signer
	era           uint64 // of the members that it knows
	phase, detail string
	noLedger      atomic.Bool // see [Signer.WaitsWithoutLedger]
}

func newOutsider(s *Signer) *outsider {
	known := s.Committee()
	o := &outsider{Signer: s, era: known.Era(), phase: Waiting}
	o.detail = "this signer has no seat yet; it joins once the operators have voted for its card"
	if last, seat := keys.Latest(known, s.ring()...).LastSeat(known); last != nil {
		next := known
		for next.Previous() != last {
			next = next.Previous()
		}
		o.phase = Retired
		o.detail = fmt.Sprintf("the identity with which this signer was %s is retired: %s has had its seat from era %d on", last.Card(seat).Name, next.Card(seat).Name, next.Era())
	}
	return o
}

func (o *outsider) run(ctx context.Context, _ *crew) {
	o.cfg.Log.Info(o.phase, "detail", o.detail)
	if o.phase == Waiting {
		defer o.tryLedger(ctx)()
	}
	for known := o.Committee(); known.Era() == o.era && !o.seated(known); known = o.Committee() {
		select {
		case <-ctx.Done():
			return
		case <-o.inbox.ready:
		}
	}
}

// tryLedger reads the ledger every second, until stop is called.
func (o *outsider) tryLedger(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var trying sync.WaitGroup
	trying.Go(func() {
		for again := true; again; again = sleep.For(ctx, time.Second) {
			_, err := askHead(ctx, o.cfg.Ledger.Head)
			failed := err != nil && ctx.Err() == nil
			if before := o.noLedger.Swap(failed); failed && !before {
				o.cfg.Log.Warn("this signer can't read its ledger, so the operators will not vote for it", "err", err)
			}
		}
	})
	return func() {
		cancel()
		trying.Wait()
	}
}

// WaitsWithoutLedger reports whether the signer is a newcomer whose last try to read its ledger has failed.
func (s *Signer) WaitsWithoutLedger() bool {
	o := s.outside.Load()
	return o != nil && o.noLedger.Load()
}

func (*outsider) seat() *tenure                       { return nil }
func (*outsider) abandon(error)                       {}
func (*outsider) close() error                        { return nil }
func (*outsider) remains() (*treasury.Remains, error) { return nil, nil }

func (o *outsider) refusal() error {
	return &request.Error{Code: request.CodeUnavailable, Message: o.detail, RetryAfter: time.Second}
}

func (o *outsider) describe() Health {
	return Health{Member: NoSeat, Phase: o.phase, Detail: o.detail}
}

// A signal wakes all who wait for it, each time that it is raised. The zero value is ready for use.
type signal struct{ waiting atomic.Pointer[chan struct{}] }

// next returns a channel that the next raise closes.
func (s *signal) next() <-chan struct{} {
	for {
		if c := s.waiting.Load(); c != nil {
			return *c
		}
		s.waiting.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (s *signal) raise() {
	if c := s.waiting.Swap(nil); c != nil {
		close(*c)
	}
}
