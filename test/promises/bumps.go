package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// bumpedAmount has a bound on fees that covers any child here, and smallAmount one that covers none at calmRate.
	bumpedAmount = 5_000_000
	smallAmount  = 100_000
	calmRate     = 60
	maxFeeRate   = 500 // the policy's default
)

func (t *tenants) newOrder(amount int64) order {
	n := t.serial.Add(1)
	return order{ID: t.tag.id(int(n)), Address: t.tag.address(item{N: int(n)}), Amount: amount + n}
}

func (t *tenants) bump(ctx context.Context, kind string, o order, rate int64) []result {
	return t.send(ctx, kind, t.api.listed.Name, []order{{ID: o.ID, Bump: rate}})
}

// offerBumps pays a few requests a second, and bumps each from before it is sent until after it is mined.
func (t *tenants) offerBumps(ctx context.Context, until time.Duration) {
	random := rand.New(rand.NewPCG(t.seed, 7))
	for sleep(ctx, 250*time.Millisecond) && t.rec.now() < until {
		o := t.newOrder(bumpedAmount)
		for _, rate := range []int64{10, 20, 20, 20 + random.Int64N(20), maxFeeRate + 1} {
			delay := time.Duration(random.Int64N(int64([]time.Duration{300 * time.Millisecond, 2 * time.Second}[random.IntN(2)])))
			t.work.Go(func() { sleep(ctx, delay); t.bump(ctx, kindBump, o, rate) })
		}
		t.work.Go(func() { sleep(ctx, 20*time.Millisecond); t.see(ctx, t.api.listed.Name, []order{o}) })
	}
}

// bumpInCalm comes first, while fees are low and no block comes, so the manual leaves each bump just one outcome.
func (m *miner) bumpInCalm(ctx context.Context) error {
	large, small := m.newOrder(bumpedAmount), m.newOrder(smallAmount)
	m.bump(ctx, kindBump, large, calmRate) // its id is still unknown
	for _, o := range []order{large, small} {
		var results []result
		if !eventually(ctx, func() bool {
			results = m.send(ctx, kindOrders, m.api.listed.Name, []order{o})
			return all(results, submitted)
		}) {
			return errors.New("a payment is not submitted")
		}
		if err := m.awaitRelay(ctx, results[0].TxID); err != nil {
			return err
		}
		m.work.Go(func() { m.see(ctx, m.api.listed.Name, []order{o}) })
	}
	var bumps sync.WaitGroup
	bumps.Go(func() { m.bump(ctx, kindBump, small, calmRate) })
	bumps.Go(func() { m.bump(ctx, kindBump, large, maxFeeRate+1) })
	for range 3 {
		bumps.Go(func() { eventually(ctx, func() bool { return len(m.bump(ctx, kindCalmBump, large, calmRate)) > 0 }) })
	}
	bumps.Wait()
	eventually(ctx, func() bool { return len(m.bump(ctx, kindCalmBump, large, calmRate)) > 0 })
	var held []string
	eventually(ctx, func() bool { // the judge misses the child otherwise
		return m.network.Nodes[0].Call(ctx, &held, "getrawmempool") == nil && len(held) > 2
	})
	return m.mine(ctx, 0, depth) // so that no reorganisation gives the group cause for a child of its own
}
