package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/client"
	"quorate/test/rig"
)

var oneRow = fmt.Sprintf("id,address,amount\nrow,%s,60000\n", rig.Payee("row"))

// upgradedFrom060 returns a group that has paid "paid" and refused "beyond-the-funds", and then upgraded.
func upgradedFrom060(t *testing.T) *rig.Group {
	g := rig.Found(t, rig.V060)
	g.MakeHistory(rig.V060)
	g.ReplaceLedger(present)
	upgrade(g, g.All...)
	return g
}

func TestTheClientsOf060WithdrawAndRead(t *testing.T) {
	t.Parallel()
	old, g := rig.V060, upgradedFrom060(t)
	load := g.StartLoad(old)
	load.AwaitPayments()
	load.Finish()

	g.Withdraw(old, "paid", 50_000, client.Confirmed)
	g.Withdraw(old, "beyond-the-funds", 2000e8, client.Refused)
	g.Withdraw(old, "new", 50_000, client.Confirmed)
	g.Withdraw(old, "new-and-too-large", 301e8, client.Refused)
	_, err := g.Run(old, "withdraw", "--file", g.Write(oneRow)) // the treasury has had another requester
	wantError(t, err, `give the payout file a column "payer"`)
	for command, want := range map[string]string{
		"status new": "confirmed", "list --status refused": "beyond-the-limit", "balance": "20000000000 satoshis, for 1 requests",
		"rules show": "30000000000", "events --after 0 --follow=false": "new-and-too-large", "health --wait": "ready",
	} {
		if out := g.Do(old, strings.Fields(command)...); !strings.Contains(out, want) {
			t.Errorf("%s lacks %q:\n%s", command, want, out)
		}
	}
	for _, id := range []string{"paid", "new"} {
		g.Do(old, "receipt", g.Write(g.Do(old, "status", id, "--receipt")))
	}
	finish(g)
}

// "make test-python" runs this too, where the client's dependencies are installed.
func TestThePythonClientOf060WithdrawsAndReads(t *testing.T) {
	t.Parallel()
	if exec.Command("python3", "-c", "import aiohttp, base58, cryptography, pyrage").Run() != nil {
		t.Skip("python3 lacks the client's dependencies")
	}
	g := upgradedFrom060(t)
	g.Sent("new", 50_000)
	cmd := exec.CommandContext(g.Ctx, "python3", "-B", "testdata/requester.py", g.Dir, g.Charter().Address(), "paid", rig.Payee("paid"), "new", rig.Payee("new"))
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH="+filepath.Join(rig.V060.Source(t), "clients/python")), t.Output()
	out, err := cmd.Output()
	g.Must(err)
	results, err := g.Client().Status(g.Ctx, "paid", "new")
	g.Must(err)
	balance := rig.Ask[client.Balance](g, present, "balance")[0].Balance
	if want := fmt.Sprintf("%s\n%s\n%[1]s\n%[2]s\n%d\n", results[0].TxID, results[1].TxID, balance); string(out) != want {
		t.Errorf("it printed\n%s\nand not\n%s", out, want)
	}
	finish(g)
}

func TestTheCommandLineOf060PaysFromANewGroup(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, present)
	g.Withdraw(rig.V060, "a", 7000, client.Confirmed)
	g.Sent("row", 60_000)
	g.Do(rig.V060, "withdraw", "--file", g.Write(oneRow))
	finish(g)
}

// A client with a trial's charter signs just what it would send to that trial.
func TestAnUpgradedGroupPaysNothingThatWasSignedForATrial(t *testing.T) {
	t.Parallel()
	g := rig.Found(t, rig.V020)
	g.ReplaceLedger(present)
	upgrade(g, g.All...)
	file := filepath.Join(g.Dir, "charters/t0.toml")
	production := g.Read(file)
	g.Must(os.WriteFile(file, []byte(strings.Replace(production, "depth = 256", "depth = 255", 1)), 0o600))
	_, err := g.Run(present, g.Withdrawal("a", 7000, "--timeout", "10s")...)
	wantError(t, err, "signed for another charter")
	g.Must(os.WriteFile(file, []byte(production), 0o600))
	if out := g.Do(present, "list", "--json"); out != "" {
		t.Errorf("the group has %s", out)
	}
	finish(g)
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, and not an error that says %q", err, words)
	}
}
