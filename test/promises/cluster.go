package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// The nodes of a local run are the signers, then the ledger, and then any liars' twins.
const (
	signers    = 7
	ledgerNode = signers
	nodes      = signers + 1
	allNodes   = nodes + liars

	ledgerDelay = "100ms"
)

const signerConfig = `version = 1
directory = "directory-%[1]d.toml"
data = "data-%[1]d"
plain_keys = true
peer.listen = %[2]q
api.listen = %[3]q

[[group]]
treasury = "main"
keys = "hosts/n%[4]d/main.key"
`

// A cluster is a 5-of-7 group and its ledger, as real processes on this machine.
type cluster struct {
	dir, logs string
	programs  [allNodes]string
	basePort  int
	claim     net.Listener
	net       *network
	running   [allNodes]*process
	disks     []disk // by signer, with --disks
	soak      bool

	program       string // under test
	vectorSigners int    // the first so many, once they run it

	liars  bool
	fronts []*http.Server
	lies   atomic.Int64 // that those have told
}

type process struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

// runLocal makes a record of a new cluster under faults.
func runLocal(ctx context.Context, o options) error {
	if o.treasuries > 0 {
		o.coins = 0 // opening coins are in no list, and these books start at nothing
	}
	return withCluster(ctx, o, func(c *cluster) error {
		o.dir = c.dir
		return run(ctx, o, c)
	})
}

// withCluster runs a new cluster until use returns. The logs stay, and the data doesn't.
func withCluster(ctx context.Context, o options, use func(*cluster) error) (err error) {
	c := &cluster{dir: filepath.Join(o.out, "cluster"), logs: filepath.Join(o.out, "logs"), net: newNetwork(o.linkDelay, o.linkMbits), vectorSigners: o.vectorSigners}
	c.program, c.liars, c.soak = o.program, o.liars, o.soak
	if o.disks {
		c.disks = make([]disk, signers)
	}
	for node := range allNodes {
		c.programs[node] = cmp.Or(o.upgradeFrom, o.program)
	}
	if err := errors.Join(os.Mkdir(c.logs, 0o755), os.Mkdir(c.dir, 0o700)); err != nil {
		return err
	}
	if err := os.Setenv("QUORATE_PASSPHRASE", keySecret); err != nil { // for all processes of the run
		return err
	}
	if err := c.choosePorts(); err != nil {
		return err
	}
	defer func() {
		for node := range allNodes {
			err = errors.Join(err, c.kill(node))
		}
		for _, front := range c.fronts {
			err = errors.Join(err, front.Close())
		}
		c.net.close()
		err = errors.Join(err, c.claim.Close(), os.RemoveAll(c.dir))
	}()
	if err := c.found(ctx, o.coins); err != nil {
		return err
	}
	return use(c)
}

// found sets up the group with the commands of docs/fleet.md and docs/setup.md.
func (c *cluster) found(ctx context.Context, coins int) error {
	if err := c.place(ctx, coins); err != nil {
		return err
	}
	g, err := readGroup(c.dir, "")
	if err != nil {
		return err
	}
	// Only "fleet start" mints the opening coins, and only "ledger" keeps witnesses.
	if err := c.spawn(ledgerNode, "fleet", "start", "--dir", c.dir, "--host", fmt.Sprint("n", ledgerNode), "--data", c.data(ledgerNode)); err != nil {
		return err
	}
	l := newLedger(g)
	if !eventually(ctx, func() bool { t, err := l.totals(ctx); return err == nil && t.Coins == int64(coins) }) {
		return fmt.Errorf("the ledger minted no opening coins; see %s", c.logs)
	}
	if err := errors.Join(c.kill(ledgerNode), c.start(ledgerNode)); err != nil {
		return err
	}
	if !eventually(ctx, func() bool { _, err := l.totals(ctx); return err == nil }) {
		return fmt.Errorf("the ledger did not start again; see %s", c.logs)
	}
	for signer := range signers {
		if err := c.configure(signer); err != nil {
			return err
		}
		if err := quorate(ctx, c.programs[signer], "init", "--config", c.config(signer)); err != nil {
			return err
		}
		if !c.hasBackups() {
			continue
		}
		if err := quorate(ctx, c.program, "backup", "init", "--config", c.config(signer)); err != nil {
			return err
		}
	}
	if c.liars {
		err = c.foundTwins()
	}
	for node := range c.size() {
		err = errors.Join(err, c.start(node))
	}
	return err
}

func (c *cluster) hasBackups() bool { return c.disks != nil || c.soak }

func (c *cluster) size() int {
	if c.liars {
		return allNodes
	}
	return nodes
}

func (c *cluster) place(ctx context.Context, coins int) error {
	hosts := fmt.Sprintf("name,role,operator,address,port\nn%d,ledger,,127.0.0.1,%d\n", ledgerNode, c.port(ledgerNode))
	for i := range signers {
		hosts += fmt.Sprintf("n%d,signer,operator%[1]d,127.0.0.1,%d\n", i, c.port(i))
	}
	if err := errors.Join(c.write("hosts.csv", hosts), c.write("treasuries.csv", fmt.Sprintf("name,coins\nmain,%d\n", coins))); err != nil {
		return err
	}
	return quorate(ctx, c.programs[ledgerNode], "fleet", "place", "--test", "--dir", c.dir,
		"--hosts", filepath.Join(c.dir, "hosts.csv"), "--treasuries", filepath.Join(c.dir, "treasuries.csv"))
}

// choosePorts takes a block of ports that nothing else will take while a node is down. The blocks
// lie below the ports of "quorate dev" and those that the system hands out. Listening on a block's
// last port, which no node uses, claims it against other runs of this program.
func (c *cluster) choosePorts() (err error) {
	const firstPort, blockSize, blocks = 8000, 3*allNodes + 1, 64
	for _, block := range rand.Perm(blocks) {
		c.basePort = firstPort + block*blockSize
		if c.claim, err = net.Listen("tcp", loopback(c.port(allNodes))); err != nil {
			continue
		}
		for port := c.basePort; port < c.port(allNodes) && err == nil; port++ {
			var listener net.Listener
			if listener, err = net.Listen("tcp", loopback(port)); err == nil {
				err = listener.Close()
			}
		}
		if err == nil {
			return nil
		}
		err = errors.Join(err, c.claim.Close())
	}
	return err
}

// configure gives a signer a directory of its own, in which every other node is behind a proxy.
func (c *cluster) configure(signer int) error {
	shared, err := os.ReadFile(filepath.Join(c.dir, "directory.toml"))
	if err != nil {
		return err
	}
	directory := string(shared)
	for node := range nodes {
		target := loopback(c.port(node))
		if node == memberOf(signer) {
			continue
		}
		proxy, err := c.net.link(signer, node, target)
		if err != nil {
			return err
		}
		directory = strings.ReplaceAll(directory, target, proxy)
	}
	return errors.Join(c.write(fmt.Sprintf("directory-%d.toml", signer), directory), c.writeConfig(signer))
}

func (c *cluster) writeConfig(signer int) error {
	config := fmt.Sprintf(signerConfig, signer, loopback(c.port(signer)), loopback(c.port(signer)+1), memberOf(signer))
	if c.liars || c.soak {
		config = fmt.Sprintf("admin.listen = %q\n", c.admin(signer)) + config
	}
	if c.soak {
		config = soakConfig + config
	}
	if c.hasBackups() {
		config = fmt.Sprintf("backup = %q\n", filepath.Base(c.store(signer))) + config
	}
	if signer < c.vectorSigners && c.programs[signer] == c.program {
		config = "vector_signing = true\n" + config
	}
	return os.WriteFile(c.config(signer), []byte(config), 0o600)
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func (c *cluster) port(node int) int { return c.basePort + 3*node }

func (c *cluster) admin(signer int) string { return loopback(c.port(signer) + 2) }

func (c *cluster) data(node int) string { return filepath.Join(c.dir, fmt.Sprint("data-", node)) }

func (c *cluster) backup(node int) string { return c.data(node) + ".old" }

func (c *cluster) config(signer int) string {
	return filepath.Join(c.dir, fmt.Sprintf("signer-%d.toml", signer))
}

func (c *cluster) write(name, text string) error {
	return os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o600)
}

// start starts a node, or wakes it if it is frozen.
func (c *cluster) start(node int) error {
	switch {
	case c.running[node] != nil:
		return c.signal(node, syscall.SIGCONT)
	case node == ledgerNode:
		return c.spawn(node, "ledger", "--data", c.data(node), "--listen", loopback(c.port(node)), "--delay", ledgerDelay, "--keep-witnesses")
	default:
		return c.spawn(node, "signer", "--config", c.config(node))
	}
}

func (c *cluster) spawn(node int, args ...string) error {
	log, err := os.OpenFile(filepath.Join(c.logs, fmt.Sprint(node, ".log")), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	p := &process{exec.Command(c.programs[node], args...), make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if node < len(c.disks) {
		err = c.disks[node].start(p.cmd, p.ended)
	} else {
		err = p.cmd.Start()
	}
	if err != nil {
		return err
	}
	c.running[node] = p
	go func() {
		_ = p.cmd.Wait() // signal reports an end that nobody asked for
		close(p.ended)
	}()
	return nil
}

func (c *cluster) signal(node int, signal syscall.Signal) error {
	p := c.running[node]
	if p == nil {
		return nil
	}
	if err := p.cmd.Process.Signal(signal); err != nil {
		<-p.ended
		c.running[node] = nil
		if c.liars && slices.Contains(allFaces, node) {
			return nil // a liar is promised nothing
		}
		return fmt.Errorf("node %d ended by itself (%v); see %s", node, p.cmd.ProcessState, c.logs)
	}
	return nil
}

// kill sends SIGKILL to all the nodes before it waits for any.
func (c *cluster) kill(victims ...int) (err error) {
	for _, node := range victims {
		if c.running[node] != nil {
			err = errors.Join(err, c.signal(node, syscall.SIGKILL))
		}
	}
	for _, node := range victims {
		if p := c.running[node]; p != nil {
			<-p.ended
			c.running[node] = nil
		}
	}
	return err
}
