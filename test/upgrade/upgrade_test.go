// Package upgrade runs the last release, built from this repository's history, and replaces it with
// the present program while payments are in flight. The release's own command line is the client.
package upgrade

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/bitcoin"
	"quorate/internal/local"
	"quorate/internal/testbin"
)

const (
	release = "d9c197f" // 0.1.0
	clients = 4
)

var present string

func TestMain(m *testing.M) { testbin.Main(m, &present) }

// Each script begins with seven signers of the release under load, and ends with five or more upgraded.
var scripts = map[string]func(*cluster){
	"killed at different epochs": func(c *cluster) {
		for _, pair := range [][]int{{0}, {1}, {2, 3}, {4, 5, 6}} {
			c.awaitPayments()
			c.kill(pair...)
		}
		c.upgrade(0, 1, 2, 3, 4, 5, 6)
	},
	"one operator at a time": func(c *cluster) {
		for signer := range 7 {
			c.awaitPayments()
			c.kill(signer)
			c.upgrade(signer)
		}
	},
	"the first five, of which two are far behind": func(c *cluster) {
		c.kill(0, 1)
		for range 3 {
			c.awaitPayments()
		}
		c.kill(2, 3, 4, 5, 6)
		c.upgrade(0, 1, 2, 3, 4)
	},
}

func TestEveryPaymentCompletesOnceThroughAnUpgrade(t *testing.T) {
	old := buildRelease(t)
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			c := startRelease(t, old)
			c.awaitPayments()
			script(c)
			c.awaitPayments()
			c.finish()
		})
	}
}

func buildRelease(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", release).Run() != nil {
		t.Skip("it needs the repository's history")
	}
	dir := t.TempDir()
	build := exec.Command("sh", "-euc", `git -C ../.. archive "$0" | tar -x -C "$1"; cd "$1"; go build -trimpath ./cmd/quorate`, release, dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(dir, "quorate")
}

type cluster struct {
	*local.Cluster
	t            *testing.T
	ctx          context.Context // only turns a hang into a failure
	dir          string
	old, program string // program is a link, through which every process starts
	upgraded     map[int]bool
	down         map[int]bool

	stop    context.CancelFunc
	load    sync.WaitGroup
	mu      sync.Mutex
	files   int               // that were paid
	txids   map[string]string // by id: what any signer said
	amounts map[string]int64
}

func startRelease(t *testing.T, old string) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{
		t: t, ctx: ctx, dir: filepath.Join(t.TempDir(), "cluster"), old: old, program: filepath.Join(t.TempDir(), "quorate"),
		upgraded: map[int]bool{}, down: map[int]bool{}, txids: map[string]string{}, amounts: map[string]int64{},
	}
	c.found()
	c.link(old)
	var err error
	c.Cluster, err = local.Start(ctx, c.dir, local.Options{Binary: c.program, LedgerDelay: 300 * time.Millisecond})
	c.must(err)
	t.Cleanup(func() { _ = c.Stop() })
	var loading context.Context
	loading, c.stop = context.WithCancel(ctx)
	t.Cleanup(func() { cancel(); c.load.Wait() })
	for i := range clients {
		c.load.Go(func() { c.pay(loading, i) })
	}
	return c
}

// found has the release make every folder.
func (c *cluster) found() {
	dev := exec.CommandContext(c.ctx, c.old, "dev", "--dir", c.dir)
	out, err := dev.StdoutPipe()
	c.must(err)
	c.must(dev.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.HasPrefix(lines.Text(), "The status page"); {
	}
	c.must(dev.Process.Signal(os.Interrupt))
	c.must(dev.Wait())
}

func (c *cluster) link(binary string) {
	c.must(os.RemoveAll(c.program))
	c.must(os.Symlink(binary, c.program))
}

// pay sends one payout file after another. Its amounts soon need change that is not confirmed yet, or
// several coins that are, and the two programs choose differently between those.
func (c *cluster) pay(loading context.Context, client int) {
	time.Sleep(time.Duration(client) * 80 * time.Millisecond)
	for n := 0; loading.Err() == nil; n++ {
		rows, amounts := "id,address,amount\n", map[string]int64{}
		for i := range 10 {
			id, amount := fmt.Sprintf("c%d-f%d-r%d", client, n, i), int64(20_000+1000*i)
			if i == 0 && n < 2 {
				amount = 124e8
			} else if i == 0 {
				amount = 45e6
			}
			payee := bitcoin.FormatAddress(bitcoin.Regtest, fmt.Appendf([]byte{0, 20}, "%20s", id))
			rows, amounts[id] = rows+fmt.Sprintf("%s,%s,%d\n", id, payee, amount), amount
		}
		file := filepath.Join(filepath.Dir(c.dir), fmt.Sprintf("c%d-f%d.csv", client, n))
		err := os.WriteFile(file, []byte(rows), 0o600)
		if err == nil {
			_, err = c.run(c.old, "withdraw", "--file", file)
		}
		if err != nil {
			c.t.Error(err)
			return
		}
		c.mu.Lock()
		c.files++
		for id, amount := range amounts {
			c.amounts[id] = amount
		}
		c.mu.Unlock()
	}
}

func (c *cluster) run(binary string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(c.ctx, binary, append(args, "--dir", c.dir)...)
	var problems strings.Builder
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s%s", args, err, out, &problems)
	}
	return out, err
}

func (c *cluster) paid() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.files
}

// awaitPayments lets the load go on for a while, if either program has a quorum.
func (c *cluster) awaitPayments() {
	old := 7 - len(c.upgraded) - len(c.down)
	if old < 5 && len(c.upgraded) < 5 {
		return
	}
	for goal := c.paid() + clients; c.paid() < goal; time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil || c.t.Failed() {
			c.t.Fatalf("payments stopped with %v upgraded and %v down", c.upgraded, c.down)
		}
	}
	c.noteTemplates()
}

// noteTemplates checks that no request's txid has changed, and returns the requests.
func (c *cluster) noteTemplates() (results []client.Result) {
	out, err := c.run(c.old, "list", "--limit", "0", "--json")
	c.must(err)
	for lines := json.NewDecoder(strings.NewReader(string(out))); lines.More(); {
		var r client.Result
		c.must(lines.Decode(&r))
		if was := c.txids[r.ID]; was != "" && was != r.TxID {
			c.t.Errorf("%s had the txid %s, and has %q", r.ID, was, r.TxID)
		}
		c.txids[r.ID], results = r.TxID, append(results, r)
	}
	return results
}

func (c *cluster) kill(signers ...int) {
	for _, i := range signers {
		c.must(c.Signer(i).Kill())
		c.down[i] = true
	}
}

// upgrade starts signers with the present program. The ledger goes first, and loses its mempool.
func (c *cluster) upgrade(signers ...int) {
	c.link(present)
	if len(c.upgraded) == 0 {
		c.must(c.Ledger(0).Kill())
		c.must(c.Ledger(0).Restart())
	}
	for _, i := range signers {
		c.must(c.Signer(i).Restart())
		c.upgraded[i] = true
		delete(c.down, i)
	}
}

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
		if r.Status != client.Confirmed || r.Amount != c.amounts[r.ID] {
			c.t.Errorf("%+v, for a request of %d", r, c.amounts[r.ID])
		}
	}
	if len(results) != len(c.amounts) {
		c.t.Errorf("the group has %d requests, and the files %d", len(results), len(c.amounts))
	}
	_, err := c.run(present, "audit")
	c.must(err)
	if damaged, _ := filepath.Glob(filepath.Join(c.dir, "hosts/*/data/*/damaged")); len(damaged) > 0 {
		c.t.Errorf("set aside: %v", damaged)
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
