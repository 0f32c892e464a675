package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/remote"
	"quorate/internal/lab/bench/report"
	"quorate/scripts/cases/internal/rig"
)

const (
	// The quiet requester's waits count from the flood's first moment. The flood's rate leaves out
	// the time in which queues fill.
	filling = 3 * time.Second
	// patience is how long after the flood the quiet requester's last answers may take.
	patience = time.Minute
)

// flood sends withdrawals until ctx ends, and counts those that get the final answer that they should.
func flood(ctx context.Context, c *client.Client, finished *atomic.Int64) {
	send := func(n int, answered func()) {
		w := rig.Withdrawal("loud", n)
		if *unfunded {
			w.Amount = int64(bitcoin.MaxAmount)
		}
		from := c
		if *spread {
			from = inTurn(c, n)
		}
		from.Send(context.WithoutCancel(ctx), w, func(r client.Result, _ error) {
			answered()
			if r.Status == client.Confirmed || *unfunded && r.Status == client.Refused {
				finished.Add(1)
			}
		})
	}
	if *rate > 0 {
		rig.AtRate(ctx, *rate, func(n int, _ time.Time) { send(n, func() {}) })
		return
	}
	rig.AsFile(ctx, math.MaxInt, send)
}

// trickle sends withdrawals until flooding ends, and returns their waits from when each was due.
func trickle(ctx, flooding context.Context, c *client.Client) (*report.Histogram, error) {
	var mu sync.Mutex
	var waits report.Histogram
	var sending errgroup.Group
	rig.AtRate(flooding, *quietRate, func(n int, due time.Time) {
		sending.Go(func() error {
			_, err := inTurn(c, n).Withdraw(ctx, rig.Withdrawal("quiet", n), client.Confirmed)
			mu.Lock()
			defer mu.Unlock()
			waits.Add(time.Since(due))
			return err
		})
	})
	return &waits, sending.Wait()
}

// deposit mints coins twenty times a second until flooding ends.
func deposit(ctx, flooding context.Context, faucet *remote.Client, script []byte) error {
	const lots = 20
	amounts := slices.Repeat([]bitcoin.Amount{100 * rig.Amount}, *deposits/lots)
	var minting errgroup.Group
	if len(amounts) > 0 {
		rig.AtRate(flooding, lots, func(n int, _ time.Time) {
			minting.Go(func() error { return faucet.Mint(ctx, script, fmt.Sprint(n), amounts) })
		})
	}
	return minting.Wait()
}

func measure(ctx context.Context, loud, quiet *client.Client, faucet *remote.Client) error {
	if *duration <= filling {
		return fmt.Errorf("--duration: want more than %v", filling)
	}
	ctx, cancel := context.WithTimeout(ctx, *duration+patience)
	defer cancel()
	flooding, stop := context.WithTimeout(ctx, *duration)
	defer stop()
	var finished atomic.Int64
	var perSecond float64
	var work errgroup.Group
	go flood(flooding, loud, &finished)
	work.Go(func() error { return deposit(ctx, flooding, faucet, loud.Charter().Wallet().Script()) })
	work.Go(func() error {
		sleep.For(flooding, filling)
		before := finished.Load()
		<-flooding.Done()
		perSecond = float64(finished.Load()-before) / (*duration - filling).Seconds()
		return nil
	})
	if *alone {
		err := work.Wait()
		fmt.Printf("flood: %.0f finished a second\n", perSecond)
		return err
	}
	waits, err := trickle(ctx, flooding, quiet)
	err = errors.Join(err, work.Wait())
	fmt.Printf("flood: %.0f finished a second; quiet: p50 %v, p99 %v, max %v ms\n",
		perSecond, waits.Percentile(50), waits.Percentile(99), waits.Percentile(100))
	return err
}
