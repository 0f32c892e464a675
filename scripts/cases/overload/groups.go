package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/scripts/cases/internal/rig"
)

// manyGroups overloads groups that share their processes, with patient callers. It counts the clients'
// streams, and how long after the ledger a client hears of as many payments.
func manyGroups(ctx context.Context, r rig.Rig) error {
	treasuries := r.Directory().Treasuries
	clients := make([]*client.Client, len(treasuries))
	for i, t := range treasuries {
		c, err := r.Connect(ctx, t, r.Requester())
		if err != nil {
			return err
		}
		defer c.Close()
		clients[i] = c
	}
	var mu sync.Mutex
	var streams uint64
	var heard, paid int
	var unheard time.Duration
	var work sync.WaitGroup
	offering, stop := context.WithTimeout(ctx, *duration)
	defer stop()
	for i, c := range clients {
		h, meter := &hearing{series: "many"}, newMeter(r, treasuries[i])
		work.Go(func() {
			rig.AtRate(offering, *rate / *groups, func(n int, _ time.Time) { h.send(offering, c, n, 0, func() {}) })
		})
		work.Go(func() {
			lag, n := h.trail(ctx, offering, meter)
			mu.Lock()
			defer mu.Unlock()
			streams, heard, paid, unheard = streams+c.Stats().Streams, heard+h.count(), paid+n, max(unheard, lag)
		})
	}
	work.Wait()
	fmt.Printf("%d groups for %v: %d paid, %d heard of, unheard for up to %.1f s; %d streams\n", *groups, *duration, paid, heard, unheard.Seconds(), streams)
	return nil
}

func (h *hearing) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.confirmed)
}

// trail returns the longest time for which the confirmations were fewer than the ledger had shown, and its last figure.
func (h *hearing) trail(ctx, offering context.Context, meter meter) (longest time.Duration, paid int) {
	type sample struct {
		paid int
		at   time.Time
	}
	var ahead []sample
	for sleep.For(offering, 250*time.Millisecond) {
		if n, err := meter(ctx); err == nil { // the ledger is busy too
			paid, ahead = n, append(ahead, sample{n, time.Now()})
		}
		for heard := h.count(); len(ahead) > 0 && ahead[0].paid <= heard; {
			ahead = ahead[1:]
		}
		if len(ahead) > 0 {
			longest = max(longest, time.Since(ahead[0].at))
		}
	}
	return longest, paid
}
