// Package bench plays a workload against real signers, through the public
// client, and audits and measures what happened.
//
// Start at [Run], which makes its own cluster, or at [Drive], which loads one
// that is running. Both play the workload (play.go), and keep what the client
// hears in a file (record.go). All judging waits until the load is over
// (results.go), so it adds nothing to the waits.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/layout"
	"quorate/internal/lab/bench/past"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/usage"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
)

// Options are the settings of any run.
type Options struct {
	Workload *workload.Workload
	Out      string // the results folder; temporary files go here too
	// LedgerDelay is taken off every wait. Run also gives it to its ledger.
	LedgerDelay time.Duration
	// Patience is how long to go on waiting after the workload while nothing
	// finishes, on top of the ledger's delay.
	Patience         time.Duration
	Unbatched        bool // each request is its own signed HTTP call
	KeepTransactions bool // write transactions.hex
	KeepAnswers      bool // write answers.csv
	Log              *slog.Logger

	dial dialer // the client's, if there is a layout
}

// Cluster describes the cluster that Run makes.
type Cluster struct {
	Binary        string // the quorate program, of any release from 0.6.0; default this one
	Dead          []int  // signers that are killed before the load, with a layout
	Layout        *layout.Layout
	SignerCores   int   // 0: not pinned
	Groups        int   // that divide the treasuries; at least 1, and no more than those
	Addresses     int64 // deposit addresses that the coins are spread over
	LedgerNodes   int
	ShareUpTo     int // with the next two, as in a policy
	ShareBacklog  int
	ShareWait     time.Duration
	VectorSigning int    // as in a fleet.Plan
	Backup        bool   // each signer has one, in a folder
	PastIDs       uint64 // requests that each group begins with
	PastDir       string // where those are kept for later runs, if anywhere
	Keep          bool   // leave its folder, as cluster/ among the results
}

// Run starts a cluster on this machine, plays the workload with its faults,
// and writes the results. A broken promise is in the report, not the error.
func Run(ctx context.Context, o Options, c Cluster) (_ *report.Report, err error) {
	if err := clearResults(o.Out); err != nil {
		return nil, err
	}
	dir := filepath.Join(o.Out, "cluster")
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, fmt.Errorf("every run needs a new cluster: %w", err)
	}
	if !c.Keep {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	c.Groups = min(max(c.Groups, 1), o.Workload.Treasuries)
	network := faults.NewNetwork()
	defer network.Close()
	links := &relays{network: network, layout: c.Layout, faulty: slices.ContainsFunc(o.Workload.Faults, workload.Fault.OnNetwork)}
	o.Log.Info("starting the cluster", "treasuries", o.Workload.Treasuries, "groups", c.Groups, "results", o.Out)
	cluster, err := startCluster(ctx, dir, o, c, links)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Stop(), keepLogs(cluster, o.Out)) }()
	if c.Backup {
		if err := cluster.BackUp(); err != nil {
			return nil, err
		}
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return nil, err
	}
	if o.dial, err = links.clientDialer(cluster.Directory().Treasuries[0]); err != nil {
		return nil, err
	}
	r, err := connect(ctx, o, cluster.Directory().Treasuries, cluster.Requester())
	if err != nil {
		return nil, err
	}
	defer r.close()
	if err := r.furnish(ctx, dir, c.founded(), c.Addresses); err != nil {
		return nil, fmt.Errorf("before the start: %w", err)
	}
	r.injector = faults.NewInjector(cluster, network, filepath.Join(dir, "backups"))
	if err := r.stage(ctx, cluster, links, c.Dead); err != nil {
		return nil, fmt.Errorf("before the start: %w", err)
	}
	r.processes = func() []usage.Target { return processes(cluster) }
	r.report.SignerCores = c.SignerCores
	r.marks = c.marks(o.Workload.Faults)
	return r.run(ctx, time.Time{})
}

// founded returns how many treasuries get their opening coins at the founding: each group's first, unless
// coins go to deposit addresses.
func (c Cluster) founded() int {
	if c.Addresses > 0 {
		return 0
	}
	return c.Groups
}

// furnish gives the groups the treasuries, addresses and coins that a charter can't, and lists the addresses.
func (r *run) furnish(ctx context.Context, dir string, founded int, addresses int64) (err error) {
	if founded == r.Workload.Treasuries {
		return r.writeTreasuries(ctx)
	}
	if r.spread, err = newSpread(r.Workload, addresses); err != nil {
		return err
	}
	if addresses > 0 || r.Workload.Treasuries > len(r.groups) {
		r.Log.Info("creating treasuries", "addresses", addresses)
		if err := r.createTreasuries(ctx, dir); err != nil {
			return err
		}
	}
	r.Log.Info("depositing the opening coins")
	tasks, ctx := errgroup.WithContext(ctx) // listing millions of addresses takes as long
	tasks.Go(func() error { return r.writeTreasuries(ctx) })
	tasks.Go(func() error { return r.depositOpening(ctx, founded) })
	return tasks.Wait()
}

func startCluster(ctx context.Context, dir string, o Options, c Cluster, links *relays) (*local.Cluster, error) {
	options := local.Options{
		Binary: c.Binary, OtherRelease: c.Binary != "", Treasuries: c.Groups, Size: workload.Signers, Threshold: workload.Threshold,
		LedgerDelay: o.LedgerDelay, LedgerNodes: c.LedgerNodes, KeepWitnesses: o.KeepTransactions,
		ShareUpTo: c.ShareUpTo, ShareWait: c.ShareWait, ShareBacklog: c.ShareBacklog,
		TLS: true, SignerCores: c.SignerCores, VectorSigning: c.VectorSigning, Log: o.Log,
		Fund: func(treasury int, ledger *remote.Client, script []byte) error {
			var readErr error
			_, err := ledger.Fund(ctx, script, func(yield func(bitcoin.Amount) bool) {
				readErr = eachAmount(o.Workload.Opening(treasury, min(treasury+1, c.founded())), func(_ workload.Coins, a bitcoin.Amount) bool { return yield(a) })
			})
			return errors.Join(readErr, err)
		},
	}
	if c.PastIDs > 0 {
		old, err := past.Invent(cmp.Or(c.PastDir, filepath.Join(dir, "past")), c.PastIDs, o.Log)
		if err != nil {
			return nil, err
		}
		options.Founded = old.Give
	}
	if links.faulty || c.Layout != nil {
		options.Route = links.route
	}
	if c.Layout != nil {
		options.RouteLedger = func(from int, endpoint string) string { return links.route(from, layout.Ledger, endpoint) }
		options.SlowDisk = local.SlowDisk{Sync: c.Layout.Sync, BackupSync: c.Layout.BackupSync}
	}
	cluster, err := local.Start(ctx, dir, options)
	if err == nil && links.err != nil {
		err = cluster.Stop()
	}
	return cluster, errors.Join(links.err, err)
}

func processes(cluster *local.Cluster) []usage.Target {
	targets := []usage.Target{usage.Self()}
	for role, list := range map[string][]*local.Process{usage.Signer: cluster.Signers(), usage.Ledger: cluster.Ledgers()} {
		for _, p := range list {
			targets = append(targets, usage.Target{Name: p.Name(), Role: role, PID: p.PID(), DataDir: p.DataDir()})
		}
	}
	return targets
}

// keepLogs copies each process's log to logs/ among the results.
func keepLogs(cluster *local.Cluster, out string) error {
	err := os.MkdirAll(filepath.Join(out, "logs"), 0o755)
	for _, p := range slices.Concat(cluster.Signers(), cluster.Ledgers()) {
		text, readErr := os.ReadFile(p.LogFile())
		err = errors.Join(err, readErr, logFile.WriteBytes(filepath.Join(out, "logs", p.Name()+".log"), text))
	}
	return err
}
