package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/lab/testbin"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// binary is the program that the clusters run.
var binary string

func TestMain(m *testing.M) { testbin.Main(m, &binary) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patience only turns a hang into a failure.
func patience(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func start(t *testing.T, dir string, o Options) *Cluster {
	t.Helper()
	o.Binary = binary
	c, err := Start(patience(t), dir, o)
	must(t, err)
	t.Cleanup(func() {
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
		for _, p := range c.processes {
			if log, _ := os.ReadFile(p.LogFile()); t.Failed() {
				t.Logf("%s:\n%s", p.Name(), log[max(0, len(log)-3000):])
			}
		}
	})
	return c
}

// funded is a 3-of-4 cluster whose treasuries have ten coins each.
func funded(t *testing.T, o Options) Options {
	o.Size, o.Threshold = 4, 3
	o.Fund = func(_ int, ledger *remote.Client, script []byte) error {
		_, err := ledger.Fund(patience(t), script, slices.Values(slices.Repeat([]bitcoin.Amount{1_000_000}, 10)))
		return err
	}
	return o
}

func connect(t *testing.T, c *Cluster, treasury string) *client.Client {
	t.Helper()
	cl, err := client.Open(filepath.Join(c.dir, directory.FileName), treasury, c.Requester())
	must(t, err)
	t.Cleanup(cl.Close)
	return cl
}

var stranger = bitcoin.FormatAddress(bitcoin.Regtest, append([]byte{0, 20}, make([]byte, 20)...))

// pay returns the txid of a confirmed withdrawal of 10,000 satoshis.
func pay(t *testing.T, c *Cluster, treasury, id, to string) string {
	t.Helper()
	r, err := connect(t, c, treasury).Withdraw(patience(t), client.Withdrawal{ID: id, Address: to, Amount: 10_000}, client.Confirmed)
	must(t, err)
	return r.TxID
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := patience(t); !done(); time.Sleep(pollInterval) {
		if ctx.Err() != nil {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func logged(p *Process, text string) bool {
	log, _ := os.ReadFile(p.LogFile())
	return strings.Contains(string(log), text)
}

func TestAClusterResumesOnItsPortsWithItsHistory(t *testing.T) {
	t.Parallel()
	dir, o := t.TempDir(), funded(t, Options{TLS: true})
	c := start(t, dir, o)
	if _, err := Start(patience(t), dir, o); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second start in the folder: %v", err)
	}
	must(t, c.Signer(0).Kill())
	txid, peers := pay(t, c, "t0", "once", stranger), c.Directory().Treasuries[0].Peers()
	must(t, c.Stop())
	for _, p := range c.Signers()[1:] {
		if state := p.current().cmd.ProcessState; !state.Success() {
			t.Errorf("%s stopped with %v", p.Name(), state)
		}
	}

	c = start(t, dir, o)
	if again := pay(t, c, "t0", "once", stranger); again != txid {
		t.Errorf("the retry paid %s, after %s", again, txid)
	}
	if now := c.Directory().Treasuries[0].Peers(); !slices.Equal(now, peers) {
		t.Errorf("the ports went from %v to %v", peers, now)
	}
}

func TestAWipedSignerIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	c := start(t, t.TempDir(), funded(t, Options{}))
	pay(t, c, "t0", "history", stranger)
	cfg, err := config.Load(fleet.ConfigFile(c.dir, "signer0"), t.TempDir())
	must(t, err)
	if err := host.Found(patience(t), cfg, cfg.Seats[0], c.options.Log); !errors.Is(err, host.ErrUnderWay) {
		t.Errorf("founding on an empty folder: %v", err)
	}
}

func TestAFailedGroupLeavesItsNeighbourRunning(t *testing.T) {
	t.Parallel()
	c := start(t, t.TempDir(), funded(t, Options{Treasuries: 2}))
	p := c.Signer(0)
	kept := filepath.Join(t.TempDir(), "kept") // within the data folder the signer would find it
	// A file where the folder belongs is a fault that the signer can't repair.
	block := func(treasury string) string {
		folder := filepath.Join(p.DataDir(), treasury)
		must(t, p.Kill())
		must(t, os.Rename(folder, kept))
		must(t, os.WriteFile(folder, nil, 0o600))
		must(t, p.Restart())
		return folder
	}
	folder := block("t0")
	eventually(t, "t0 fails", func() bool { return logged(p, "could not start") })
	must(t, c.Signer(1).Kill()) // so that each quorum needs p
	pay(t, c, "t1", "beside a stalled group", stranger)

	must(t, os.Remove(folder))
	must(t, os.Rename(kept, folder))
	must(t, p.refresh())
	pay(t, c, "t0", "after the repair", stranger)

	must(t, p.Kill())
	must(t, os.RemoveAll(p.DataDir()))
	must(t, os.WriteFile(p.DataDir(), nil, 0o600))
	must(t, p.Restart())
	eventually(t, "the process ends", func() bool { return p.Err() != nil })
	if !logged(p, "no group is left") || p.current().cmd.ProcessState.Success() {
		t.Errorf("with no group: %v", p.Err())
	}
}

// placeFleet places 3-of-4 treasuries, with these opening coins, on four
// operators. The first operator has a spare host.
func placeFleet(t *testing.T, dir string, plan *fleet.Plan, coins ...int) {
	hosts := []fleet.Host{{Name: "l0", Role: fleet.Ledger, Cores: 1}, {Name: "l1", Role: fleet.Ledger, Cores: 1}}
	for i := range 5 {
		hosts = append(hosts, fleet.Host{Name: fmt.Sprint("h", i), Role: fleet.Signer, Operator: fmt.Sprint("op", i%4), Cores: 1})
	}
	var treasuries []fleet.Treasury
	for i, n := range coins {
		treasuries = append(treasuries, fleet.Treasury{Name: fmt.Sprint("t", i), Coins: n, Threshold: 3, Size: 4})
	}
	must(t, plan.Update(hosts, treasuries, fleet.DefaultBusy))
	must(t, plan.Write(dir, nil))
}

func TestAGroupIsAddedLiveAndPaidByAnother(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	placeFleet(t, dir, &fleet.Plan{Test: true}, 2500)
	c := start(t, dir, Options{})
	pid := c.Signer(0).PID()

	plan, err := fleet.Open(dir)
	must(t, err)
	placeFleet(t, dir, plan, 2500, 0)
	must(t, c.Reload(patience(t)))
	first, added := c.Directory().Treasuries[0], c.Directory().Treasuries[1]
	if c.Signer(0).PID() != pid || !logged(c.Signer(0), "kept=1 started=1 stopped=0") || first.Ledger.Address == added.Ledger.Address {
		t.Fatal("want the new group in the same processes, on the other ledger node")
	}
	pay(t, c, "t0", "across", added.Charter.Address())
	receiver := connect(t, c, "t1")
	eventually(t, "the payment arrives", func() bool {
		b, err := receiver.Balance(patience(t))
		return err == nil && b.Balance == 10_000
	})
}

func TestAMovedSignerSignsFromItsNewHost(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	placeFleet(t, dir, &fleet.Plan{Test: true}, 100, 100)
	c := start(t, dir, Options{})
	txid := pay(t, c, "t0", "before", stranger)

	plan, err := fleet.Open(dir)
	must(t, err)
	_, err = plan.Move(dir, "t0", "h0", "h4")
	must(t, err)
	must(t, c.Reload(patience(t)))
	must(t, c.Signer(1).Kill()) // so that t0 needs its moved signer, and t1 the one that stayed
	pay(t, c, "t0", "after", stranger)
	pay(t, c, "t1", "after", stranger)
	moved, err := connect(t, c, "t0").StatusVia(patience(t), 0, "before")
	must(t, err)
	if moved[0].TxID != txid {
		t.Errorf("the moved signer says %+v, want %s", moved[0], txid)
	}
}
