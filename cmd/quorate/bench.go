package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/server/config"
)

type benchFlags struct {
	set     *pflag.FlagSet
	options bench.Options
	cluster bench.Cluster
	running runningFlags
	layout  layoutFlags

	workloadDir, faultsFile, writeTo string
	spec                             workload.Spec
	flood, coinSkew                  float64
	totalCoins                       int64
	rate, skew                       float64
	treasuries                       int
	randomFaults                     time.Duration
	backlog, backlogDeposits         int
}

func init() {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Play a workload against real signers, audit it and measure it",
		Long: `Starts a 5-of-7 group for the treasuries, and a ledger, as real processes. Plays a workload
through the public client, with its faults, and audits the clients' record against the ledger's.
Exits non-zero if a promise was broken. With --dir it drives a cluster that is already running.`,
		Example: `  quorate bench --rate 2000 --duration 30s --coins 1000000
  quorate bench --treasuries 10000 --skew 10000 --total-coins 3000000 --addresses 1000000
  quorate bench --layout four-sites --dead nearest --backup --signer-cores 1
  quorate bench --workload my-workload --out results --keep-transactions
  quorate bench --random-faults 3s --duration 2m --seed 7
  quorate bench --dir fleet --shard 0/8 --start 1800000000 --duration 2m --out results`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	f.declare(cmd.Flags())
	for _, name := range []string{"rate", "duration", "coins", "treasuries", "skew", "seed", "burst", "burst-at", "total-coins", "coin-skew", "flood", "all-pay-at", "faults", "random-faults"} {
		cmd.MarkFlagsMutuallyExclusive("workload", name)
	}
	for _, name := range []string{"groups", "faults", "random-faults", "signer-cores", "ledger-nodes", "keep-cluster", "backup", "past-ids", "past-dir", "share-up-to", "share-wait", "share-backlog", "vector-signing", "layout", "program"} {
		cmd.MarkFlagsMutuallyExclusive("dir", name)
	}
	cmd.MarkFlagsMutuallyExclusive("faults", "random-faults")
	cmd.MarkFlagsMutuallyExclusive("program", "past-ids")
	cmd.MarkFlagsMutuallyExclusive("coins", "total-coins")
	cmd.MarkFlagsMutuallyExclusive("coins", "coin-skew")
	cmd.MarkFlagsMutuallyExclusive("shard", "only")
	for _, name := range []string{"workload", "dir", "faults", "random-faults", "burst", "burst-at", "dead", "drop"} {
		cmd.MarkFlagsMutuallyExclusive("backlog", name)
		cmd.MarkFlagsMutuallyExclusive("backlog-deposits", name)
	}
	cmd.AddCommand(benchReadyCommand(), benchUsageCommand(), benchMergeCommand())
	root.AddCommand(cmd)
}

func (f *benchFlags) declare(s *pflag.FlagSet) {
	f.set, s.SortFlags = s, false
	s.StringVar(&f.workloadDir, "workload", "", "`folder` with coins.csv, withdrawals.csv and faults.csv (default: generate one)")
	s.StringVar(&f.options.Out, "out", "", "`folder` for the results (default: a new temporary one)")
	s.DurationVar(&f.options.LedgerDelay, "ledger-delay", time.Second, "the ledger's confirmation delay, which is taken off every wait; with --dir the default is 0")
	s.IntVar(&f.cluster.SignerCores, "signer-cores", 0, "pin each signer to this many cores of its own")
	f.layout.declare(s)
	s.StringVar(&f.cluster.Binary, "program", "", "run the signers and the ledger from this quorate `program`, of release 0.6.0 or later")
	s.IntVar(&f.cluster.Groups, "groups", 1, "groups, which divide the treasuries among them")
	s.Int64Var(&f.cluster.Addresses, "addresses", 0, "spread the coins over this many deposit addresses in all")
	s.IntVar(&f.cluster.LedgerNodes, "ledger-nodes", 1, "ledger processes, which divide the groups among them")
	declareSharing(s, &f.cluster.ShareUpTo, &f.cluster.ShareWait, &f.cluster.ShareBacklog)
	declareVectorSigning(s, &f.cluster.VectorSigning)
	s.BoolVar(&f.cluster.Backup, "backup", false, "give each signer a backup, in a folder beside its data")
	s.Uint64Var(&f.cluster.PastIDs, "past-ids", 0, "start each group as if it had taken this many requests; they take about 30 bytes of disk each, and 2 more at each signer")
	s.StringVar(&f.cluster.PastDir, "past-dir", "", "`folder` that keeps those for later runs, on the file system of --out")
	s.BoolVar(&f.options.KeepTransactions, "keep-transactions", false, "write transactions.hex")
	s.BoolVar(&f.options.KeepAnswers, "answers", true, "write answers.csv; with --dir the default is false")
	s.BoolVar(&f.cluster.Keep, "keep-cluster", false, "leave the cluster's folder among the results")
	s.BoolVar(&f.options.Unbatched, "unbatched", false, "make each request its own signed HTTP call")
	s.DurationVar(&f.options.Patience, "patience", time.Minute, "give up after this long without progress")

	s.Float64Var(&f.rate, "rate", 2000, "new withdrawals a second, for all treasuries together; with --dir the default is the fleet's expected load")
	s.DurationVar(&f.spec.Duration, "duration", 30*time.Second, "how long they keep coming")
	s.Int64Var(&f.spec.Coins, "coins", 300_000, "opening coins of each treasury; with --dir the default is 0")
	s.IntVar(&f.treasuries, "treasuries", 1, "how many treasuries; with --dir the default is each group's first, and a test fleet gets those that it lacks")
	s.Int64Var(&f.totalCoins, "total-coins", 3_000_000, "opening coins of all treasuries together; past 10 treasuries this default replaces that of --coins")
	s.Float64Var(&f.coinSkew, "coin-skew", 0, "the largest of those pools over the smallest (default: --skew)")
	s.Float64Var(&f.skew, "skew", 4, "the busiest treasury's load over the quietest one's")
	s.Uint64Var(&f.spec.Seed, "seed", 1, "chooses the load and random faults; with --dir the default is random, so that ids are new")
	s.IntVar(&f.spec.Burst, "burst", 0, "send this many more withdrawals at once")
	s.DurationVar(&f.spec.BurstAt, "burst-at", 0, "when to send the burst")
	s.Float64Var(&f.flood, "flood", 0, "treasury 0 sends this many withdrawals a second on top of --rate")
	s.Float64Var(&f.spec.Bursty, "bursty", 0, "send this `share` of the load in bursts of up to 200, each from one treasury")
	s.DurationVar(&f.spec.AllPayAt, "all-pay-at", 0, "every treasury pays once more, within one second from this time")
	s.IntVar(&f.backlog, "backlog", 0, "stage an outage that leaves this many requests waiting, and from which five signers return after 6 s")
	s.IntVar(&f.backlogDeposits, "backlog-deposits", 0, "that outage also leaves this many more deposits")
	s.StringVar(&f.faultsFile, "faults", "", "`file` like faults.csv, for a generated load")
	s.DurationVar(&f.randomFaults, "random-faults", 0, "draw a schedule of faults that each last about this long")
	s.StringVar(&f.writeTo, "write-workload", "", "write the workload into this `folder`, and do not run it")
	f.running.declare(s)
}

func (f *benchFlags) check() error {
	for _, name := range []string{"key", "shard", "only", "start", "mark"} {
		if f.set.Changed(name) && f.running.dir == "" {
			return usageError("--%s is for a running cluster: give --dir too", name)
		}
	}
	for _, name := range []string{"total-coins", "coin-skew", "flood"} {
		if f.set.Changed(name) && f.running.dir != "" && !f.set.Changed("treasuries") {
			return usageError("with --dir, --%s needs --treasuries", name)
		}
	}
	switch {
	case f.treasuries < 1 || f.treasuries > workload.MaxTreasuries:
		return usageError("--treasuries: want 1 to %d", workload.MaxTreasuries)
	case f.cluster.Groups < 1 || f.cluster.Groups > config.MaxGroups:
		return usageError("--groups: want 1 to %d", config.MaxGroups)
	case f.cluster.Addresses < 0 || f.cluster.Addresses > charter.MaxAddresses:
		return usageError("--addresses: want 0 to %d", charter.MaxAddresses)
	case f.totalCoins < int64(f.treasuries) || f.totalCoins > 1e9:
		return usageError("--total-coins: want from one for each treasury to a billion")
	case !(f.flood >= 0):
		return usageError("--flood: want 0 or more")
	case f.set.Changed("coin-skew") && !(f.coinSkew >= 1):
		return usageError("--coin-skew: want 1 (even pools) or more")
	case !(f.skew >= 1):
		return usageError("--skew: want 1 (even load) or more")
	case f.options.LedgerDelay < 0 || f.cluster.SignerCores < 0:
		return usageError("--ledger-delay and --signer-cores cannot be negative")
	case f.options.Patience <= 0 || f.cluster.LedgerNodes < 1:
		return usageError("--patience and --ledger-nodes must be more than 0")
	case f.set.Changed("random-faults") && f.randomFaults < 100*time.Millisecond:
		return usageError("--random-faults: want 100ms or more")
	}
	return checkSharing(f.cluster.ShareUpTo, f.cluster.ShareWait, f.cluster.ShareBacklog)
}

func (f *benchFlags) run(ctx context.Context) error {
	if err := cmp.Or(f.check(), f.layout.check(f.set)); err != nil {
		return err
	}
	play := func(o bench.Options) (*report.Report, error) { return bench.Run(ctx, o, f.cluster) }
	f.spec.Rates = workload.Divide(f.rate, workload.Skewed(f.treasuries, f.skew))
	f.spec.Rates[0] += f.flood
	f.spec.AllPay = f.set.Changed("all-pay-at")
	if f.set.Changed("total-coins") || f.set.Changed("coin-skew") || f.treasuries > 10 && !f.set.Changed("coins") {
		f.spec.Pools = workload.Pools(f.totalCoins, workload.Skewed(f.treasuries, cmp.Or(f.coinSkew, f.skew)))
	}
	if f.running.dir != "" {
		cluster, err := f.openRunning()
		if err != nil {
			return err
		}
		play = func(o bench.Options) (*report.Report, error) { return bench.Drive(ctx, o, cluster) }
	}
	w, err := f.workload()
	if err != nil {
		return exitError{err, exitUsage}
	}
	if err := f.layout.apply(&f.cluster, w); err != nil {
		return exitError{err, exitUsage}
	}
	if f.writeTo != "" {
		return w.Write(f.writeTo)
	}
	o := f.options
	o.Workload, o.Log = w, benchLog()
	if o.Out == "" {
		if o.Out, err = os.MkdirTemp("", "quorate-bench-"); err != nil {
			return err
		}
	}
	r, err := play(o)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	fmt.Fprintf(stdout, "results in %s\n\n", o.Out)
	return printVerdict(r)
}

func (f *benchFlags) workload() (*workload.Workload, error) {
	if f.workloadDir != "" {
		return workload.Open(f.workloadDir)
	}
	if f.set.Changed("backlog") || f.set.Changed("backlog-deposits") {
		return workload.GenerateBacklog(f.spec, f.backlog, f.backlogDeposits)
	}
	w, err := workload.Generate(f.spec)
	switch {
	case err != nil:
	case f.faultsFile != "":
		w.Faults, err = workload.ReadFaults(f.faultsFile)
	case f.randomFaults > 0:
		w.Faults = faults.Random(f.spec.Seed, f.spec.Duration, f.randomFaults)
	}
	return w, err
}

// benchLog prints progress on standard error, without the noise of dates and levels.
func benchLog() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if slices.Contains([]string{slog.TimeKey, slog.LevelKey}, a.Key) {
			return slog.Attr{}
		}
		return a
	}}))
}

func printVerdict(r *report.Report) error {
	if fmt.Fprint(stdout, r.Summary()); !r.Passed {
		return errors.New("the run failed")
	}
	return nil
}
