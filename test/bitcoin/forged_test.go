package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/lab/regtest"
	"quorate/test/rig"
)

// startOld runs release 0.5.0, which takes lookalikes for deposits. Commands, and signers that restart, run the present program.
func startOld(t *testing.T) *world {
	t.Parallel()
	link := filepath.Join(t.TempDir(), "quorate")
	if err := os.Symlink(rig.V050.Program(t), link); err != nil {
		t.Fatal(err)
	}
	w := startWith(t, regtest.QuickRelay, regtest.Options{Name: "main", Program: link, PlanVersion: 5})
	w.must(os.Remove(link))
	w.must(os.Symlink(rig.Present.Program(t), link))
	return w
}

// restartAll stops every signer, and then starts them with the present program.
func (w *world) restartAll() {
	for _, signer := range w.Signers {
		w.must(signer.Kill())
	}
	for _, signer := range w.Signers {
		w.must(signer.Restart())
	}
}

// lookalike pays a script that differs from one of treasury 0's addresses in its last bit.
func (w *world) lookalike(amount int64, index uint32) *wire.TxOut {
	script := w.Script(0, index)
	script[len(script)-1] ^= 1
	return wire.NewTxOut(amount, script)
}

// Anyone can send a lookalike, so one that the group didn't count must stop no signer.
func TestALookalikeThatWasNotCountedHaltsNobody(t *testing.T) {
	w := startOld(t)
	w.restartAll()
	w.deposit(w.lookalike(1000, 42), wire.NewTxOut(coin, w.Script(0, 42)))
	w.must(w.AwaitBalance(w.ctx, 11*coin))
	w.restartAll()
	w.pay("a")
	w.run("health", "--wait")
	w.run("audit", "--node", w.File(0, "signer.toml"))
	for i := range w.Signers {
		if log, _ := os.ReadFile(w.File(i, "log")); strings.Contains(string(log), "read the chain differently") {
			t.Errorf("signer %d took a lookalike for damage", i)
		}
	}
}

// Without its node a signer can't end its search, and would otherwise answer with what it has.
func TestNoSignerShowsABalanceThatMayBeForged(t *testing.T) {
	w := startOld(t)
	_, err := w.chain.Pay(w.ctx, w.lookalike(20*coin, 42))
	w.must(err)
	w.mine(depth)
	w.must(regtest.Await(w.ctx, func() error { return w.has(func(b client.Balance) bool { return b.Balance > 20*coin }) }))
	for _, node := range w.chain.Nodes {
		w.must(node.Kill())
	}
	w.restartAll()
	if out, err := w.Run(w.ctx, "balance", "--timeout", "10s"); err == nil {
		t.Errorf("the group shows its balance: %s", out)
	}
}

// awaitHaltsOn fails if a signer is able to sign before all have halted.
func (w *world) awaitHaltsOn(deposit string) {
	w.must(regtest.Await(w.ctx, func() error {
		out, _ := w.Run(w.ctx, "health", "--json")
		if strings.Contains(out, `"signing":true`) {
			w.Fatalf("a signer goes on with the forged coin: %s", out)
		}
		if strings.Count(out, `"phase":"halted"`) < len(w.Signers) || !strings.Contains(out, deposit) {
			return fmt.Errorf("not all have halted: %s", out)
		}
		return nil
	}))
}

func TestASalvageFreesWhatAForgedCoinFroze(t *testing.T) {
	w := startOld(t)
	w.pay("a")
	before, err := w.Client.Balance(w.ctx)
	w.must(err)
	forged, err := w.chain.Pay(w.ctx, w.lookalike(20*coin, 42))
	w.must(err)
	w.mine(depth)
	w.must(regtest.Await(w.ctx, func() error { return w.has(func(b client.Balance) bool { return b.Balance > 20*coin }) }))
	stuck := regtest.Withdrawals("stuck", 1)
	stuck[0].Amount = 25 * coin // so it takes real coins too
	_, err = w.Withdraw(w.ctx, stuck, client.Committed)
	w.must(err)

	named := fmt.Sprintf("%d satoshis in %s:0", 20*coin, forged.TxHash())
	w.refuses(named+", counted at address 42", "audit", "--node", w.File(0, "signer.toml"))
	for range 2 {
		w.restartAll()
		w.awaitHaltsOn(named)
	}
	w.kill()
	old := w.Group
	if out := w.run(w.salvaging()...); !strings.Contains(out, "15 confirmed, 0 refused, 1 unpaid") || !strings.Contains(out, "forged    "+named+", counted at address 42") {
		t.Error(out)
	}
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover")})
	w.checkUnpaid("--treasuries", "1")
	w.moveTo(successor)
	w.Group = successor
	w.must(w.List(old))
	const fees = coin / 100
	w.must(regtest.Await(w.ctx, func() error {
		return w.has(func(b client.Balance) bool { return before.Balance-fees < b.Balance && b.Balance < before.Balance })
	}))
	w.vote("resume", "--treasury", "successor", "--checks", old.Dir)
	w.deposit(wire.NewTxOut(30*coin, w.Script(0, 0)))
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
	if again, err := w.Withdraw(w.ctx, stuck, client.Received); err != nil || again[0].Status != client.Received {
		t.Errorf("the old id is %+v (%v)", again, err)
	}
	w.as(0, "audit", "--treasury", "successor")
}
