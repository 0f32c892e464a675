package bench

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/usage"
)

// Running is a cluster that someone else started, or one host's part of it.
type Running struct {
	// Treasuries are the groups, which divide the workload's among them. Nobody else may use them
	// during the run, or the audit finds payments that it never asked for.
	Treasuries []*directory.Treasury
	Dir        string // the cluster's folder
	Addresses  int64  // as in a [Cluster]
	Requester  ed25519.PrivateKey
	Start      time.Time     // zero: as soon as the load is ready
	Marks      []report.Mark // when faults will come from outside, in order
}

// Drive plays a workload without faults against a running cluster, and writes
// the results. The workload's opening coins are deposited before the start.
func Drive(ctx context.Context, o Options, c Running) (*report.Report, error) {
	if len(o.Workload.Faults) > 0 {
		return nil, errors.New("faults need a cluster of the benchmark's own: cause them yourself, and give their times with --mark")
	}
	if err := clearResults(o.Out); err != nil {
		return nil, err
	}
	r, err := connect(ctx, o, c.Treasuries[:min(o.Workload.Treasuries, len(c.Treasuries))], c.Requester)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if err := r.furnish(ctx, c.Dir, 0, c.Addresses); err != nil {
		return nil, fmt.Errorf("before the start: %w", err)
	}
	r.marks = c.Marks
	return r.run(ctx, c.Start)
}

// Shard returns the treasuries that host i of n drives, by their place in
// rates. Each in turn, busiest first, goes to the host with the least load.
func Shard(rates []float64, i, n int) (mine []int) {
	order := make([]int, len(rates))
	for t := range order {
		order[t] = t
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rates[b], rates[a]) })
	loads := make([]float64, n)
	for _, t := range order {
		host := slices.Index(loads, slices.Min(loads))
		if loads[host] += rates[t]; host == i {
			mine = append(mine, t)
		}
	}
	slices.Sort(mine)
	return mine
}

// AwaitReady waits until every signer of every treasury serves clients, or the patience is used up.
func AwaitReady(ctx context.Context, c Running, patience time.Duration) error {
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	r, err := connect(ctx, Options{Patience: patience}, c.Treasuries, c.Requester)
	if err != nil {
		return err
	}
	defer r.close()
	return r.eachGroup(ctx, func(ctx context.Context, _ int, g *group) error { return r.awaitSigners(ctx, g, nil) })
}

// awaitSigners waits until each of a group's signers that is not dead serves clients, and the group has caught up.
func (r *run) awaitSigners(ctx context.Context, g *group, dead []int) error {
	var asking errgroup.Group
	for signer, s := range g.Signers {
		if slices.Contains(dead, signer) {
			continue
		}
		asking.Go(func() error {
			err := r.retry(ctx, func(ctx context.Context) error {
				_, err := g.client.StatusVia(ctx, signer, "ready")
				return err
			})
			if err != nil {
				return fmt.Errorf("signer %s: %w", s.API, err)
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return r.retry(ctx, g.caughtUp)
}

// saveEvery bounds what Measure loses if it is killed along with what it measures.
const saveEvery = 10 * time.Second

// Measure reports what this host's signers and ledger nodes use from start
// until duration later, for merging with the reports of the load. It saves the
// report in out as it goes. Cores are averaged over the whole duration, so the
// reports of a host that was measured in parts add up.
func Measure(ctx context.Context, start time.Time, duration time.Duration, fleetRole, out string) (*report.Report, error) {
	if !faults.SleepUntil(ctx, start) {
		return nil, ctx.Err()
	}
	meter := usage.Start(usage.Servers(fleetRole))
	defer meter.Stop()
	for end := start.Add(duration); ; {
		left := time.Until(end)
		sleep.For(ctx, min(left, saveEvery))
		r := &report.Report{Start: start, Hosts: 1, Processes: meter.Read(duration)}
		if err := cmp.Or(r.Save(out), ctx.Err()); err != nil || left <= saveEvery {
			return r, err
		}
	}
}
