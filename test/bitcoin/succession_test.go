package bitcoin

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/regtest"
)

func TestASuccessorTakesTheFundsAndPaysNoIDAgain(t *testing.T) {
	w := start(t)
	w.pay("a")
	w.vote("succession", "close")
	file := filepath.Join(w.Dir, "handover")
	w.as(0, "succession", "export", file)
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file})
	w.vote("succession", "sweep", filepath.Join(successor.Dir, "charter.toml"))
	for empty := regexp.MustCompile(`unspent +0 `); !empty.MatchString(w.as(0, "audit")); {
		w.mine(1)
	}
	w.Group = successor
	w.vote("resume", "--treasury", "successor")
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}

// kill is stop, and buries what the group has sent.
func (w *world) kill() {
	w.stop()
	w.mine(depth)
}

// stop ends all the signers, and writes a requester's empty records.
func (w *world) stop() {
	for _, signer := range w.Signers {
		w.must(signer.Kill())
	}
	w.must(os.WriteFile(filepath.Join(w.Dir, "sent.csv"), []byte("id,address,amount\n"), 0o600))
}

// salvaging returns the arguments of a salvage.
func (w *world) salvaging(flags ...string) []string {
	return append(w.salvagingUncounted(flags...), "--treasuries", "1", "--last-wallet", "0")
}

func (w *world) salvagingUncounted(flags ...string) []string {
	return append([]string{"succession", "salvage", "--config", w.File(0, "signer.toml"), "--requests", "exchange=sent.csv", "--screened", "no", "handover"}, flags...)
}

// check has five operators sign for a handover that has no unpaid id.
func (w *world) check() {
	for operator := range 5 {
		w.run("succession", "check", "--config", w.File(operator, "signer.toml"), "handover")
	}
}

func (w *world) moveTo(successor *regtest.Group, flags ...string) {
	for operator := 4; operator >= 0; operator-- { // the last gives the move to the miner
		move := []string{"succession", "move", "--config", w.File(operator, "signer.toml"), "--fee-rate", "1", "--screened", "no", filepath.Join(successor.Dir, "charter.toml"), "move"}
		w.run(append(move, flags...)...)
	}
	w.mine(depth)
}

func TestADeadGroupIsSalvagedFromTheChain(t *testing.T) {
	w := start(t)
	w.submit("a")
	w.kill()
	w.deposit(wire.NewTxOut(coin, w.Script(0, 50)))
	old := w.Group
	w.run(w.salvaging()...)
	w.check()
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover")})
	w.moveTo(successor)
	if out := w.run("succession", "check", "--treasuries", "1", "--config", w.File(1, "signer.toml"), "--foreign", successor.Charter.Address(), "handover"); !strings.Contains(out, "unspent   0 ") {
		t.Error(out)
	}
	w.Group = successor
	w.refuses("list that treasury in the directory", "resume", "--checks", old.Dir, "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml"))
	w.must(w.List(old))
	w.vote("resume", "--treasury", "successor", "--checks", old.Dir)
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}

// The charter knows of 100 addresses and one treasury, and no folder says more.
func TestASalvageWithoutDataFindsWhatLaterVotesAdded(t *testing.T) {
	w := start(t)
	w.watch(0, 70_000)
	w.deposit(wire.NewTxOut(coin, w.Script(0, 9000)), wire.NewTxOut(coin, w.Script(0, 17_000)), wire.NewTxOut(coin, w.Script(0, 60_000)))
	w.kill()
	finds := func(coins int64, flags ...string) {
		if out := w.run(w.salvaging(append(flags, "--without-data")...)...); !strings.Contains(out, fmt.Sprint("unspent   ", coins*coin, " ")) {
			t.Errorf("with %v, it should find %d coins:\n%s", flags, coins, out)
		}
	}
	finds(12)
	finds(13, "--addresses", "70000")
	w.deposit(wire.NewTxOut(coin, w.Script(1, 0)))
	w.refuses("whoever used treasury 1", w.salvaging("--without-data")...)
	finds(14, "--addresses", "70000", "--requests", "1/exchange=sent.csv")
}

// fundSecond creates treasury 1, with a coin on a deposit address, and has the client speak of that.
func (w *world) fundSecond() {
	policy := w.Charter.Policy
	policy.Addresses = 500
	w.deposit(wire.NewTxOut(coin, w.Script(1, 500)))
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&policy})})
	w.useSecond()
	w.must(w.AwaitBalance(w.ctx, coin))
}

func (w *world) useSecond() {
	second := *w.Group
	second.Client, w.Group = w.Client.Treasury(1), &second
}

func TestASuccessorTakesOverASecondTreasury(t *testing.T) {
	w := start(t)
	w.fundSecond()
	w.pay("a")
	w.vote("succession", "close")
	file := filepath.Join(w.Dir, "handover")
	w.as(0, "succession", "export", file)
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: file, Requester: w.Requester})
	edited := *successor.Charter
	edited.Policy.MaxAmount = 900_000
	draft, err := charter.New(edited) // with the same address, and another for treasury 1
	w.must(err)
	w.must(draft.Save(filepath.Join(successor.Dir, "draft.toml")))
	sweepToDraft := []string{"succession", "sweep", filepath.Join(successor.Dir, "draft.toml"), "--key", w.File(0, "signer.key"), "--node", w.File(0, "signer.toml")}
	w.refuses("runs another charter", sweepToDraft...)
	w.vote("succession", "sweep", filepath.Join(successor.Dir, "charter.toml"))
	w.refuses("already go to another charter", sweepToDraft...)
	for empty := regexp.MustCompile(`unspent +0 `); !empty.MatchString(w.as(0, "audit", "--treasury", "main.all")); {
		w.mine(1)
	}
	w.Group = successor
	w.vote("resume")
	w.useSecond()
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}

func TestNoSalvageLeavesOutASecondTreasury(t *testing.T) {
	w := start(t)
	first := w.Group
	w.pay("first")
	w.fundSecond()
	w.pay("a")
	w.kill()
	w.deposit(wire.NewTxOut(coin, w.Script(1, 77)))
	for _, flags := range [][]string{{"--without-data", "--treasuries", "1", "--last-wallet", "0"}, nil} {
		if out := w.run(w.salvagingUncounted(append(flags, "--requests", "all/exchange=sent.csv")...)...); !strings.Contains(out, "2 treasuries") {
			t.Fatal(out)
		}
	}
	w.check()
	successor := w.found(regtest.Options{Name: "successor", Nodes: w.Nodes, Handover: filepath.Join(w.Dir, "handover"), Requester: w.Requester})
	w.moveTo(successor)
	out := w.run("succession", "check", "--config", w.File(3, "signer.toml"), "--successor", filepath.Join(successor.Dir, "charter.toml"), "handover")
	deposits, err := os.ReadFile(filepath.Join(w.Dir, "move.deposits.csv"))
	if w.must(err); !strings.Contains(out, "unspent   0 ") || !strings.Contains(string(deposits), fmt.Sprint("\n1,77,", coin, ",")) {
		t.Errorf("%s\n%s", out, deposits)
	}
	w.Group = successor
	w.must(w.List(first))
	w.vote("resume", "--treasury", "successor", "--checks", first.Dir)
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("first", client.Confirmed)))
	w.useSecond()
	w.pay("b")
	w.must(w.miner.CheckPaidOnce(w.ctx, w.reach("a", client.Confirmed)))
}

// Such a treasury has paid nothing. But it may have refused an id, which the successor's treasury 1 would then pay.
func TestASalvageNoticesATreasuryThatHadNoCoin(t *testing.T) {
	t.Parallel()
	w := startOn(t, [7]int{})
	w.enact(charter.Change{Action: charter.Create, Treasury: charter.Group, Creates: charter.NewCreation(1, []*charter.Policy{&w.Charter.Policy})})
	w.kill()
	w.refuses("give --treasuries", w.salvagingUncounted("--without-data")...)
	w.refuses("whoever used treasury 1", w.salvagingUncounted("--without-data", "--treasuries", "2", "--last-wallet", "0")...)
	w.refuses("give --treasuries", "succession", "check", "--config", w.File(1, "signer.toml"), "--without-data", "handover")
}

// That payment may be one of a treasury which the handover would lack.
func TestASalvageRefusesAPaymentFromAnAddressThatItDidNotSearch(t *testing.T) {
	w := start(t)
	w.watch(0, 70_000)
	w.deposit(wire.NewTxOut(100*coin, w.Script(0, 60_000)))
	w.must(w.AwaitBalance(w.ctx, 110*coin))
	asked := regtest.Withdrawals("large", 1)
	asked[0].Amount = 50 * coin
	results, err := w.Withdraw(w.ctx, asked, client.Submitted)
	w.must(err)
	w.must(w.miner.AwaitMempool(w.ctx, results))
	w.kill()
	w.refuses("an address that was not searched", w.salvaging("--without-data")...)
	w.run(w.salvaging("--without-data", "--addresses", "70000")...)
}
