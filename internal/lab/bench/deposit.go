package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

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
	pending, coins := map[*group][]ledger.Grant{}, 0
	slots := make(chan struct{}, maxMints)
	flush := func() bool {
		if !faults.SleepUntil(playing, r.start.Add(last)) {
			return false
		}
		for g, grants := range pending {
			select {
			case slots <- struct{}{}:
			case <-playing.Done():
				return false
			}
			r.minting.Add(1)
			r.tasks.Go(func() {
				if g.mint(live, grants) == nil { // only the end of the run stops it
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
		g, grant := r.grant(row, amount)
		pending[g], last = append(pending[g], grant), row.At
		return true
	})
	flush()
	return errors.Join(err, playing.Err())
}

// grant chooses the address of one of a row's coins. Only one goroutine at a time may call it.
func (r *run) grant(row workload.Coins, amount bitcoin.Amount) (*group, ledger.Grant) {
	g, number := r.locate(row.Treasury)
	return g, ledger.Grant{Treasury: number, Index: r.spread.next(row.Treasury), Amount: amount}
}

// ask calls the faucet once. Coins for the charter's address alone wait for the ledger's delay, and others don't.
func (g *group) ask(ctx context.Context, key string, grants []ledger.Grant) error {
	var amounts []bitcoin.Amount
	for _, grant := range grants {
		if grant.Treasury != 0 || grant.Index != 0 {
			return g.ledger.MintAt(ctx, g.script, key, grants)
		}
		amounts = append(amounts, grant.Amount)
	}
	return g.ledger.Mint(ctx, g.script, key, amounts)
}

// mint deposits the coins exactly once, through any trouble at the ledger. It
// returns when they are confirmed, or with the last error when ctx ends.
func (g *group) mint(ctx context.Context, grants []ledger.Grant) error {
	for key := rand.Text(); ; {
		err := g.ask(ctx, key, grants)
		if err == nil {
			for _, grant := range grants {
				g.minted.Add(int64(grant.Amount))
			}
			return nil
		}
		if !faults.SleepUntil(ctx, time.Now().Add(retryEvery)) {
			return err
		}
	}
}

// depositOpening gives running groups the opening coins of the treasuries from
// a number on, as deposits, and waits until their signers have them.
func (r *run) depositOpening(ctx context.Context, from int) error {
	pending := map[*group][]ledger.Grant{}
	mints, minting := errgroup.WithContext(ctx)
	mints.SetLimit(1) // the coins keep their order, and the next are drawn meanwhile
	flush := func(g *group) bool {
		if grants := pending[g]; len(grants) > 0 {
			mints.Go(func() error { return r.retry(minting, func(ctx context.Context) error { return g.mint(ctx, grants) }) })
		}
		delete(pending, g)
		return minting.Err() == nil
	}
	readErr := eachAmount(r.Workload.Opening(from, r.Workload.Treasuries), func(row workload.Coins, amount bitcoin.Amount) bool {
		g, grant := r.grant(row, amount)
		pending[g] = append(pending[g], grant)
		return len(pending[g]) < ledger.MaxDeposit || flush(g)
	})
	for _, g := range r.groups {
		flush(g)
	}
	if err := errors.Join(readErr, mints.Wait()); err != nil {
		return err
	}
	for _, g := range r.groups {
		g.minted.Store(0)
	}
	return r.eachGroup(ctx, r.catchUp)
}

// catchUp waits until the group is caught up, for as long as it gets further.
func (r *run) catchUp(ctx context.Context, _ int, g *group) error {
	for reached := uint64(0); ; {
		before := reached
		err := r.retry(ctx, func(ctx context.Context) error {
			balance, _ := g.client.Balance(ctx) // caughtUp reports a failure
			reached = max(reached, balance.Position)
			return g.caughtUp(ctx)
		})
		if err == nil || reached == before {
			return err
		}
	}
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
