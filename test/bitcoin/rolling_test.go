package bitcoin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
	"quorate/test/rig"
)

// The group has many treasuries and backups. Each signer is replaced with payments in flight.
func TestAGroupOf060UpgradesOneSignerAtATime(t *testing.T) {
	t.Parallel()
	old, installed := rig.V060.Program(t), filepath.Join(t.TempDir(), "quorate")
	if err := os.Symlink(old, installed); err != nil {
		t.Fatal(err)
	}
	w := startWith(t, regtest.QuickRelay, regtest.Options{Name: "main", Nodes: [7]int{0, 0, 0, 1, 1, 2, 2}, Program: installed, PlanVersion: 6})
	restart := func(signer int) {
		w.must(w.Signers[signer].Kill())
		w.must(w.Signers[signer].Restart())
		w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	}
	for signer := range w.Signers {
		settings, err := os.ReadFile(w.File(signer, "signer.toml"))
		w.must(errors.Join(err, os.WriteFile(w.File(signer, "signer.toml"), append([]byte("backup = 'backup'\n"), settings...), 0o600)))
		restart(signer)
	}
	policy := filepath.Join(t.TempDir(), "policy.toml")
	w.must(os.WriteFile(policy, []byte(w.run("rules", "show", "--toml")), 0o600))
	w.vote("treasury", "create", policy, "--copies", "50")
	w.deposit(wire.NewTxOut(coin, w.Script(50, 3)))
	last := w.Client.Treasury(50)
	w.must(regtest.Await(w.ctx, func() error {
		if b, err := last.Balance(w.ctx); err != nil || b.Balance != coin {
			return fmt.Errorf("the last treasury has %d: %w", b.Balance, err)
		}
		return nil
	}))

	w.must(errors.Join(os.Remove(installed), os.Symlink(rig.Present.Program(t), installed)))
	others := regtest.Withdrawals("other", len(w.Signers))
	for signer := range w.Signers {
		w.submit(fmt.Sprint("during", signer))
		_, err := last.Withdraw(w.ctx, others[signer], client.Submitted)
		w.must(err)
		restart(signer)
		w.mine(depth)
		w.must(w.miner.CheckPaidOnce(w.ctx, w.reach(fmt.Sprint("during", signer), client.Confirmed)))
	}
	w.pay("after")
	for _, withdrawal := range others {
		r, err := last.Withdraw(w.ctx, withdrawal, client.Confirmed)
		w.must(errors.Join(err, w.miner.CheckPaidOnce(w.ctx, []client.Result{r})))
	}
	w.wantUpgraded()
	w.as(0, "audit", "--treasury", "main.all")
}

// The group has a new member, a closed wallet and frozen deposits. A return stays unmined until the plan has changed.
func TestAGroupOf070UpgradesOneSignerAtATime(t *testing.T) {
	t.Parallel()
	installed := filepath.Join(t.TempDir(), "quorate")
	require.NoError(t, os.Symlink(rig.V070.Program(t), installed))
	w := startWith(t, regtest.QuickRelay, regtest.Options{Name: "main", Nodes: [7]int{0, 0, 0, 1, 1, 2, 2}, Program: installed, PlanVersion: 7})
	w.batch = 3
	policy := w.Charter.Policy
	policy.ScreenDeposits, policy.Approvers = true, []charter.Approver{{Name: "desk", Key: w.Client.PublicKey()}}
	w.replace(6, false)
	second := w.rotate(w.Charter.Wallet(), 0, 1, 2, 3, 4, 5, 6)
	for index := range uint32(10) {
		w.deposit(coinIn(second, 0, index))
	}
	w.awaitDeposits(20)
	w.vote("wallet", "close", "0", "--write-off", fmt.Sprint(10*coin))
	w.awaitMembers("The last change closed wallet 0")
	w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
	rules, err := w.Client.Rules(w.ctx)
	w.must(err)
	w.enact(charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy})
	w.prints("is frozen until", "rules", "show")
	w.deposit(coinIn(second, 0, 42), coinIn(second, 0, 43), coinIn(w.Charter.Wallet(), 0, 44))
	w.prints("in 2 deposits", "balance")
	list, err := w.Client.Screened(w.ctx, 0, 0)
	w.must(err)

	w.must(errors.Join(os.Remove(installed), os.Symlink(rig.Present.Program(t), installed)))
	for signer := range w.Signers {
		w.submit(fmt.Sprint("during", signer))
		if signer == len(w.Signers)-1 {
			w.vote("frozen", "return", list.Screened[0].Coin, "--to", regtest.Withdrawals("sender", 1)[0].Address)
			w.awaitMempoolOf(w.batch + 1)
		}
		w.must(w.Signers[signer].Kill())
		w.must(w.Signers[signer].Restart())
		w.must(w.AwaitSigning(w.ctx, 0, 1, 2, 3, 4, 5, 6))
		if signer == len(w.Signers)-1 {
			w.prints(fmt.Sprint("plan version ", treasury.Version), "health", "--key", w.File(0, "signer.key"))
		}
		w.mine(depth)
		w.must(w.miner.CheckPaidOnce(w.ctx, w.reach(fmt.Sprint("during", signer), client.Confirmed)))
	}
	w.prints("\treturned\t", "frozen", "list", "--all")
	_, err = w.Client.Release(w.ctx, list.Screened[1].Coin)
	w.must(err)
	w.pay("after")
	w.wantUpgraded()
	require.Contains(t, w.as(0, "audit"), "of frozen deposits, in 1 transactions")
}

func (w *world) wantUpgraded() {
	w.awaitLevel()
	for signer := range w.Signers {
		h, err := w.Client.Health(w.ctx, signer)
		log, logErr := os.ReadFile(w.File(signer, "log"))
		if w.must(errors.Join(err, logErr)); h.PlanVersion != treasury.Version || strings.Contains(string(log), "setting the data aside") {
			w.Errorf("signer %d is under plan %d, or has set its disk aside", signer, h.PlanVersion)
		}
	}
}
