// Package faults harms a running cluster from the outside, with signals, files
// and a proxy. It needs no root and no help from the signers.
//
// An [Injector] applies faults, a [Network] carries the signers' traffic for
// it, and [Random] draws a schedule.
package faults

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"quorate/internal/bench/workload"
	"quorate/internal/local"
)

// Injector applies faults to a local cluster, one at a time.
type Injector struct {
	cluster *local.Cluster
	network *Network
	backups string
	killed  map[*local.Process]bool
	paused  map[*local.Process]bool
}

// NewInjector returns an injector that keeps its backups in the given folder.
// The cluster's signers must be routed through network if it is to apply
// network faults.
func NewInjector(cluster *local.Cluster, network *Network, backups string) *Injector {
	return &Injector{cluster, network, backups, map[*local.Process]bool{}, map[*local.Process]bool{}}
}

// Apply returns when the fault is in effect.
func (in *Injector) Apply(f workload.Fault) error {
	if f.OnNetwork() {
		in.network.apply(f)
		return nil
	}
	var err error
	if f.Ledger {
		for _, p := range in.cluster.Ledgers() {
			err = errors.Join(err, in.act(f.Action, p, ""))
		}
	}
	for _, s := range f.Signers {
		err = errors.Join(err, in.act(f.Action, in.cluster.Signer(s), filepath.Join(in.backups, strconv.Itoa(s))))
	}
	if err != nil {
		return fmt.Errorf("fault %q: %w", f, err)
	}
	return nil
}

func (in *Injector) act(action workload.Action, p *local.Process, backup string) error {
	running := p.PID() != 0
	switch action {
	case workload.Kill:
		in.killed[p], in.paused[p] = in.killed[p] || running, false
		return p.Kill()
	case workload.Restart:
		in.killed[p] = false
		return p.Restart()
	case workload.Pause, workload.Resume:
		if !running {
			return nil
		}
		if in.paused[p] = action == workload.Pause; in.paused[p] {
			return p.Pause()
		}
		return p.Resume()
	case workload.Backup:
		if !running {
			return replaceDir(backup, p.DataDir())
		}
		err := freeze(p)
		if err == nil {
			err = replaceDir(backup, p.DataDir())
		}
		if !in.paused[p] {
			err = errors.Join(err, p.Resume())
		}
		return err
	case workload.Wipe:
		backup = ""
	}
	// A process would go on using the files that it has open, so one that is
	// running is killed for the swap and then started again.
	in.paused[p] = false
	if err := errors.Join(p.Kill(), replaceDir(p.DataDir(), backup)); err != nil || !running {
		return err
	}
	return p.Restart()
}

// Crashed returns the processes that have ended by themselves since the last
// call. From then on they count as killed.
func (in *Injector) Crashed() (crashed []*local.Process) {
	for _, processes := range [][]*local.Process{in.cluster.Signers(), in.cluster.Ledgers()} {
		for _, p := range processes {
			if p.PID() == 0 && !in.killed[p] {
				crashed, in.killed[p] = append(crashed, p), true
			}
		}
	}
	return crashed
}

// LedgerDown reports whether a fault keeps the ledger from answering.
func (in *Injector) LedgerDown() bool {
	p := in.cluster.Ledger(0)
	return in.killed[p] || in.paused[p]
}

// Quorum reports whether the faults in effect leave a quorum of signers that
// are awake and can all talk to each other.
func (in *Injector) Quorum() bool {
	in.network.mu.Lock()
	defer in.network.mu.Unlock()
sets:
	for set := range uint(1 << workload.Signers) {
		for a, p := range in.cluster.Signers() {
			for b := range workload.Signers {
				if set>>a&(set>>b)&1 == 1 && (in.killed[p] || in.paused[p] || !in.network.links.open(a, b)) {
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
func freeze(p *local.Process) error {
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
