package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/lab/bench"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/workload"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "demo",
		Short: "Pay withdrawals through seven signers, kill two midway, and audit the result",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return demo(cmd.Context()) },
	})
}

func demo(ctx context.Context) (err error) {
	const rate, duration = 200, 6 * time.Second
	w, err := workload.Generate(workload.Spec{Rates: []float64{rate}, Duration: duration, Coins: 20_000, Seed: 1})
	if err != nil {
		return err
	}
	w.Faults = []workload.Fault{{At: duration / 2, Action: workload.Kill, Signers: []int{2, 5}}}
	dir, err := os.MkdirTemp("", "quorate-demo-")
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Starting a ledger and seven signers, any five of which can pay.\n"+
		"Then %d withdrawals a second for %v, some sent twice. Halfway, kill -9 of two signers.\n\n", rate, duration)
	options := bench.Options{Workload: w, Out: dir, Patience: time.Minute, Log: slog.New(slog.DiscardHandler)}
	r, err := bench.Run(ctx, options, bench.Cluster{LedgerNodes: 1})
	if err == nil {
		err = printVerdict(r)
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	if err == nil {
		printDemoOutcome(r)
	}
	return errors.Join(cmp.Or(context.Cause(ctx), err), os.RemoveAll(dir))
}

func printDemoOutcome(r *report.Report) {
	before, after := r.Stretches[0].Confirmed, r.Stretches[1].Confirmed
	fmt.Fprintf(stdout, "\n%d withdrawals were confirmed: %d by seven signers, and %d by the five that were left.\n", before+after, before, after)
	fmt.Fprintf(stdout, "The ledger holds %d payments, exactly one for each. %d repeats and %d conflicting ids paid nothing more.\n",
		r.Audit.Payments, r.Outcomes["confirmed"]-before-after, r.Outcomes["conflict"])
}
