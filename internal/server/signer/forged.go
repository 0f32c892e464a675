package signer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
)

// On Bitcoin, release 0.5.0 took some outputs that nobody can spend for deposits. No later release can take such a coin
// out of the plan, so a group that has one must be salvaged. A signer looks for them before it takes the first update
// of a stream. Until then it has not vetted the ledger, signs nothing, and answers no read.

// lastForgeablePlan is the latest that release 0.5.0 runs.
const lastForgeablePlan = 5

// factUnforged says that a disk's history had no forged deposit at a time when it could gain none.
const factUnforged store.Fact = "signer/unforged"

var errForged = errors.New("the group has counted a forged deposit")

func (l *loop) mayBeForged() bool {
	c := l.Charter()
	return c.OnBitcoin() && c.PlanVersion <= lastForgeablePlan && l.folder.Facts.Get(factUnforged) == nil
}

// forgeryCheck returns what must pass before a stream that starts after a position may deliver. That runs off the loop.
func (l *loop) forgeryCheck(upTo uint64) func(context.Context) error {
	if !l.mayBeForged() {
		return nil
	}
	final := l.replica.Status().Version > lastForgeablePlan
	return func(ctx context.Context) error {
		if err := l.haltOnForgery(ctx, upTo); err != nil || !final {
			return err
		}
		l.postBack(func(time.Time) {
			if err := l.folder.Facts.Put(store.Changes{factUnforged: {}}); err != nil {
				l.cfg.Log.Warn("the next start will look for forged deposits again", "error", err)
			}
		})
		return nil
	}
}

// haltOnForgery returns errForged if it has found one. Only a treasury that was sent a lookalike has its deposits listed.
func (l *loop) haltOnForgery(ctx context.Context, upTo uint64) error {
	lookalikes, err := ledger.ReadLookalikes(ctx, l.cfg.Ledger, upTo, func() {})
	if err != nil {
		return err
	}
	for _, n := range slices.Sorted(maps.Keys(lookalikes)) {
		for after, more := uint64(0), true; more; {
			page, err := l.deposits(ctx, n, after)
			if err != nil {
				return fmt.Errorf("looking for forged deposits: %w", err)
			}
			if i := slices.IndexFunc(page.deposits, func(d treasury.Deposit) bool { return lookalikes[n][d.Outpoint] }); i >= 0 {
				l.postBack(func(time.Time) { l.replica.HaltOnForged(page.deposits[i]) })
				return errForged
			}
			after, more = after+uint64(len(page.deposits)), page.more
		}
	}
	return nil
}

type depositPage struct {
	deposits []treasury.Deposit
	more     bool
}

func (l *loop) deposits(ctx context.Context, n uint32, after uint64) (depositPage, error) {
	return ask(ctx, l.Signer, func(l *loop, now time.Time, answer func(depositPage, error)) {
		l.replica.Deposits(now, n, after, func(page []treasury.Deposit, more bool, err error) { answer(depositPage{page, more}, err) })
	})
}
