package rig

import (
	"fmt"
	"regexp"
	"strings"

	"quorate/client"
)

// Sender is the address to which frozen deposits go back. Like the group's own, and unlike a payee's, it pays a script.
const Sender = "bcrt1qft5p2uhsdcdc3l2ua4ap5qqfg4pjaqlp250x7us7a8qqhrxrxfsqseac85"

// MakeLaterHistory follows [Group.MakeHistory], for a release with [Release.Wallets]. Seat 0 gets a new identity and a new
// wallet, and the first wallet is emptied and closed. The group then screens deposits. It releases one, and leaves two frozen.
func (g *Group) MakeLaterHistory(r *Release) {
	card, rotated := g.rotate(r, 0)
	g.Vote(r, g.All[1:6], "members", "propose", "--replace", g.Name(0), card, "--wallet")
	g.AwaitReady(g.All...)
	rotated()
	g.awaitOutput(r, "wallet 1, present", "members", "show", "--save")
	g.Vote(r, Five, "wallet", "move", "--fee-rate", "10", "--percent", "50", "--daily", "100000000")
	g.awaitOutput(r, `wallet 0, old.* 0 satoshis in 0 coins`, "members", "show")
	g.Vote(r, Five, "wallet", "close", "0")
	g.awaitOutput(r, "The last change closed wallet 0", "members", "show", "--save")
	g.AwaitReady(g.All...)

	approver := fmt.Sprintf("\n[[approver]]\nname = 'desk'\nkey = '%x'\n", []byte(g.Client().PublicKey()))
	g.Vote(r, Five, "rules", "propose", g.Write("screen_deposits = true\n"+g.Do(r, "rules", "show", "--toml")+approver))
	home := strings.TrimSpace(g.Do(r, "address", "0"))
	for range 3 {
		g.Do(r, "faucet", "--ledger", g.Ledger(), "--to", home, "--amount", "800000")
	}
	g.Deposit(r, 900_000) // to the closed wallet
	g.awaitOutput(r, "in 3 deposits", "balance")
	g.Do(r, "frozen", "release", g.screened(r, "frozen")[0], "--key", "requester.pem")
	g.NoteRules(r)
	g.record.Receipts = "" // former members could have made those
	g.Withdraw(r, "paid-by-wallet-1", 50_000, client.Confirmed)
}

// SendBack has the operators return a frozen deposit.
func (g *Group) SendBack(r *Release) {
	coin := g.screened(r, "frozen")[0]
	g.Vote(r, Five, "frozen", "return", coin, "--to", Sender)
	g.record.Returned = append(g.record.Returned, coin)
	g.NoteRules(r)
}

// checkReturns holds the deposits that were sent back against the ledger.
func (g *Group) checkReturns() {
	if len(g.record.Returned) == 0 {
		return
	}
	g.Await("the returns", func() bool { return len(g.screened(Present, "returned")) == len(g.record.Returned) })
	if paid := g.Payments()[Sender]; len(paid) != len(g.record.Returned) {
		g.T.Errorf("the ledger sends %v back for %v", paid, g.record.Returned)
	}
}

// screened returns the coins of the screened deposits that have a status.
func (g *Group) screened(r *Release, status string) (coins []string) {
	for _, s := range Ask[struct{ Coin, Status string }](g, r, "frozen", "list", "--all") {
		if s.Status == status {
			coins = append(coins, s.Coin)
		}
	}
	return coins
}

func (g *Group) awaitOutput(r *Release, pattern string, args ...string) {
	g.Await(pattern, func() bool {
		out, _ := g.Run(r, append(args, "--key", g.Key(1))...)
		return regexp.MustCompile(pattern).MatchString(out)
	})
}
