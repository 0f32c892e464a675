package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/lab/bench/report"
	"quorate/scripts/cases/internal/rig"
)

const (
	filling      = 3 * time.Second // rates leave out the time in which queues fill
	gauging      = 5 * time.Second // the capacity is measured for this long
	quickRefusal = 100 * time.Millisecond
	// After an overload, a tenth of the capacity is offered. Its waits count from calmAfter, for calmFor.
	calmAfter, calmFor = 5 * time.Second, 2 * time.Second
)

// hearing is what callers heard of one series of withdrawals.
type hearing struct {
	series string
	open   sync.WaitGroup

	mu               sync.Mutex
	confirmed        []time.Time
	waits, sends     report.Histogram
	refused, expired int
	lateRefusals     int
	lastLate         time.Time // when the last of those was sent
	owed             []string  // acknowledged, and then given up
}

// send follows a withdrawal for as long as its limit, or for ever if that is 0.
func (h *hearing) send(ctx context.Context, c *client.Client, n int, limit time.Duration, answered func()) {
	began, cancel := time.Now(), func() {}
	if limit > 0 {
		ctx, cancel = context.WithTimeout(ctx, limit)
	}
	h.open.Add(1)
	c.Send(ctx, rig.Withdrawal(h.series, n), func(r client.Result, err error) {
		if answered(); err != nil || r.Status == client.Confirmed {
			h.note(r, err, began, limit)
			cancel()
			h.open.Done()
		}
	})
	took := time.Since(began)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sends.Add(took)
}

func (h *hearing) note(r client.Result, err error, began time.Time, limit time.Duration) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	switch e, _ := errors.AsType[*client.Error](err); {
	case err == nil && (limit == 0 || now.Sub(began) <= limit):
		h.confirmed = append(h.confirmed, now)
		h.waits.Add(now.Sub(began) - ledgerDelay)
	case e != nil && e.Code == client.CodeOverloaded:
		h.refused++
		if now.Sub(began) > quickRefusal {
			h.lateRefusals++
			if began.After(h.lastLate) {
				h.lastLate = began
			}
		}
	default:
		h.expired++
	}
	if err != nil && r.Status != client.Unknown {
		h.owed = append(h.owed, r.ID)
	}
}

// offer sends at a rate for a while, with deadlines.
func (h *hearing) offer(ctx context.Context, c *client.Client, rate int, d time.Duration) {
	offering, stop := context.WithTimeout(ctx, d)
	defer stop()
	rig.AtRate(offering, rate, func(n int, _ time.Time) { h.send(ctx, c, n, *deadline, func() {}) })
}

// asFile sends as a payout file does, and waits for the answers.
func (h *hearing) asFile(ctx, sending context.Context, c *client.Client, rows int) {
	rig.AsFile(sending, rows, func(n int, answered func()) { h.send(ctx, c, n, 0, answered) })
	h.open.Wait()
}

// rateIn returns the timely confirmations in each second of a stretch.
func (h *hearing) rateIn(from time.Time, d time.Duration) int {
	n := 0
	for _, at := range h.confirmed {
		if at.After(from) && at.Sub(from) <= d {
			n++
		}
	}
	return int(float64(n) / d.Seconds())
}

// deadlines measures the capacity with a patient caller, offers a multiple of it with deadlines, and then a tenth.
func deadlines(ctx context.Context, r rig.Rig) error {
	t := r.Directory().Treasuries[0]
	c, err := r.Connect(ctx, t, r.Requester())
	if err != nil {
		return err
	}
	defer c.Close()
	paid := newMeter(r, t)
	capacity, err := gauge(ctx, c)
	if err != nil {
		return err
	}
	burst, lull, calm, began := &hearing{series: "burst"}, &hearing{series: "lull"}, &hearing{series: "calm"}, time.Now()
	var load sync.WaitGroup
	load.Go(func() {
		burst.offer(ctx, c, *times*capacity, *duration)
		lull.offer(ctx, c, capacity/10, calmAfter)
		calm.offer(ctx, c, capacity/10, calmFor)
	})
	paying, err := paid.rate(ctx, filling, *duration-filling)
	load.Wait()
	for _, h := range []*hearing{burst, lull, calm} {
		h.open.Wait()
	}
	timely := burst.rateIn(began.Add(filling), *duration-filling)
	fmt.Printf("%d times a capacity of %d/s: %d/s paid, %d/s in time (%d%%), with a p99 of %v ms; %d expired\n",
		*times, capacity, paying, timely, 100*timely/capacity, burst.waits.Percentile(99), burst.expired)
	fmt.Printf("  %d refused, %d of them after over %v (sent in the first %.1f s); longest Send %v ms; %v later: p99 %v ms, and %d failed; %+v\n",
		burst.refused, burst.lateRefusals, quickRefusal, max(burst.lastLate.Sub(began), 0).Seconds(), burst.sends.Percentile(100),
		calmAfter, calm.waits.Percentile(99), calm.refused+calm.expired, c.Stats())
	return errors.Join(err, audit(ctx, c, burst.owed))
}

func gauge(ctx context.Context, c *client.Client) (capacity int, err error) {
	sending, stop := context.WithTimeout(ctx, filling+gauging)
	defer stop()
	h, began := &hearing{series: "gauge"}, time.Now()
	h.asFile(ctx, sending, c, math.MaxInt)
	if capacity = h.rateIn(began.Add(filling), gauging); capacity < 10 {
		return 0, errors.New("the group pays next to nothing")
	}
	return capacity, nil
}

// file pays many rows with no deadline.
func file(ctx context.Context, r rig.Rig) error {
	t := r.Directory().Treasuries[0]
	c, err := r.Connect(ctx, t, r.Requester())
	if err != nil {
		return err
	}
	defer c.Close()
	h, began := &hearing{series: "row"}, time.Now()
	h.asFile(ctx, ctx, c, *rows)
	took := time.Since(began) - ledgerDelay
	if len(h.confirmed) < *rows {
		return fmt.Errorf("only %d rows were confirmed", len(h.confirmed))
	}
	fmt.Printf("file: %d rows in %.1f s, or %.0f/s; %+v\n", *rows, took.Seconds(), float64(*rows)/took.Seconds(), c.Stats())
	return newMeter(r, t).atMost(ctx, *rows)
}
