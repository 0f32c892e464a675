package bench

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/bench/report"
	"quorate/internal/lab/bench/usage"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
	"quorate/internal/ops/audit"
)

// run is one playing of a workload.
type run struct {
	Options
	groups    []*group
	injector  *faults.Injector // nil unless the cluster is the run's own
	processes func() []usage.Target
	marks     []report.Mark
	spread    spread

	start    time.Time
	record   *record
	rows     []uint64 // of each treasury, once the answers are read
	watch    audit.Watch
	wanted   atomic.Bool    // the prober wants one more request to watch
	sent     atomic.Uint64  // rows
	finished atomic.Uint64  // rows
	unknown  atomic.Uint64  // of those, without a final answer
	minting  atomic.Int64   // deposits under way
	tasks    sync.WaitGroup // end with the context of the load

	mu     sync.Mutex // guards report while the load runs
	report report.Report
}

// group is the run's view of one group.
type group struct {
	*directory.Treasury
	client *client.Client
	ledger *remote.Client
	script []byte
	since  audit.Balances // at the start
	minted atomic.Int64   // satoshis deposited since then

	mu      sync.Mutex
	watched []*watched // see probe
}

// connect opens a client and a ledger connection for each group.
func connect(ctx context.Context, o Options, treasuries []*directory.Treasury, key ed25519.PrivateKey) (*run, error) {
	r := &run{Options: o, processes: func() []usage.Target { return []usage.Target{usage.Self()} }}
	for _, t := range treasuries {
		config := local.ClientConfig(t, key)
		config.Unbatched, config.Dial = o.Unbatched, o.dial
		c, err := client.New(config)
		if err != nil {
			r.close()
			return nil, fmt.Errorf("treasury %s: %w", t.Name, err)
		}
		r.groups = append(r.groups, &group{
			Treasury: t, client: c, script: t.Charter.Wallet().Script(),
			ledger: remote.New(t.Ledger.Address, t.Ledger.Key).WithCredential(key),
		})
	}
	err := r.eachGroup(ctx, func(ctx context.Context, _ int, g *group) error {
		if o.Workload != nil && o.Workload.Treasuries > len(treasuries) {
			return r.retry(ctx, g.client.Treasury(client.All).Warm)
		}
		return r.retry(ctx, g.client.Warm)
	})
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *run) close() {
	for _, g := range r.groups {
		g.client.Close()
		g.ledger.Close()
	}
}

// eachGroup runs work for the groups side by side, until one fails.
func (r *run) eachGroup(ctx context.Context, work func(ctx context.Context, treasury int, g *group) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(32)
	for i, g := range r.groups {
		tasks.Go(func() error {
			if err := work(ctx, i, g); err != nil {
				return fmt.Errorf("treasury %s: %w", g.Name, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

const retryEvery = 100 * time.Millisecond

// retry repeats try until it succeeds or the run's patience is used up.
func (r *run) retry(ctx context.Context, try func(context.Context) error) error {
	ctx, stop := context.WithTimeout(ctx, r.Patience+r.LedgerDelay)
	defer stop()
	for {
		if err := try(ctx); err == nil || !faults.SleepUntil(ctx, time.Now().Add(retryEvery)) {
			return err
		}
	}
}

// run plays the workload from start, or at once if that is zero, and then
// writes the results.
func (r *run) run(ctx context.Context, start time.Time) (_ *report.Report, err error) {
	if r.record, err = newRecord(r.Out); err != nil {
		return nil, err
	}
	defer r.record.close()
	err = r.eachGroup(ctx, func(ctx context.Context, _ int, g *group) error {
		return r.retry(ctx, func(ctx context.Context) (err error) {
			g.since, err = audit.Books(ctx, g.ledger, g.script)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	if err := r.load(ctx, start); err != nil {
		return nil, err
	}
	r.Log.Info("auditing", "rows", r.sent.Load())
	if err := r.results(ctx); err != nil {
		return nil, err
	}
	return &r.report, r.report.Save(r.Out)
}

// meterLead is how early the meter reads, so that it makes no send or fault late.
const meterLead = 100 * time.Millisecond

// load plays withdrawals, deposits and faults side by side, and waits for
// them to settle.
func (r *run) load(ctx context.Context, start time.Time) error {
	defer calmCollector()()
	live, stop := context.WithCancel(ctx)
	players, playing := errgroup.WithContext(live)
	defer func() {
		stop()
		_ = players.Wait() // the dealer, if the load never began
		r.tasks.Wait()
	}()
	dealer := newDealer(len(r.groups))
	players.Go(func() error { return dealer.deal(playing, r) })
	<-dealer.ahead
	if start.IsZero() {
		start = time.Now().Add(meterLead)
	} else if late := time.Since(start); late > 0 {
		return fmt.Errorf("the load was ready %v after its start: give a later --start", late.Round(time.Millisecond))
	}
	// From here on time comes from the monotonic clock.
	now := time.Now()
	r.start, r.report.Start = now.Add(start.Sub(now)), start
	if !faults.SleepUntil(ctx, r.start.Add(-meterLead)) {
		return ctx.Err()
	}
	meter := usage.Start(r.processes)
	defer func() { r.report.Processes = meter.Stop() }()
	r.tasks.Go(func() { r.probe(live) })
	r.tasks.Go(func() { r.logProgress(live) })

	for _, hands := range dealer.hands {
		players.Go(func() error { return r.playWithdrawals(playing, live, hands) })
	}
	players.Go(func() error { return r.playDeposits(playing, live) })
	players.Go(func() error { return r.playFaults(playing, meter) })
	if err := players.Wait(); err != nil {
		return err
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	return r.record.seal()
}

// calmCollector makes garbage collections rare while the heap is small, and
// returns a function that undoes it. The ballast is never touched, so it takes
// no real memory.
func calmCollector() (undo func()) {
	ballast, before := make([]byte, 64<<20), debug.SetGCPercent(200)
	runtime.GC()
	return func() {
		debug.SetGCPercent(before)
		runtime.KeepAlive(ballast)
	}
}

func (r *run) playFaults(ctx context.Context, meter *usage.Meter) error {
	if r.injector == nil {
		return nil
	}
	for _, f := range r.Workload.Faults {
		// A process takes its counters along when it dies.
		if early := r.start.Add(f.At - meterLead); (f.Action == workload.Kill || f.Action == workload.Stop) && time.Now().Before(early) {
			faults.SleepUntil(ctx, early)
			meter.Sample()
		}
		if !faults.SleepUntil(ctx, r.start.Add(f.At)) {
			return ctx.Err()
		}
		r.noteCrashes() // before a restart hides one
		if err := r.injector.Apply(f); err != nil {
			return err
		}
		r.Log.Info(f.String(), "at", f.At, "took_until", time.Since(r.start).Round(time.Millisecond))
	}
	// The audit cannot do without the ledger's record. Signers stay as they are.
	if r.injector.LedgerDown() {
		r.Log.Info("the faults leave the ledger down: bringing it back for the audit")
		for _, action := range []workload.Action{workload.Resume, workload.Restart} {
			if err := r.injector.Apply(workload.Fault{Action: action, Ledger: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteCrashes fails the run if a process has ended by itself.
func (r *run) noteCrashes() {
	if r.injector == nil {
		return
	}
	for _, p := range r.injector.Crashed() {
		r.report.Problems = append(r.report.Problems, fmt.Sprintf("%s ended by itself: see logs/%[1]s.log", p.Name()))
	}
}

// settle waits until every row and deposit is finished, or none has finished
// for too long.
func (r *run) settle(ctx context.Context) error {
	defer r.noteCrashes()
	patience, quorum := r.Patience, r.injector == nil || r.injector.Quorum()
	if !quorum {
		patience = min(patience, 5*time.Second)
	}
	var last uint64
	for moved := time.Now(); ; {
		rows := r.sent.Load() - r.finished.Load()
		open := rows + uint64(r.minting.Load())
		if open == 0 {
			return nil
		}
		if open != last {
			last, moved = open, time.Now()
		}
		if time.Since(moved) > patience+r.LedgerDelay {
			if r.Log.Warn("giving up", "unfinished", open, "quorum", quorum); quorum && rows > 0 {
				r.fail(audit.Unanswered, "%d requests had no final answer %v after the last one did", rows, patience+r.LedgerDelay)
			}
			return nil
		}
		if !faults.SleepUntil(ctx, time.Now().Add(10*time.Millisecond)) {
			return ctx.Err()
		}
	}
}

func (r *run) fail(kind audit.Kind, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Audit.Fail(kind, format, args...)
}

func (r *run) logProgress(ctx context.Context) {
	const every = 5 * time.Second
	for at := every; faults.SleepUntil(ctx, r.start.Add(at)); at += every {
		r.Log.Info("playing", "at", at, "sent", r.sent.Load(), "finished", r.finished.Load())
	}
}
