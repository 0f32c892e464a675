// Command reference compares two ways for seven signers to agree on the coin that pays a request.
//
// In vote.go each signer picks from its own view and the group votes on each request. In order.go
// the group first orders the requests, and the pick follows from the order. Both models see the same
// arrivals and the same kind of network. They count delays only: CPU and bandwidth are free.
//
//	go run ./experiments/reference
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Times are in milliseconds.
const (
	size        = 7
	quorum      = 5
	fsync       = 1.0
	ledgerDelay = 1000.0
	maxRounds   = 4 // a request that needs more is abandoned, and counted as stuck
	requests    = 40_000
)

// setting is one line of the table.
type setting struct {
	rate  float64 // requests a second
	delay float64 // least one-way delay; each message takes up to half as long again
	alive int
}

func (s setting) hop(rng *rand.Rand) float64 { return s.delay * (1 + rng.Float64()/2) }

type arrival struct {
	at     float64
	signer int
}

func (s setting) arrivals(rng *rand.Rand) []arrival {
	list, now := make([]arrival, requests), 0.0
	for i := range list {
		now += rng.ExpFloat64() * 1000 / s.rate
		list[i] = arrival{now, rng.IntN(s.alive)}
	}
	return list
}

// result holds each request's wait until its first signer knows it committed: infinite if stuck.
type result struct {
	waits       []float64
	reproposals int // rounds after the first, over all requests
	messages    int
}

func (r result) String() string {
	slices.Sort(r.waits)
	settled, _ := slices.BinarySearch(r.waits, math.Inf(1))
	return fmt.Sprintf("%d | %d | %.0f / %.0f | %.2f", r.reproposals, requests-settled,
		r.waits[requests/2], r.waits[requests*99/100], float64(r.messages)/requests)
}

func main() {
	fmt.Println("| requests/s | one-way ms | alive | design | re-proposals | stuck | p50 / p99 ms | messages each |")
	fmt.Println("|---|---|---|---|---|---|---|---|")
	for _, s := range []setting{
		{20, 0.5, 7}, {2000, 0.5, 7}, {20000, 0.5, 7},
		{20, 40, 7}, {2000, 40, 7}, {20000, 40, 7}, {2000, 40, 5}, {20000, 40, 5},
	} {
		row := func(design string, run func(*rand.Rand, []arrival) result) {
			rng := rand.New(rand.NewPCG(1, 1))
			fmt.Printf("| %.0f | %g | %d | %s | %v |\n", s.rate, s.delay, s.alive, design, run(rng, s.arrivals(rng)))
		}
		voting := func(coins uint64) func(*rand.Rand, []arrival) result {
			return func(rng *rand.Rand, a []arrival) result { return votePerRequest(s, coins, rng, a) }
		}
		row("vote, oldest coin", voting(0))
		row("vote, hashed over 30,000", voting(30_000))
		row("vote, hashed over 30 million", voting(30_000_000))
		row("order first", func(rng *rand.Rand, a []arrival) result { return orderFirst(s, rng, a) })
	}
}
