package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/bench/faults"
	"quorate/internal/lab/local"
)

// setup names the programs with which a cluster begins.
type setup struct {
	founder, signers string
	clients          []string
	route            func(from, to int, endpoint string) string
}

// newNetwork returns links between the signers that can be slowed, and the route through them.
func newNetwork(t *testing.T) (*faults.Network, func(from, to int, endpoint string) string) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	return network, func(from, to int, endpoint string) string {
		proxy, err := network.Route(from, to, endpoint)
		if err != nil {
			t.Error(err)
		}
		return proxy
	}
}

type cluster struct {
	*local.Cluster
	setup
	t        *testing.T
	ctx      context.Context // only turns a hang into a failure
	dir      string
	keys     []string // the operators'
	program  string   // a link, through which every process starts
	upgraded map[int]bool
	down     map[int]bool
	spared   []int             // may set their data aside
	receipts int               // that were kept
	txids    map[string]string // by id: what any signer said
	refused  map[string]bool   // the ids that ask for too much

	stop    context.CancelFunc
	load    sync.WaitGroup
	mu      sync.Mutex
	files   []int // by client: how many were paid
	amounts map[string]int64
}

func start(t *testing.T, s setup) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{
		setup: s, t: t, ctx: ctx, dir: filepath.Join(t.TempDir(), "cluster"), program: filepath.Join(t.TempDir(), "quorate"),
		upgraded: map[int]bool{}, down: map[int]bool{}, txids: map[string]string{}, refused: map[string]bool{},
		files: make([]int, len(s.clients)), amounts: map[string]int64{},
	}
	c.found()
	c.link(s.signers)
	var err error
	c.keys, err = filepath.Glob(filepath.Join(c.dir, "hosts/*/*.key"))
	c.must(err)
	c.Cluster, err = local.Start(ctx, c.dir, local.Options{Binary: c.program, LedgerDelay: 300 * time.Millisecond, Route: s.route})
	c.must(err)
	t.Cleanup(func() { _ = c.Stop(); c.showLogs() })
	var loading context.Context
	loading, c.stop = context.WithCancel(ctx)
	t.Cleanup(func() { cancel(); c.load.Wait() })
	for i, program := range s.clients {
		c.load.Go(func() { c.pay(loading, i, program) })
	}
	return c
}

// found has the release make every folder. Its claim on a port binds only other launchers, so any other program
// on the machine can take one before the signer does. The release then gives up, and has to begin again.
func (c *cluster) found() {
	err := c.runDev()
	for tries := 1; err != nil && tries < 5 && strings.Contains(err.Error(), "bind: address already in use"); tries++ {
		c.t.Log(err)
		c.must(os.RemoveAll(c.dir))
		err = c.runDev()
	}
	c.must(err)
}

func (c *cluster) runDev() error {
	dev := exec.CommandContext(c.ctx, c.founder, "dev", "--dir", c.dir)
	out, err := dev.StdoutPipe()
	c.must(err)
	var problems strings.Builder
	dev.Stderr = &problems
	c.must(dev.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "The status page") {
			c.must(dev.Process.Signal(os.Interrupt))
			break
		}
	}
	if err := dev.Wait(); err != nil {
		return fmt.Errorf("%s dev: %w\n%s", c.founder, err, &problems)
	}
	return nil
}

func (c *cluster) link(binary string) {
	c.must(os.RemoveAll(c.program))
	c.must(os.Symlink(binary, c.program))
}

func (c *cluster) run(binary string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(c.ctx, binary, append(args, "--dir", c.dir)...)
	var problems strings.Builder
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %v: %w\n%s%s", binary, args, err, out, &problems)
	}
	return out, err
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for ; !done(); time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil || c.t.Failed() {
			c.t.Fatalf("no %s, with %v upgraded and %v down", what, c.upgraded, c.down)
		}
	}
}

// awaitHealth is the runbook's check between two operators, who may have either program.
func (c *cluster) awaitHealth(programs ...string) {
	c.t.Helper()
	for _, program := range programs {
		_, err := c.run(program, "health", "--wait")
		c.must(err)
	}
}

func (c *cluster) awaitHealthSays(words string) {
	c.await("health that says "+words, func() bool {
		out, _ := c.run(present, "health", "--key", c.keys[0])
		return bytes.Contains(out, []byte(words))
	})
}

// onlyThrough sends every call of a command line to one signer, until undo.
func (c *cluster) onlyThrough(signer int) (undo func()) {
	file := filepath.Join(c.dir, directory.FileName)
	text, err := os.ReadFile(file)
	c.must(err)
	api := regexp.MustCompile(`api = ['"][^'"]+['"]`)
	c.must(os.WriteFile(file, api.ReplaceAllLiteral(text, api.FindAll(text, -1)[signer]), 0o600))
	return func() { c.must(os.WriteFile(file, text, 0o600)) }
}

// awaitPlanVersion waits until every running signer plans by that version, and none may be past it.
func (c *cluster) awaitPlanVersion(version int) {
	c.t.Helper()
	c.await(fmt.Sprint("plan version ", version), func() bool {
		out, _ := c.run(present, "health", "--json") // it fails while a signer is down
		reached := 0
		for lines := json.NewDecoder(bytes.NewReader(out)); lines.More(); {
			var h client.Health
			c.must(lines.Decode(&h))
			if h.PlanVersion > version {
				c.t.Errorf("signer %d plans by version %d, with %v upgraded", h.Member, h.PlanVersion, c.upgraded)
			} else if h.PlanVersion == version {
				reached++
			}
		}
		return reached == len(c.Signers())-len(c.down)
	})
}

func (c *cluster) kill(signers ...int) {
	for _, i := range signers {
		c.must(c.Signer(i).Err())
		c.must(c.Signer(i).Kill())
		c.down[i] = true
	}
}

func (c *cluster) wipe(signer int) { c.must(os.RemoveAll(c.Signer(signer).DataDir())) }

// restart starts signers with the programs that they had.
func (c *cluster) restart(signers ...int) {
	for _, i := range signers {
		if c.upgraded[i] {
			c.link(present)
		} else {
			c.link(c.signers)
		}
		c.must(c.Signer(i).Restart())
		delete(c.down, i)
	}
}

// upgrade starts signers with the present program. The ledger goes first, and loses its mempool.
func (c *cluster) upgrade(signers ...int) {
	if len(c.upgraded) == 0 {
		c.link(present)
		c.must(c.Ledger(0).Kill())
		c.must(c.Ledger(0).Restart())
	}
	for _, i := range signers {
		c.upgraded[i] = true
	}
	c.restart(signers...)
}

func (c *cluster) upgradeUpTo(signers int) {
	for signer := len(c.upgraded); signer < signers; signer++ {
		c.kill(signer)
		c.upgrade(signer)
		c.must(c.WaitReady(c.ctx))
	}
}

// replace is one step of a rolling upgrade under load. In two of them another signer is down too, so that
// every one that is left, old or new, is needed.
func (c *cluster) replace(signer int) {
	c.kill(signer)
	if other, ok := map[int]int{2: 6, 4: 0}[signer]; ok {
		c.kill(other)
		c.awaitPayments()
		c.restart(other)
	}
	c.upgrade(signer)
}

// showLogs gives the end of each signer's log, after a failure.
func (c *cluster) showLogs() {
	if !c.t.Failed() {
		return
	}
	for _, p := range c.Signers() {
		log, _ := os.ReadFile(p.LogFile())
		c.t.Logf("%s:\n%s", p.Name(), log[max(0, len(log)-2000):])
	}
}

// unreadable is what a signer logs when it drops a peer's message.
const unreadable = "dropped a bad message"

// finish brings the rest back, and compares the requests with the files and the ledger.
func (c *cluster) finish() {
	for i := range c.down {
		c.upgrade(i)
	}
	c.stop()
	c.load.Wait()
	c.must(c.WaitReady(c.ctx))
	results := c.noteTemplates()
	for _, r := range results {
		if c.refused[r.ID] && r.Status == client.Refused {
			continue
		}
		if r.Status != client.Confirmed || r.Amount != c.amounts[r.ID] {
			c.t.Errorf("%+v, for a request of %d", r, c.amounts[r.ID])
		}
	}
	if sent := len(c.amounts) + len(c.refused); len(results) != sent {
		c.t.Errorf("the group has %d requests of %d", len(results), sent)
	}
	_, err := c.run(present, "audit")
	c.must(err)
	for _, p := range c.Signers() {
		log, err := os.ReadFile(p.LogFile())
		c.must(err)
		if i := bytes.Index(log, []byte(unreadable)); i >= 0 {
			c.t.Errorf("%s could not read a peer: %.200s", p.Name(), log[i:])
		}
	}
	c.wantNothingSetAside()
}

func (c *cluster) wantNothingSetAside() {
	for i, p := range c.Signers() {
		if damaged, _ := filepath.Glob(filepath.Join(p.DataDir(), "*/damaged")); len(damaged) > 0 && !slices.Contains(c.spared, i) {
			c.t.Errorf("set aside: %v", damaged)
		}
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
