package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/workload"
)

// maxMints bounds the calls to the faucet that are under way. Each holds a
// connection for the ledger's whole delay.
const maxMints = 2048

// eachAmount calls yield for each coin of each row, until it returns false.
func eachAmount(rows iter.Seq2[workload.Coins, error], yield func(workload.Coins, bitcoin.Amount) bool) error {
	for row, err := range rows {
		if err != nil {
			return err
		}
		for range row.Count {
			if !yield(row, bitcoin.Amount(row.Amount)) {
				return nil
			}
		}
	}
	return nil
}

// playDeposits mints the deposits at their times. Those within a twentieth of
// the ledger's delay go together, at the time of the last, which keeps the
// calls under way few however long the delay is.
func (r *run) playDeposits(playing, live context.Context) error {
	var first, last time.Duration
	pending, coins := map[*group][]bitcoin.Amount{}, 0
	slots := make(chan struct{}, maxMints)
	flush := func() bool {
		if !faults.SleepUntil(playing, r.start.Add(last)) {
			return false
		}
		for g, amounts := range pending {
			select {
			case slots <- struct{}{}:
			case <-playing.Done():
				return false
			}
			r.minting.Add(1)
			r.tasks.Go(func() {
				if g.mint(live, amounts) == nil { // only the end of the run stops it
					r.minting.Add(-1)
				}
				<-slots
			})
		}
		clear(pending)
		coins = 0
		return true
	}
	err := eachAmount(r.Workload.Deposits, func(row workload.Coins, amount bitcoin.Amount) bool {
		if coins > 0 && (row.At > first+r.LedgerDelay/20 || coins == ledger.MaxDeposit) && !flush() {
			return false
		}
		if coins++; coins == 1 {
			first = row.At
		}
		g := r.groups[row.Treasury]
		pending[g], last = append(pending[g], amount), row.At
		return true
	})
	flush()
	return errors.Join(err, playing.Err())
}

// mint deposits the coins exactly once, through any trouble at the ledger. It
// returns when they are confirmed, or with the last error when ctx ends.
func (g *group) mint(ctx context.Context, amounts []bitcoin.Amount) error {
	for key := rand.Text(); ; {
		err := g.ledger.Mint(ctx, g.script, key, amounts)
		if err == nil {
			for _, amount := range amounts {
				g.minted.Add(int64(amount))
			}
			return nil
		}
		if !faults.SleepUntil(ctx, time.Now().Add(retryEvery)) {
			return err
		}
	}
}

// depositOpening gives running groups the workload's opening coins as
// deposits, and waits until their signers have them.
func (r *run) depositOpening(ctx context.Context) error {
	return r.eachGroup(ctx, func(ctx context.Context, treasury int, g *group) (err error) {
		var amounts []bitcoin.Amount
		flush := func() bool {
			if err == nil && len(amounts) > 0 {
				err = r.retry(ctx, func(ctx context.Context) error { return g.mint(ctx, amounts) })
			}
			amounts = amounts[:0]
			return err == nil
		}
		readErr := eachAmount(r.Workload.Opening(treasury), func(_ workload.Coins, amount bitcoin.Amount) bool {
			amounts = append(amounts, amount)
			return len(amounts) < ledger.MaxDeposit || flush()
		})
		if !flush() || readErr != nil {
			return errors.Join(readErr, err)
		}
		g.minted.Store(0)
		return r.retry(ctx, g.caughtUp)
	})
}

// caughtUp returns an error unless the group has applied all that its ledger
// has confirmed, and has nothing left to pay.
func (g *group) caughtUp(ctx context.Context) error {
	totals, err := g.ledger.Totals(ctx, g.script)
	if err != nil {
		return err
	}
	balance, err := g.client.Balance(ctx)
	if err == nil && (balance.Position < totals.Head || balance.Waiting+balance.InFlight > 0) {
		err = fmt.Errorf("it is still busy, at ledger position %d of %d, with %d requests waiting and %d transactions in flight",
			balance.Position, totals.Head, balance.Waiting, balance.InFlight)
	}
	return err
}
