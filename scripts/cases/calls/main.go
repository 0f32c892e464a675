// Command calls measures back ends that have no client of ours: each withdrawal is one signed HTTP call.
//
//	go run ./scripts/cases/calls --rate 15000
//
// Calls are due at a steady rate, and each takes the next free connection. A wait runs from when its call was due
// until it is confirmed, on a ledger with no delay. Calls are signed and connections opened beforehand, since the
// load would otherwise need more cores than the group. It needs nine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/local"
	"quorate/scripts/cases/internal/rig"
)

var (
	binary      = flag.String("quorate", "bin/quorate", "the signers' `program`")
	seconds     = flag.Int("seconds", 25, "for how long calls fall due")
	rate        = flag.Int("rate", 15_000, "calls a second")
	connections = flag.Int("connections", 5000, "how many, over all signers")
	receipts    = flag.Bool("receipts", true, "ask for a receipt with each answer")
)

func main() {
	if flag.Parse(); flag.NArg() > 0 || min(*seconds, *rate, *connections) < 1 {
		log.Fatal("usage: calls [FLAGS]")
	}
	rig.Main(local.Options{Binary: *binary}, []int{300_000}, measure)
}

func measure(ctx context.Context, r rig.Rig) error {
	if err := r.WaitReady(ctx); err != nil {
		return err
	}
	t, calls := r.Directory().Treasuries[0], make([]call, *rate**seconds)
	for n := range calls {
		calls[n].text = signedCall(t, r.Requester(), rig.Withdrawal("call", n))
	}
	callers, err := dialAll(ctx, t, *connections, signedCall(t, r.Requester(), rig.Withdrawal("first", 0)))
	if err != nil {
		return err
	}
	log.Print("calling")
	if err := play(ctx, callers, calls); err != nil {
		return err
	}
	totals, err := r.Ledger(t).Totals(ctx, t.Charter.Wallet().Script())
	if paid := int(totals.Paid/rig.Amount) - 1; err != nil || paid != len(calls) { // less the first
		return errors.Join(err, fmt.Errorf("the ledger paid %d, and %d were confirmed", paid, len(calls)))
	}
	fmt.Println(figures(calls))
	return nil
}

// play returns once every call is confirmed.
func play(ctx context.Context, callers []*caller, calls []call) error {
	work, ctx := errgroup.WithContext(ctx)
	due := make(chan *call, len(calls))
	for _, c := range callers {
		work.Go(func() error {
			defer c.close()
			for next := range due {
				if err := c.complete(ctx, next); err != nil {
					return err
				}
			}
			return nil
		})
	}
	sending, stop := context.WithCancel(ctx)
	defer stop()
	rig.AtRate(sending, *rate, func(n int, at time.Time) {
		if n >= len(calls) {
			stop()
			return
		}
		calls[n].due = at
		due <- &calls[n]
	})
	close(due)
	return work.Wait()
}

func figures(calls []call) string {
	var waits report.Histogram
	var took time.Duration
	retries := 0
	for _, c := range calls {
		waits.Add(c.done.Sub(c.due))
		took, retries = max(took, c.done.Sub(calls[0].due)), retries+c.retries
	}
	return fmt.Sprintf("%d offered, %.0f confirmed a second; p50 %v, p99 %v, longest %v ms; %d retries; the ledger paid %d",
		*rate, float64(len(calls))/took.Seconds(), waits.Percentile(50), waits.Percentile(99), waits.Percentile(100), retries, len(calls))
}
