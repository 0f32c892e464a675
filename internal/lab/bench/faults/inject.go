// Package faults harms a running cluster from the outside, with signals, files
// and a proxy. It needs no root and no help from the signers.
//
// An [Injector] applies faults, a [Network] carries the signers' traffic for
// it, and [Random] draws a schedule.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/bench/workload"
	"quorate/internal/lab/local"
)

// Injector applies faults to a local cluster, one at a time.
type Injector struct {
	cluster *local.Cluster
	network *Network
	backups string
	signers []*process
	ledgers []*process
}

// process remembers what faults have done to a process.
type process struct {
	*local.Process
	killed, paused bool
}

func (p *process) down() bool { return p.killed || p.paused }

// NewInjector returns an injector that keeps its backups in the given folder.
// The cluster's signers must be routed through network if it is to apply
// network faults.
func NewInjector(cluster *local.Cluster, network *Network, backups string) *Injector {
	in := &Injector{cluster: cluster, network: network, backups: backups}
	for _, p := range cluster.Signers() {
		in.signers = append(in.signers, &process{Process: p})
	}
	for _, p := range cluster.Ledgers() {
		in.ledgers = append(in.ledgers, &process{Process: p})
	}
	return in
}

// ampleBudget holds up no move that costs at most 1% of its coins.
var ampleBudget = charter.MoveBudget{FeeRate: 100, Share: 100, Daily: bitcoin.MaxAmount}

// Apply returns when the fault is in effect. It hits all its targets at once.
func (in *Injector) Apply(f workload.Fault) error {
	if f.OnNetwork() {
		in.network.Apply(f)
		return nil
	}
	switch f.Action {
	case workload.Replace:
		return in.replace(f)
	case workload.Rekey:
		return in.rekey(f)
	case workload.Move:
		return in.cluster.MoveCoins(context.Background(), ampleBudget)
	}
	var acts errgroup.Group
	if f.Ledger {
		for _, p := range in.ledgers {
			acts.Go(func() error { return p.act(f.Action, "") })
		}
	}
	for _, s := range f.Signers {
		acts.Go(func() error { return in.signers[s].act(f.Action, filepath.Join(in.backups, strconv.Itoa(s))) })
	}
	if err := acts.Wait(); err != nil {
		return fmt.Errorf("fault %q: %w", f, err)
	}
	return nil
}

// replace returns once the seat has changed, and the newcomer has started.
func (in *Injector) replace(f workload.Fault) error {
	if err := in.cluster.Replace(context.Background(), f.Signers[0], f.Lost); err != nil {
		return fmt.Errorf("fault %q: %w", f, err)
	}
	p := in.signers[f.Signers[0]]
	p.killed, p.paused = false, false
	return nil
}

// rekey returns once the new wallet has begun.
func (in *Injector) rekey(f workload.Fault) error {
	err := errors.New("a signer that is down can't load a new wallet key")
	if !slices.ContainsFunc(f.Signers, func(s int) bool { return in.signers[s].down() }) {
		err = in.cluster.Rekey(context.Background(), f.Signers)
	}
	if err != nil {
		return fmt.Errorf("fault %q: %w", f, err)
	}
	return nil
}

func (p *process) act(action workload.Action, backup string) error {
	running := p.PID() != 0
	switch action {
	case workload.Kill:
		p.killed, p.paused = p.killed || running, false
		return p.Kill()
	case workload.Stop:
		p.killed, p.paused = p.killed || running, false
		return p.Stop()
	case workload.Restart:
		p.killed = false
		return p.Restart()
	case workload.Pause, workload.Resume:
		if !running {
			return nil
		}
		if p.paused = action == workload.Pause; p.paused {
			return p.Pause()
		}
		return p.Resume()
	case workload.Backup:
		if !running {
			return replaceDir(backup, p.DataDir())
		}
		err := p.freeze()
		if err == nil {
			err = replaceDir(backup, p.DataDir())
		}
		if !p.paused {
			err = errors.Join(err, p.Resume())
		}
		return err
	case workload.Recover:
		p.killed, p.paused = false, false
		if err := errors.Join(p.Kill(), replaceDir(p.DataDir(), ""), p.Recover()); err != nil {
			return err
		}
		return p.Restart()
	case workload.Wipe:
		backup = ""
	}
	// A process would go on using the files that it has open, so one that is
	// running is killed for the swap and then started again.
	p.paused = false
	if err := errors.Join(p.Kill(), replaceDir(p.DataDir(), backup)); err != nil || !running {
		return err
	}
	return p.Restart()
}

// Crashed returns the processes that have ended by themselves since the last
// call. From then on they count as killed.
func (in *Injector) Crashed() (crashed []*local.Process) {
	for _, p := range slices.Concat(in.signers, in.ledgers) {
		if p.PID() == 0 && !p.killed {
			crashed, p.killed = append(crashed, p.Process), true
		}
	}
	return crashed
}

// LedgerDown reports whether a fault keeps the ledger from answering.
func (in *Injector) LedgerDown() bool { return in.ledgers[0].down() }

// Quorum reports whether the faults in effect leave a quorum of signers that
// are awake and can all talk to each other.
func (in *Injector) Quorum() bool {
	in.network.mu.Lock()
	defer in.network.mu.Unlock()
sets:
	for set := range uint(1 << workload.Signers) {
		for a, p := range in.signers {
			for b := range workload.Signers {
				if set>>a&(set>>b)&1 == 1 && (p.down() || !in.network.links.open(a, b)) {
					continue sets
				}
			}
		}
		if bits.OnesCount(set) >= workload.Threshold {
			return true
		}
	}
	return false
}

// freeze pauses a process and waits until every thread has stopped. SIGSTOP
// alone returns while a write may still be under way.
func (p *process) freeze() error {
	if err := p.Pause(); err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		threads, err := procfs.AllThreads(p.PID())
		if err != nil {
			return err
		}
		stopped := true
		for _, thread := range threads {
			stat, err := thread.Stat()
			stopped = stopped && err == nil && stat.State == "T"
		}
		if stopped {
			return nil
		}
	}
	return fmt.Errorf("%s did not stop within a minute of SIGSTOP", p.Name())
}

// replaceDir makes dir a copy of source, or empty if source is "".
func replaceDir(dir, source string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil || source == "" {
		return err
	}
	return os.CopyFS(dir, os.DirFS(source))
}
