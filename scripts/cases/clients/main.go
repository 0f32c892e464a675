// Command clients measures the Python and Go clients, and audits every answer. docs/performance.md has its figures.
//
//	go run ./scripts/cases/clients futures
//
// The forms go, futures and asyncio offer a fixed rate, and count each wait from when its call was due. In the
// form threads, each thread makes one call after another. It needs nine cores, and the Python that
// clients/python/check installs.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/local"
	"quorate/scripts/cases/internal/rig"
)

const (
	ledgerDelay = time.Second
	frozenFor   = time.Second
)

var (
	binary  = flag.String("quorate", "bin/quorate", "the signers' `program`")
	python  = flag.String("python", ".tools/python/bin/python", "the Python `interpreter`")
	source  = flag.String("client", "clients/python", "the `folder` of the Python client to measure")
	seconds = flag.Int("seconds", 15, "how long calls are made")
	rate    = flag.Int("rate", 2000, "withdrawals a second")
	size    = flag.Int("size", 1, "Python: withdrawals in a call")
	threads = flag.Int("threads", 64, "threads: how many")
	until   = flag.String("until", "confirmed", "Python: the `status` that calls wait for")
	gc      = flag.Int("gc", 0, "Python: the collector's first threshold, if not its default")
	freeze  = flag.Bool("freeze", false, "freeze each signer in turn for a second, with a second between")
)

// answer is what a caller heard. Its times are in seconds from the start.
type answer struct {
	Result     client.Result
	Due, Heard float64
}

// outcome is what a client made of its load.
type outcome struct {
	answers []answer
	cpu     float64 // seconds
}

func main() {
	flag.Parse()
	form := flag.Arg(0)
	if !slices.Contains([]string{"go", "threads", "futures", "asyncio"}, form) || flag.NArg() > 1 || min(*seconds, *rate, *size, *threads) < 1 {
		log.Fatal("usage: clients [FLAGS] go|threads|futures|asyncio")
	}
	rig.Main(local.Options{Binary: *binary, LedgerDelay: ledgerDelay}, []int{300_000}, func(ctx context.Context, r rig.Rig) error {
		if err := r.WaitReady(ctx); err != nil {
			return err
		}
		drive, faults := drivePython, make(chan error, 1)
		if form == "go" {
			drive = driveGo
		}
		o, err := drive(ctx, r, func() { go func() { faults <- freezeInTurn(ctx, r.Signers()) }() })
		if err != nil {
			return err
		}
		if err := <-faults; err != nil {
			return err
		}
		receipts, err := audit(ctx, r, o.answers)
		if err != nil {
			return fmt.Errorf("audit: %w", err)
		}
		fmt.Printf("%s: %s; %d answers audited, %d with receipts\n", form, o.figures(), len(o.answers), receipts)
		return nil
	})
}

func freezeInTurn(ctx context.Context, signers []*local.Process) error {
	for i := 0; *freeze && i < *seconds/2 && sleep.For(ctx, frozenFor); i++ {
		signer := signers[i%len(signers)]
		if err := signer.Pause(); err != nil {
			return err
		}
		sleep.For(ctx, frozenFor)
		if err := signer.Resume(); err != nil {
			return err
		}
	}
	return nil
}

// figures leaves the ledger's delay out of the waits, and out of the time that the run took.
func (o outcome) figures() string {
	var waits report.Histogram
	var delay, last float64
	if *until == "confirmed" {
		delay = ledgerDelay.Seconds()
	}
	for _, a := range o.answers {
		waits.Add(time.Duration((a.Heard - a.Due - delay) * float64(time.Second)))
		last = max(last, a.Heard)
	}
	n := float64(len(o.answers))
	return fmt.Sprintf("%.0f/s; p50 %v, p99 %v, longest %v ms; %.0f µs of CPU each",
		n/max(last-delay, float64(*seconds)), waits.Percentile(50), waits.Percentile(99), waits.Percentile(100), o.cpu/n*1e6)
}
