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

func (w *world) upgrade(signers ...int) {
	w.Helper()
	for _, i := range signers {
		w.must(w.Signers[i].Kill())
		w.must(w.Signers[i].Restart())
		w.must(w.AwaitSigning(w.ctx, i))
	}
}

// lookalike pays a script that differs from one of treasury 0's addresses in its last bit.
func (w *world) lookalike(amount int64, index uint32) *wire.TxOut {
	script := w.Script(0, index)
	script[len(script)-1] ^= 1
	return wire.NewTxOut(amount, script)
}

// Either release's reports may win while each has three signers. The audit must name just what was counted.
func TestLookalikesStopNoRollingUpgrade(t *testing.T) {
	const dust = 1000
	w := startOld(t)
	var counted []int64
	for step := range 8 {
		addresses := uint32(101 + step)
		w.deposit(w.lookalike(dust, 42), w.lookalike(dust, addresses))
		w.watch(uint64(step), addresses)
		w.deposit(wire.NewTxOut(coin, w.Script(0, addresses)))
		genuine, forged := int64(11+step)*coin, int64(0)
		w.must(regtest.Await(w.ctx, func() error {
			return w.has(func(b client.Balance) bool { forged = (b.Balance - genuine) / dust; return forged >= 0 })
		}))
		if counted = append(counted, forged); step < 7 {
			w.upgrade(step)
		}
	}
	out, err := w.Run(w.ctx, "audit", "--node", w.File(0, "signer.toml"))
	if counted[2] != 6 || counted[7] != counted[4] || err == nil || int64(strings.Count(out, "forged  ")) != counted[7] {
		t.Errorf("by the number of upgraded signers, it had counted %v, and the audit says:\n%s", counted, out)
	}
	w.run("health", "--wait")
	for i := range w.Signers {
		if log, _ := os.ReadFile(w.File(i, "log")); strings.Contains(string(log), "read the chain differently") {
			t.Errorf("signer %d took a lookalike for damage", i)
		}
	}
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

	w.upgrade(0, 1, 2, 3, 4, 5, 6)
	w.refuses(fmt.Sprintf("%d satoshis in %s:0, counted at address 42", 20*coin, forged.TxHash()), "audit", "--node", w.File(0, "signer.toml"))
	w.kill()
	old := w.Group
	if out := w.run(w.salvaging()...); !strings.Contains(out, "15 confirmed, 0 refused, 1 unpaid") {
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
