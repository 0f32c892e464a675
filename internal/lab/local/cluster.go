// Package local runs a test fleet on one machine, as real child processes on
// loopback ports. It serves dev, bench, fleet up and the tests.
//
// Start at Start. The layout of the folder is package fleet's; this package
// adds ports, processes and cores. On Linux the children die with their parent.
package local

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"quorate/internal/chain/remote"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
)

const loopback = "127.0.0.1"

// Options describe a cluster. The zero value is one unfunded 5-of-7 group.
type Options struct {
	// These shape a new cluster; one that resumes keeps its own shape. Signer i
	// is one process, which serves member i of every group.
	Treasuries      int // default 1
	Size, Threshold int // default 7 and 5
	LedgerNodes     int // default 1
	TLS             bool
	VectorSigning   int // as in a fleet.Plan
	ShareUpTo       int // with the next two, as in a policy
	ShareBacklog    int
	ShareWait       time.Duration
	Addresses       uint32 // as in a policy

	Binary        string // the quorate program; default this one
	OtherRelease  bool   // Binary may have another plan and other formats, so it founds the groups itself
	LedgerDelay   time.Duration
	KeepWitnesses bool // the ledger stores whole transactions
	// SignerCores pins each signer to that many cores of its own. Until Stop, the
	// ledger and the calling process keep to the cores that are left.
	SignerCores int
	// Fund mints a treasury's coins before it is founded, and they become its
	// opening. It is called concurrently, and again if founding was interrupted.
	Fund func(treasury int, ledger *remote.Client, script []byte) error
	// Founded may change a new treasury's data folders, before its signers first start.
	Founded func(c *charter.Charter, folders []string) error
	// Route returns what signer from dials in place of signer to's endpoint.
	Route func(from, to int, endpoint string) string
	// RouteLedger returns what a signer dials in place of a ledger node's endpoint.
	RouteLedger func(from int, endpoint string) string
	SlowDisk    SlowDisk // of each signer
	// Log receives progress. It may be nil.
	Log *slog.Logger
}

// SlowDisk is the time that is added to each of a signer's syncs. It needs Linux, but no root.
type SlowDisk struct {
	Sync       time.Duration
	BackupSync time.Duration // in place of Sync, in the folder of [Cluster.BackUp]
}

// Cluster is a running fleet. Reload and Stop must not run beside other methods.
type Cluster struct {
	dir       string
	options   Options
	directory *directory.Directory
	requester ed25519.PrivateKey
	ports     map[string]int // by host
	processes map[string]*Process
	signers   []*Process // in the plan's order
	ledgers   []*Process
	replaced  int         // operators, so far
	cores     []int       // all that this process had, if signers are pinned
	held      []io.Closer // the folder's lock and the claims on ports
}

// Start makes a cluster in dir, or resumes the one that is there, and returns
// once every signer is ready. ctx bounds only the start.
func Start(ctx context.Context, dir string, o Options) (_ *Cluster, err error) {
	c := &Cluster{options: o, ports: map[string]int{}, processes: map[string]*Process{}}
	c.options.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	if o.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if c.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := c.lockFolder(); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	if err := c.Reload(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) lockFolder() error {
	if err := os.MkdirAll(c.dir, 0o755); err != nil {
		return err
	}
	folder, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	c.held = append(c.held, folder)
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("a cluster is already running in %s: %w", c.dir, err)
	}
	return nil
}

// Reload brings the cluster in line with the plan in its folder. It founds new
// treasuries, starts every process that is not running, has the others read
// their files again, and waits until all are ready.
func (c *Cluster) Reload(ctx context.Context) error {
	plan, err := c.layOut()
	if err != nil {
		return err
	}
	if err := c.assign(plan); err != nil {
		return err
	}
	if err := c.startLedgers(ctx, plan); err != nil {
		return err
	}
	if err := c.found(ctx, plan); err != nil {
		return err
	}
	for _, p := range c.signers {
		if err := p.refresh(); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

// Directory says where each treasury's signers and ledger are.
func (c *Cluster) Directory() *directory.Directory { return c.directory }

// Requester is the key that may ask every treasury for withdrawals.
func (c *Cluster) Requester() ed25519.PrivateKey { return c.requester }

// Signer returns the process of the i-th signer host.
func (c *Cluster) Signer(i int) *Process { return c.signers[i] }

// Ledger returns the process of the i-th ledger node.
func (c *Cluster) Ledger(i int) *Process { return c.ledgers[i] }

// Signers returns the signer processes.
func (c *Cluster) Signers() []*Process { return slices.Clone(c.signers) }

// Ledgers returns the ledger processes.
func (c *Cluster) Ledgers() []*Process { return slices.Clone(c.ledgers) }

// Stop shuts down the signers and then the ledger. The folder stays.
func (c *Cluster) Stop() error {
	errs := slices.Concat(stopAll(c.signers), stopAll(c.ledgers))
	for _, closer := range c.held {
		errs = append(errs, closer.Close())
	}
	if c.cores != nil {
		errs = append(errs, confine(c.cores))
	}
	c.held, c.cores = nil, nil
	return errors.Join(errs...)
}

// StopSigners shuts the signers down. [Process.Restart] starts each again.
func (c *Cluster) StopSigners() error { return errors.Join(stopAll(c.signers)...) }

func stopAll(processes []*Process) []error {
	errs := make([]error, len(processes))
	var stopping sync.WaitGroup
	for i, p := range processes {
		stopping.Go(func() { errs[i] = p.stop() })
	}
	stopping.Wait()
	return errs
}

func (c *Cluster) directoryFile() string { return filepath.Join(c.dir, directory.FileName) }

func hostsOf(plan *fleet.Plan, role fleet.Role) []fleet.Host {
	return slices.DeleteFunc(slices.Clone(plan.Hosts), func(h fleet.Host) bool { return h.Role != role })
}
