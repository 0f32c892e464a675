package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/bench"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/usage"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/ops/fleet"
)

// runningFlags say which part of a running cluster to drive, and when.
type runningFlags struct {
	dir, key, shard, start string
	only, marks            []string
}

const (
	startHelp = "wall-clock `time` at which to start, in Unix seconds or RFC 3339"
	keyHelp   = "the requester's key `file` (default: requester.pem in --dir)"
)

func (f *runningFlags) declare(s *pflag.FlagSet) {
	s.StringVar(&f.dir, "dir", "", "drive the running cluster whose directory.toml is in this `folder`")
	s.StringVar(&f.key, "key", "", keyHelp)
	s.StringVar(&f.shard, "shard", "0/1", "drive part `i/n` of the treasuries, counting from 0")
	s.StringSliceVar(&f.only, "only", nil, "drive only the treasuries with these `names`")
	s.StringVar(&f.start, "start", "", startHelp+" (default: when ready)")
	s.StringArrayVar(&f.marks, "mark", nil, "start a stretch at `time[=label]` after the start, as in 30s=power-loss; repeatable")
}

// load reads the cluster's directory, and the requester's key.
func (f *runningFlags) load() (*directory.Directory, ed25519.PrivateKey, error) {
	d, err := directory.Load(filepath.Join(f.dir, directory.FileName))
	if err != nil {
		return nil, nil, err
	}
	key, err := keys.LoadKey(cmp.Or(f.key, filepath.Join(f.dir, directory.RequesterFile)), &keys.Lock{})
	return d, key, err
}

// openRunning reads the cluster's folder, and fits the other flags to it.
func (f *benchFlags) openRunning() (c bench.Running, err error) {
	r := &f.running
	if c.Start, err = parseStart(r.start); err != nil {
		return c, err
	}
	if c.Marks, err = parseMarks(r.marks); err != nil {
		return c, err
	}
	var d *directory.Directory
	if d, c.Requester, err = r.load(); err != nil {
		return c, err
	}
	rates, err := f.fleetRates(d)
	if err != nil {
		return c, err
	}
	mine, err := r.choose(d, rates)
	if err != nil {
		return c, err
	}
	var ofGroups []float64
	for _, i := range mine {
		c.Treasuries, ofGroups = append(c.Treasuries, d.Treasuries[i]), append(ofGroups, rates[i])
	}
	if c.Dir, c.Addresses = r.dir, f.cluster.Addresses; !f.set.Changed("treasuries") {
		f.spec.Rates = ofGroups
	}
	defaults := map[string]string{"ledger-delay": "0", "answers": "false", "coins": "0", "seed": strconv.FormatUint(rand.Uint64(), 10)}
	for name, value := range defaults {
		if !f.set.Changed(name) {
			err = errors.Join(err, f.set.Set(name, value))
		}
	}
	f.spec.Seed += uint64(mine[0]) << 32 // or every host's clumps would come together
	return c, err
}

// fleetRates returns each treasury's rate. A fleet's plan gives their
// proportions and their sum, unless flags do.
func (f *benchFlags) fleetRates(d *directory.Directory) ([]float64, error) {
	plan, err := fleet.Open(f.running.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	loads, total := make([]float64, len(d.Treasuries)), 0.0
	for i := 0; plan != nil && i < len(loads); i++ {
		if t := plan.Treasury(d.Treasuries[i].Name); t != nil {
			loads[i] = float64(t.Load)
			total += loads[i]
		}
	}
	if total == 0 || f.set.Changed("skew") {
		loads = workload.Skewed(len(loads), f.skew)
	}
	if total == 0 || f.set.Changed("rate") {
		total = f.rate
	}
	return workload.Divide(total, loads), nil
}

// choose returns the places in the directory of this host's treasuries.
func (f *runningFlags) choose(d *directory.Directory, rates []float64) (mine []int, err error) {
	for _, name := range f.only {
		t, err := d.Find(name)
		if err != nil {
			return nil, usageError("--only: %w", err)
		}
		if i := slices.Index(d.Treasuries, t); !slices.Contains(mine, i) {
			mine = append(mine, i)
		}
	}
	if len(mine) > 0 {
		return mine, nil
	}
	before, after, _ := strings.Cut(f.shard, "/")
	i, err1 := strconv.Atoi(before)
	n, err2 := strconv.Atoi(after)
	if err1 != nil || err2 != nil || i < 0 || i >= n || n > len(rates) {
		return nil, usageError("--shard %s: want i/n, with 0 <= i < n <= %d, the number of treasuries", f.shard, len(rates))
	}
	if mine = bench.Shard(rates, i, n); len(mine) == 0 {
		return nil, usageError("--shard %s: too few treasuries have any load", f.shard)
	}
	return mine, nil
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, usageError("--start %s: want Unix seconds, or a time like 2030-01-02T15:04:05Z", text)
	}
	return start, nil
}

func parseMarks(texts []string) (marks []report.Mark, err error) {
	for _, text := range texts {
		when, label, _ := strings.Cut(text, "=")
		at, err := time.ParseDuration(when)
		if err != nil || at < 0 || at > 7*24*time.Hour {
			return nil, usageError("--mark %s: want a time after the start, as in 30s=power-loss", text)
		}
		marks = append(marks, report.Mark{At: at, After: cmp.Or(label, "mark")})
	}
	slices.SortStableFunc(marks, func(a, b report.Mark) int { return cmp.Compare(a.At, b.At) })
	return marks, nil
}

func benchReadyCommand() *cobra.Command {
	var f runningFlags
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "ready",
		Short: "Wait until every signer of a running cluster serves clients",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, key, err := f.load()
			if err == nil {
				err = bench.AwaitReady(cmd.Context(), bench.Running{Treasuries: d.Treasuries, Requester: key}, patience)
			}
			if err == nil {
				fmt.Fprintf(stdout, "%d treasuries are ready\n", len(d.Treasuries))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `folder` with the cluster's directory.toml")
	cmd.Flags().StringVar(&f.key, "key", "", keyHelp)
	cmd.Flags().DurationVar(&patience, "patience", 5*time.Minute, "give up after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func benchUsageCommand() *cobra.Command {
	var start, role, out string
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Measure this host's signers and ledger nodes while other hosts send the load",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			from, err := parseStart(start)
			if err != nil {
				return err
			}
			if duration <= 0 {
				return usageError("--duration must be more than 0")
			}
			r, err := bench.Measure(cmd.Context(), from, duration, role, out)
			if err == nil {
				fmt.Fprint(stdout, r.Summary())
			}
			return err
		},
	}
	cmd.Flags().StringVar(&start, "start", "", startHelp)
	cmd.Flags().DurationVar(&duration, "duration", 30*time.Second, "how long to measure")
	cmd.Flags().StringVar(&role, "role", usage.Signer, "what 'quorate fleet start' runs on this host: signer or ledger")
	cmd.Flags().StringVar(&out, "out", "", "`folder` for report.json")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("start"), cmd.MarkFlagRequired("out")))
	return cmd
}

func benchMergeCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "merge FOLDER...",
		Short: "Join the reports of hosts that ran side by side",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, dirs []string) error {
			r, err := report.Merge(dirs)
			if err == nil && out != "" {
				err = r.Save(out)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(stdout, "%d reports, %d treasuries\n\n", r.Hosts, len(r.Treasuries))
			return printVerdict(r)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "`folder` for the joint report.json")
	return cmd
}
