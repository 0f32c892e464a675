package backup

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/core/treasury"
	"quorate/test/rig"
)

// The group has many treasuries and backups, and its load never stops. Afterwards it loses every disk.
func TestAGroupUpgradesOneSignerAtATime(t *testing.T) {
	t.Parallel()
	for _, old := range rig.Rolling {
		t.Run(old.Name, func(t *testing.T) {
			t.Parallel()
			upgradeInTurn(t, old)
		})
	}
}

func upgradeInTurn(t *testing.T, old *rig.Release) {
	g := group{rig.Found(t, old)}
	g.set(inFolder, g.All...)
	if old.Wallets { // such a release makes no folder by itself
		g.makeFolders(g.All...)
	}
	g.Replace(old, g.All...)
	g.AwaitReady(g.All...)
	g.MakeHistory(old)
	g.Vote(old, rig.Five, "treasury", "create", g.Write(g.Do(old, "rules", "show", "--toml")), "--copies", "200")
	if old.Wallets {
		g.MakeLaterHistory(old)
	}
	others := []uint32{1, 200}
	for _, n := range others {
		home := strings.TrimSpace(g.Do(old, "address", "--treasury", fmt.Sprint("t0.", n), "0"))
		g.Do(old, "faucet", "--ledger", g.Ledger(), "--to", home, "--amount", "10000000")
	}
	c, paid := g.Client(), map[string]client.Result{}
	payFromOthers := func(round int) {
		for _, n := range others {
			id := fmt.Sprintf("t%d-%d", n, round)
			r, err := c.Treasury(n).Withdraw(g.Ctx, client.Withdrawal{ID: id, Address: rig.Payee(id), Amount: 50_000}, client.Confirmed)
			if was, again := paid[id]; err != nil || again && was.TxID != r.TxID {
				t.Fatalf("%s was %+v, and is %+v: %v", id, was, r, err)
			}
			paid[id] = r
		}
	}

	load := g.StartLoad(old)
	steps := []struct {
		member int
		to     *rig.Release
	}{{0, present}, {1, present}, {2, present}, {3, present}, {0, old}, {4, present}, {5, present}, {0, present}, {6, present}}
	for round, step := range steps {
		if old.Wallets && round == len(steps)-1 { // a return is in flight while the plan changes
			g.KillLedger()
			g.SendBack(old)
			g.Replace(step.to, step.member)
			g.awaitHealth(fmt.Sprint("plan version ", treasury.Version), len(g.All))
			g.StartLedger(old, rig.Delay)
		} else {
			g.Replace(step.to, step.member)
		}
		g.AwaitReady(g.All...)
		load.AwaitPayments()
		payFromOthers(round)
	}
	g.awaitHealth(fmt.Sprint("plan version ", treasury.Version), len(g.All))
	g.ReplaceLedger(present)
	g.Kill(6)
	g.AwaitRefusal(old, 6, regexp.MustCompile("upgrade this signer's program"))
	g.Start(present, 6)
	g.Await("health", g.healthy)
	g.WantNothingSetAside(g.All...)

	g.wipe(g.All...)
	load.Kill()
	g.comeBack(g.All...)
	for round := range steps {
		payFromOthers(round)
	}
	g.Finish()
	payments := g.Payments()
	for id := range paid {
		if got := payments[rig.Payee(id)]; len(got) != 1 {
			t.Errorf("the ledger pays %s %v", id, got)
		}
	}
	g.WantNothingSetAside(g.All...)
}
